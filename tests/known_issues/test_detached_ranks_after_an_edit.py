"""A rank that has detached, and that no job starts, need not join again."""

from gridlink import PeerStalled
from tests.support.edits.editing import edit
from tests.support.restart.detaching_ranks import leave_at_10, logged
from tests.support.stories import SOUTH, put, read
from tests.support.verdict import open_bug, outcome, promised


@open_bug("jobs51/04")
def test_its_siblings_do_not_wait_for_it_after_an_edit(story):
    leave_at_10(run := story(text := logged("alone")))
    edit(run, f'timeouts.stalled = "10s"\n{text}method = "nearest"\n').up()
    put(run.link("ocean"), 60)
    error = outcome(read, run.link("log", 0, cells=SOUTH), 60, cells=SOUTH)
    promised(not isinstance(error, PeerStalled), error)
    assert error is None
