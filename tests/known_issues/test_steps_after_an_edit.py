from gridlink import GridlinkError
from tests.support.edits.after_a_rewind import readers_after_a_rewind
from tests.support.edits.redecompose import halves, resume
from tests.support.stories import check, pair
from tests.support.verdict import open_bug, outcome, promised


@open_bug("experiments/21")
def test_saved_steps_are_read_without_their_producer(story):
    run = resume(halves(story, 0), pair({"ranks": 2}, delivery="bundled"))
    frame = outcome(run.link("air").get, "ocean", 0, timeout=3)
    promised(not isinstance(frame, GridlinkError), frame)
    check(frame, 0)


@open_bug("edits21/10")
def test_a_rewind_to_an_edit_of_its_input_gives_the_faster_rank_no_finished_read(story):
    slower, faster = (
        each.next_time("ocean") for each in readers_after_a_rewind(story, fill="nearest")
    )
    assert slower == 20
    promised(faster == 50, faster)
