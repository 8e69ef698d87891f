from gridlink import GridlinkError
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.runs.stories import check, pair
from tests.runs.test_files_of_an_edit import halves
from tests.runs.test_redecompose import resume


@open_bug("experiments/21")
def test_saved_steps_are_read_without_their_producer(story):
    run = resume(halves(story, 0), pair({"ranks": 2}, delivery="bundled"))
    frame = outcome(run.link("air").get, "ocean", 0, timeout=3)
    promised(not isinstance(frame, GridlinkError), frame)
    check(frame, 0)
