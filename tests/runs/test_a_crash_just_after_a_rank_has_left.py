"""A peer's crash restarts a rank that has detached. The job needs it only if it had work left."""

from tests.launch.test_what_counts_as_finished import job, notes, write
from tests.runs.test_ranks_that_detach_alone import RECOVERIES, chain

LOG = """
from gridlink.client import admin
from gridlink.cluster.metadata import COMMON, ENDED
with join(2) as link:
    for t in link.times(10):
        if not rank and t == 20 and once("crashed"):
            while link.restart_time < 20 or not {awaited}:
                time.sleep(0.05)
            os.kill(os.getpid(), signal.SIGKILL)
        link.get("ocean", t), note(t)
        if rank and t == 10:
            link.detach(), link.checkpoint(20)
            break
        link.checkpoint(t + 10)
if rank and once("closed"):
    {last_work}
"""
IS_HEARD = 'admin.browse(link.folder, 60, (*COMMON, ENDED)).has_exited("log", 1, 1)'
CRASHING_OCEAN = """
with join() as link:
    for t in link.times(10):
        if t == {at} and once("crashed"):
            until("closed")
            while t not in gridlink.RunHandle(os.environ["GRIDLINK_RUN"]).cuts():
                time.sleep(0.05)
            os.kill(os.getpid(), signal.SIGKILL)
        link.put("out", t, dict(x=[float(t)]))
        link.checkpoint(t + 10)
"""
CATCHING = """
try:{log}
except gridlink.StepReleased as error:
    print(repr(error), flush=True)
    if once("killed"):
        os.kill(os.getpid(), signal.SIGKILL)
    once("whole")
"""


@RECOVERIES
def test_the_job_outlives_the_crash_of_the_rank_that_stays(start_run, recover):
    log = LOG.format(awaited=IS_HEARD, last_work="pass")
    job(run := chain(start_run, recover, 90, log)).result()
    assert (run.path / "crashed").exists()
    assert notes(run, "log") == [*range(0, 90, 10)] and notes(run, "log", 1) == [0, 10]


@RECOVERIES
def test_it_fails_if_that_crash_broke_off_the_work_of_the_rank_that_had_left(start_run, recover):
    log = LOG.format(awaited='os.path.exists("closed")', last_work='until("never")')
    command = job(chain(start_run, recover, 90, log))
    assert command.wait() == 1 and "log was detached" in command.output, command.output


def test_it_fails_if_a_producers_crash_broke_off_that_work(start_run):
    log = LOG.format(awaited="True", last_work='until("never")').replace("t == 20", "False")
    write(run := chain(start_run, "together", 90, log), ocean=CRASHING_OCEAN.format(at=20))
    command = job(run)
    assert command.wait() == 1 and "log was detached" in command.output, command.output


@RECOVERIES
def test_a_rank_that_is_killed_after_it_has_caught_the_error_starts_again(start_run, recover):
    log = LOG.format(awaited=IS_HEARD, last_work="pass").replace("\n", "\n    ")
    job(run := chain(start_run, recover, 90, CATCHING.format(log=log))).result()
    assert (run.path / "killed").exists() and (run.path / "whole").exists()
