"""Checkpoints that do without a rank release the reads that it made after its own last one."""

from gridlink import StepReleased
from tests.support.restart.detaching_ranks import logged, ranks, steps
from tests.support.stories import NORTH, read
from tests.support.verdict import open_bug, outcome, promised


@open_bug("cuts31/03")
def test_a_rank_that_left_between_checkpoints_can_repeat_its_last_read(story):
    run = story(logged("alone"))
    ocean, (stays, leaves) = run.link("ocean"), ranks(run)
    steps(ocean, stays, 0, 10)
    read(leaves, 0, cells=NORTH), leaves.detach(), leaves.close()
    steps(ocean, stays, 10, 60), stays.close()
    _, left = ranks(run)
    assert left.restart_time == 0
    error = outcome(read, left, 0, cells=NORTH)
    promised(not isinstance(error, StepReleased), error)
    assert error is None
