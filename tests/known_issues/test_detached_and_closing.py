"""Open bugs that end a run, or its chain of jobs, with an error."""

import gridlink
from tests.harness import cli
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.runs.stories import NORTH, SOUTH, model, put
from tests.runs.test_closing_puts import job, prepare


@open_bug("record22/02")
def test_a_put_at_the_steps_end_is_due_though_checkpoints_are_more_frequent(start_run):
    run = prepare(start_run, end=24, rule="hold", habit="asks", recover="alone", every=6)
    run.file.write_text(run.file.read_text().replace("_every = 12", "_every = 3", 1))
    first, second = (job(run, "--for", "12s") for _ in range(2))
    assert first.returncode == 75, first.stderr
    promised('put("cover", t=12) has to come first' not in second.stderr, second.stderr)
    assert second.returncode == 0, second.stderr


@open_bug("record22/04")
def test_a_detached_reader_whose_ranks_are_at_different_checkpoints_joins_after_a_rewind(story):
    run = story(
        'storage.recover = "together"\n'
        + model("ocean", puts=True, checkpoint_every=10)
        + model("log", 2, reads={"ocean": {}}, checkpoint_every=10)
    )
    ocean = run.link("ocean")
    fast, slow = run.link("log", rank=0, cells=SOUTH), run.link("log", rank=1, cells=NORTH)
    fast.detach(), slow.detach()
    slow.checkpoint(10), fast.checkpoint(10), fast.checkpoint(20)
    for t in 0, 10, 20:
        put(ocean, t), ocean.checkpoint(t + 10)
    ocean.close(), fast.close(), slow.close()
    run.down()
    assert "Rewound to t=30" in cli("rewind", "--dir", run.dir).stdout
    joined = outcome(run.up().link, "log", rank=0, cells=SOUTH)
    promised(not isinstance(joined, gridlink.ReplayMismatch), joined)
    assert joined.restart_time == 10
