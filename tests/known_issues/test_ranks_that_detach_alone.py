"""A component's checkpoints need even the ranks that have detached for good."""

from gridlink import PeerLost
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.runs.stories import NORTH, SOUTH, model, put, read


@open_bug("cuts31/03")
def test_a_reader_goes_on_after_one_of_its_ranks_has_detached_and_closed(story):
    log = model("log", 2, reads={"ocean": {}}, checkpoint_every=10)
    run = story("timeouts.lost = 3\n" + model("ocean", puts=True) + log)
    ocean = run.link("ocean")
    stays, leaves = run.link("log", rank=0, cells=SOUTH), run.link("log", rank=1, cells=NORTH)
    leaves.detach(), leaves.checkpoint(10), leaves.close()

    def go_on():
        for t in range(0, 200, 10):
            put(ocean, t), read(stays, t, cells=SOUTH), stays.checkpoint(t + 10)

    error = outcome(go_on)
    promised(not isinstance(error, PeerLost), error)
    assert error is None
