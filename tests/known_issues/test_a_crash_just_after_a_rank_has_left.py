"""The supervisor counts a group's restart as a try of the rank that had left."""

from tests.known_issues.verdict import open_bug, promised
from tests.launch.test_what_counts_as_finished import job
from tests.runs.test_ranks_that_detach_alone import chain

LOG = """
import time
with join(2) as link:
    for t in link.times(10):
        if not rank and t == 20 and once("crashed"):
            while link.restart_time < 20:
                time.sleep(0.05)
            os.kill(os.getpid(), signal.SIGKILL)
        link.get("ocean", t)
        if rank and t == 10:
            link.detach(), link.checkpoint(20)
            break
        link.checkpoint(t + 10)
"""


@open_bug("cuts43/06")
def test_the_job_outlives_the_crash_of_the_rank_that_stays(start_run):
    status = (command := job(run := chain(start_run, "alone", 90, LOG))).wait()
    assert (run.path / "crashed").exists(), command.output
    assert not status or "log was detached" in command.output, command.output
    promised(not status, command.output)
