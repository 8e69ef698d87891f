"""An edit gives no earlier read other values, and skips none."""

import numpy as np
import pytest

from tests.harness import cli
from tests.support.edits.initial_file import initial_file
from tests.support.edits.redecompose import resume
from tests.support.rewind.jobs import rewind
from tests.support.stories import INDEX, check, exchange, globe, model, pair, put, read

CUTS = {"checkpoint_every": 40}
WINDS = """
[components.ocean]
ranks = 1
outputs.out = { every = 10, fields = ["u", "v"] }
[components.air]
ranks = 1
inputs.in = { from = "ocean.out", every = 20, lag = 10, reduce = "mean", vectors = ["u", "v"] }
"""


@pytest.mark.parametrize("records", [[-1], [-1, -2]])
def test_a_new_input_has_as_many_initial_reads_as_in_a_new_run(story, tmp_path, records):
    path = initial_file(tmp_path, records)
    put((run := story(pair())).link("ocean"), 0, 10)
    added = f'inputs.in = {{ from = "ocean.out", lag = 20, initial = "{path}" }}'
    run.down(), resume(run, f"{pair()}[components.new]\nranks = 1\n{added}")
    new = run.link("new", grid=globe(2, 2))
    put(run.link("ocean"), 20)
    assert new.next_time("in") == 20
    assert [new.get("in", t)["x"].mean() for t in (20, 30)] == [-1, records[-1]]


@pytest.mark.parametrize("instead", ["", ', vectors = ["v", "u"]'], ids=["removed", "swapped"])
def test_saved_steps_keep_the_vectors_that_an_input_loses(story, instead):
    def job(puts, reads):
        ocean, air = run.link("ocean"), run.link("air", grid=globe(3, 2))
        for t in puts:
            ocean.put("out", t, {"u": np.ones(INDEX.shape), "v": np.full(INDEX.shape, 2.0)})
        return [air.get("in", t, timeout=60)["u"].filled(0) for t in reads]

    run = story(WINDS)
    (turned,) = job([0, 10, 20], [20])
    run.down(), resume(run, edited := WINDS.replace(', vectors = ["u", "v"]', instead))
    got = job([30, 40, 50], [20, 40, 60])
    run = story(edited)
    (fresh,) = job([0, 10], [20])
    assert not np.allclose(turned, fresh)
    np.testing.assert_allclose(got, [turned, turned, fresh], 1e-12)


@pytest.mark.parametrize("edits", [[CUTS], [{"ranks": 2}, CUTS]], ids=["one", "two"])
def test_a_model_gains_checkpoints_among_its_initial_reads(story, tmp_path, edits):
    early = {"lag": 40, "initial": str(initial_file(tmp_path, [-1]))}
    run = story(pair(**early))
    with run.link("air", grid=globe(2, 2)) as air:
        air.get("ocean", 0), air.get("ocean", 10)
    for each in edits:
        run.down(), resume(run, pair({}, each, **early))
    air = run.link("air", grid=globe(2, 2))
    assert air.restart_time == 20 and air.get("ocean", 20)["x"].mean() == -1


@pytest.mark.parametrize("before, after", [({}, CUTS), (CUTS, {})], ids=["gained", "lost"])
def test_checkpoints_may_change_before_the_ranks_have_had_a_rewind(story, before, after):
    def text(air, delivery="direct"):
        return pair(CUTS, air, lag=30, max_behind=12, delivery=delivery)

    run = story(text(before, "auto"))
    with run.link("ocean") as ocean, run.link("air") as air:
        put(ocean, 0, 10, 20, 30), ocean.checkpoint(40), put(ocean, 40), air.get("ocean", 30)
        if before:
            air.checkpoint(40), air.get("ocean", 40), air.get("ocean", 50)
    run.down(), rewind(run), resume(run, text(before)).down(), rewind(run)
    resume(run, text(after)).link("ocean")
    check(run.link("air").get("ocean", 40, timeout=60), 10)


def test_an_initial_file_that_came_late_sends_no_model_back_as_it_gains_checkpoints(
    story, tmp_path
):
    def text(air, **mean):
        reads = {"ocean": {}, "mean": {"source": "ocean", "every": 80, "reduce": "mean"} | mean}
        return model("ocean", puts=True) + model("air", reads=reads, **air)

    run, file = story(text({})), str(initial_file(tmp_path, [-1]))
    with run.link("ocean") as ocean, run.link("air", grid=globe(2, 2)) as air:
        put(ocean, 0, 10, 20, 30), [air.get("ocean", t) for t in (0, 10, 20, 30)]
    for air in {}, CUTS:
        run.down(), resume(run, text(air, initial=file))
        _, link = run.link("ocean"), run.link("air", grid=globe(2, 2))
    assert link.restart_time == 40


@pytest.mark.parametrize(
    "edits", [[{}], [CUTS], [{}, CUTS]], ids=["alone", "with cuts", "then cuts"]
)
def test_the_first_output_of_a_reader_begins_at_its_next_read(story, edits):
    run = story(pair())
    with run.link("ocean") as ocean, run.link("air") as air:
        exchange(ocean, air, 0, 10, 20, 30)
    for keys in edits:
        text = model("air", puts=True, reads={"ocean": {}}, **keys)
        run.down(), resume(run, model("ocean", puts=True, reads={"air": {}}) + text)
    ocean, air = run.link("ocean"), run.link("air")
    assert air.next_time("out") == ocean.next_time("air") == 40
    put(air, 40), read(ocean, 40, input="air")


def test_a_new_output_begins_at_a_gained_restart_time_between_two_puts(story):
    rare = '[components.air.outputs.rare]\nevery = 40\nfields = ["x"]\n'
    run = story(pair() + rare)
    with run.link("ocean") as ocean, run.link("air") as air:
        air.put("rare", 0, {"x": INDEX}), exchange(ocean, air, 0, 10)
    run.down(), resume(run, pair({}, {"puts": True, **CUTS}) + rare)
    air = run.link("air")
    assert air.next_time("out") == air.restart_time == 20


def test_rewind_says_where_an_input_that_was_added_after_the_cut_begins(story):
    put((run := story(model("ocean", puts=True))).link("ocean"), 0, 10)
    run.down(), resume(run, pair()).down()
    assert 'air gets "ocean" again from t=0,' in cli("rewind", "--dir", run.dir, "--to", "0").stdout
    assert resume(run, pair()).link("air").next_time("ocean") == 0
