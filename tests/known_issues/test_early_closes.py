"""A rank that lives on after its close may yet fail, and would then need its steps."""

from tests.support.launch.scripts import job, with_reader
from tests.support.verdict import open_bug, promised


@open_bug("jobs21/06")
def test_a_rank_that_lives_on_after_its_close_holds_no_producer(start_run):
    air = "join().close(), once('left'), until('all-put')"
    run = with_reader(start_run, air, 'timeouts.lost = "30s"', detach_on_close=True)
    job(run).result()
    left, put = ((run.path / name).stat().st_mtime for name in ("left", "all-put"))
    promised(put - left < 5, put - left)
