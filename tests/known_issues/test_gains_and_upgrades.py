"""What a gain in the run file, or an upgrade, still does to reads that had begun.

Never write the archive anew to make this pass. It is what `store` wrote under 0.4.0.
"""

import os
import sys
import tempfile
from pathlib import Path

import numpy as np
import pytest

from gridlink import ConfigError, StepReleased
from gridlink.launch import local
from tests.harness import Run
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.runs import stored
from tests.runs import test_choice_of_weights as choice
from tests.runs import test_gain_needs_other_producer_ranks as gain
from tests.runs.stories import globe, model, pair, put, read
from tests.runs.test_edits import edit
from tests.runs.test_redecompose import resume
from tests.runs.test_stored_weights import OVERRUN
from tests.runs.test_what_an_edit_leaves_to_the_past import initial_file

TEXT = choice.TEXT.partition("[components.ocean]")[0]
STILL_PLANNING = """
from gridlink.broker.planning.plan_job import PlanJob

review = PlanJob.review
PlanJob.review = lambda job: None if job._epoch.shard == "b1" else review(job)
"""


def store(archive):
    """The job ends before the second rank's shard has its plan. The first has made a read."""
    with tempfile.TemporaryDirectory() as scratch:
        Path(scratch, "sitecustomize.py").write_text(STILL_PLANNING)
        os.environ["PYTHONPATH"] = scratch
        run = Run(scratch, TEXT).up()
        with run.join("land", grid=OVERRUN) as link:
            for t in range(3):
                link.put("out", t, {"x": np.ones(OVERRUN.shape)})
        first, second = (
            choice.join(run, "sea", r, r, grid=globe(1, 2), cells=np.array([r])) for r in (0, 1)
        )
        with first, second:
            assert first.get("in", 0)["x"].round(2) == 25.71
        run.down()
        stored.pack(run.dir, archive)


@open_bug("stored/03")
def test_a_shard_that_0_4_0_never_planned_ends_a_read_as_the_others_began_it(start_run):
    run = start_run(TEXT, up=False)
    stored.unpack("half_planned_0.4.0.tar.gz", run.dir)
    got = outcome(choice.read, run.up(), "sea", 1, 1)
    promised(got == [[], [25.71]], got)


@open_bug("stored/01")
def test_a_gain_waits_for_a_half_made_read_without_a_shared_folder(start_run, monkeypatch):
    monkeypatch.setattr(local, "carry_over", lambda *_: None)  # No launcher then sees the shards.
    gain.job(run := start_run(gain.AVERAGED), 3, (1, 2))
    got = outcome(lambda: gain.job(edit(run, gain.GAINED).up(), 3, (2, 2)))
    promised(isinstance(got, ConfigError) or got == pytest.approx([10]), got)


@open_bug("tools6/07")
def test_a_model_that_reads_ahead_gains_checkpoints_where_its_reads_are_kept(story):
    text = pair(max_behind=8) + '[components.air.outputs.out]\nevery = 10\nfields = ["x"]\n'
    run = story(text)
    with run.link("ocean") as ocean, run.link("air") as air:
        put(ocean, 0, 10, 20, 30, 40), read(air, 0, 10, 20, 30), put(air, 0)
    gain.await_release(run, "ocean 0 out 10"), run.down()
    resume(run, text.replace("[components.air]", "[components.air]\ncheckpoint_every = 40"))
    _, air = run.link("ocean"), run.link("air")
    if is_gone := isinstance(got := outcome(air.get, "ocean", air.restart_time), StepReleased):
        assert air.next_time("ocean") == 40
        read(air, 40)
    promised(not is_gone, got)


if __name__ == "__main__":
    store(sys.argv[1])


@open_bug("edits7/03")
def test_a_model_that_puts_at_the_end_of_its_step_gains_checkpoints_there(story):
    run = story(pair({}, {"puts": True}))
    with run.link("ocean") as ocean, run.link("air") as air:
        put(ocean, 0, 10, 20, 30), read(air, 0, 10), put(air, 0, 10, 20)
    run.down(), resume(run, pair({}, {"puts": True, "checkpoint_every": 40}))
    _, air = run.link("ocean"), run.link("air")
    got = outcome(air.get, "ocean", air.restart_time)
    promised(not isinstance(got, Exception), str(got))


@open_bug("edits8/05")
def test_a_new_input_has_its_initial_records_though_its_producer_is_a_put_ahead(story, tmp_path):
    cuts = {"checkpoint_every": 20}
    run, file = story(pair(cuts, cuts)), str(initial_file(tmp_path, [-1, -2]))
    with run.link("ocean") as ocean, run.link("air", grid=globe(2, 2)) as air:
        put(ocean, 0, 10), air.get("ocean", 0), air.get("ocean", 10)
        ocean.checkpoint(20), air.checkpoint(20), put(ocean, 20)
    reads = {"ocean": {}, "new": {"source": "ocean", "lag": 20, "initial": file}}
    run.down(), resume(run, model("ocean", puts=True, **cuts) + model("air", reads=reads, **cuts))
    got = outcome(run.link("air", grid=globe(2, 2)).get, "new", 20)
    promised(not isinstance(got, ConfigError), str(got))
