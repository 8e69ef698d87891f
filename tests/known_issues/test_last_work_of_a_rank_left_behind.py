"""A restart ends a rank that has left the run, even if it is still at work."""

from tests.known_issues.verdict import open_bug, promised
from tests.launch.test_what_counts_as_finished import job, write
from tests.runs.test_a_crash_just_after_a_rank_has_left import CRASHING_OCEAN, LOG
from tests.runs.test_ranks_that_detach_alone import chain


@open_bug("cuts52/02")
def test_no_job_gives_0_with_that_work_undone_once_checkpoints_have_passed_the_rank(start_run):
    log = LOG.format(awaited="True", last_work='until("never")').replace("t == 20", "False")
    write(run := chain(start_run, "together", 90, log), ocean=CRASHING_OCEAN.format(at=60))
    status = (command := job(run)).wait()
    assert (run.path / "crashed").exists(), command.output
    promised(status != 0, command.output)
