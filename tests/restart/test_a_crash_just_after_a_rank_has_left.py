"""A rank that has detached and closed may still be at work. The job must wait for that work."""

import signal

import pytest

from tests.harness import wait_until
from tests.support.compiling import need
from tests.support.etcd.seeds import etcd_or_skip
from tests.support.launch.runs import free_seeds, start_machine
from tests.support.launch.scripts import job, notes, write
from tests.support.restart.detaching_ranks import OCEAN, RECOVERIES, chain
from tests.support.stories import model

EVERY_READ = [*range(0, 90, 10)]
LOG = """
from gridlink.client import admin
from gridlink.cluster.metadata import COMMON, ENDED
with open(f"starts.{{rank}}", "a") as file:
    file.write("x")
with join(2) as link:
    for t in () if {skips} else link.times(10):
        if not rank and t == {crash} and once("crashed"):
            while link.restart_time < 20 or not {awaited}:
                time.sleep(0.05)
            os.kill(os.getpid(), signal.SIGKILL)
        link.get("ocean", t), note(t)
        if rank and t == 10:
            link.detach(), link.checkpoint(20)
            break
        link.checkpoint(t + 10)
if rank:
    once("closed")
    {last_work}
    once("summary")
else:
    once("all-read")
"""
IS_HEARD = 'admin.browse(link.folder, 60, (*COMMON, ENDED)).has_exited("log", 1, 1)'
HAS_CLOSED = 'os.path.exists("closed")'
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
    {then}
"""


def log(crash=None, awaited=HAS_CLOSED, last_work='until("all-read")', skips="False"):
    """Rank 1 leaves at 20. By default, its last work lasts until rank 0 has made every read."""
    return LOG.format(crash=crash, awaited=awaited, last_work=last_work, skips=skips)


def starts(run, rank):
    return len((run.path / f"starts.{rank}").read_text())


def check_whole(run, lives):
    assert (run.path / "crashed").exists() and (run.path / "summary").exists()
    assert sorted({*notes(run, "log")}) == EVERY_READ and notes(run, "log", 1) == [0, 10]
    assert starts(run, 1) == lives


@RECOVERIES
def test_a_peers_crash_does_not_start_it_again_once_it_has_finished(start_run, recover):
    job(run := chain(start_run, recover, 90, log(20, IS_HEARD, "pass"))).result()
    check_whole(run, lives=1)
    assert notes(run, "log") == EVERY_READ


@RECOVERIES
@pytest.mark.parametrize("crash", [20, 60])
def test_a_peers_crash_leaves_it_at_its_work(start_run, recover, crash):
    job(run := chain(start_run, recover, 90, log(crash))).result()
    check_whole(run, lives=1)


@pytest.mark.parametrize("at", [20, 60], ids=["at once", "once checkpoints have passed it"])
def test_so_does_the_rewind_after_a_producers_crash(start_run, at):
    write(run := chain(start_run, "together", 90, log()), ocean=CRASHING_OCEAN.format(at=at))
    assert "Rewound" in job(run).result()
    check_whole(run, lives=1)


@RECOVERIES
def test_so_does_a_peers_crash_on_another_machine(start_run, recover):
    etcd_or_skip()
    run, seeds = chain(start_run, recover, 90, log(60)), free_seeds()
    run.file.write_text(run.file.read_text().replace("timeouts.lost = 6", "timeouts.lost = 20"))
    for machine in [start_machine(run, seeds, index, f"{index}/3") for index in range(3)]:
        machine.result()
    check_whole(run, lives=1)


def test_a_rewind_that_undoes_its_detach_has_it_read_again(start_run):
    ocean = """
        from gridlink.client import admin
        with join() as link:
            for t in link.times(10):
                link.put("out", t, {"x": [float(t)]})
                if t == 10 and once("crashed"):
                    until("closed")
                    while not admin.browse(link.folder, 60).components["log"].detached_ranks:
                        time.sleep(0.05)
                    os.kill(os.getpid(), signal.SIGKILL)
                link.checkpoint(t + 10)
    """
    write(run := chain(start_run, "together", 90, log()), ocean=ocean)
    assert "Rewound to t=10" in job(run).result()
    assert notes(run, "log", 1) == [0, 10, 10] and (run.path / "summary").exists()


@RECOVERIES
def test_the_next_job_starts_it_again_if_a_stop_broke_off_its_work(start_run, recover):
    run = chain(start_run, recover, 90, log(last_work='until("go")', skips="link.detached"))
    command = job(run)
    wait_until((run.path / "all-read").exists)
    command.signal(signal.SIGTERM)
    assert command.wait() == 128 + signal.SIGTERM
    (run.path / "go").touch()
    job(run).result()
    assert (run.path / "summary").exists() and starts(run, 1) == 2
    job(run).result()
    assert starts(run, 1) == 2


KILLED_ONCE = 'once("crashed") and os.kill(os.getpid(), signal.SIGKILL)'


@RECOVERIES
def test_its_own_crash_starts_it_again_and_it_sees_that_it_has_detached(start_run, recover):
    last_work = f'until("all-read"), {KILLED_ONCE}'
    program = log(last_work=last_work, skips="link.detached")
    job(run := chain(start_run, recover, 90, program)).result()
    check_whole(run, lives=2)


@RECOVERIES
@pytest.mark.parametrize("then", ["raise", "sys.exit(3)"])
def test_the_job_fails_if_that_next_life_does(start_run, recover, then):
    program = log(last_work=f'until("all-read"), {KILLED_ONCE}').replace("\n", "\n    ")
    command = job(chain(start_run, recover, 90, CATCHING.format(log=program, then=then)))
    assert command.wait() == 1 and "test `link.detached`" in command.output, command.output


@RECOVERIES
def test_a_rank_that_is_killed_after_it_has_caught_the_error_starts_again(start_run, recover):
    program = log(last_work=f'until("all-read"), {KILLED_ONCE}').replace("\n", "\n    ")
    then = 'once("killed") and os.kill(os.getpid(), signal.SIGKILL), once("whole")'
    job(run := chain(start_run, recover, 90, CATCHING.format(log=program, then=then))).result()
    assert (run.path / "killed").exists() and (run.path / "whole").exists()


MPIRUN = (
    "mpirun --allow-run-as-root --oversubscribe -n 2 "
    "sh -c 'GRIDLINK_RANK=$OMPI_COMM_WORLD_RANK python log.py'"
)


@RECOVERIES
def test_under_mpirun_it_dies_with_its_peer_and_then_sees_that_it_has_detached(start_run, recover):
    need("mpirun")
    run = chain(start_run, recover, 90, log(60, skips="link.detached"))
    run.file.write_text(run.file.read_text().replace("python log.py", MPIRUN))
    job(run).result()
    check_whole(run, lives=2)


def test_a_launcher_whose_ranks_have_all_detached_must_end_well_too(start_run):
    log = """
        try:
            with join() as link:
                link.detach(), link.get("ocean", 0)
        except gridlink.StepReleased:
            once("killed") and os.kill(os.getpid(), signal.SIGKILL), once("whole")
    """
    ocean = model("ocean", puts=True, command="python ocean.py", checkpoint_every=10)
    keys = {"command": "GRIDLINK_RANK=0 python log.py", "starts_ranks": True}
    run = start_run(f"run.end = 30\n{ocean}{model('log', reads={'ocean': {}}, **keys)}", up=False)
    write(run, ocean=OCEAN, log=log)
    job(run).result()
    assert (run.path / "killed").exists() and (run.path / "whole").exists()


@pytest.mark.parametrize("checkpoints", [{}, {"checkpoint_every": 10}])
def test_no_later_job_starts_a_reader_that_has_detached_by_its_close(start_run, checkpoints):
    log = """
        with join() as link:
            for t in link.times(10):
                link.get("ocean", t), note(t)
                link.spec.checkpoint_every and link.checkpoint(t + 10)
    """
    ocean = model("ocean", puts=True, command="python ocean.py", checkpoint_every=10)
    keys = {"command": "python log.py", "detach_on_close": True, **checkpoints}
    run = start_run(f"run.end = 60\n{ocean}{model('log', reads={'ocean': {}}, **keys)}", up=False)
    write(run, ocean=OCEAN, log=log)
    assert [job(run, "--for", "20").wait() for _ in range(2)] == [75, 75]
    run.file.write_text(f'{run.file.read_text()}method = "nearest"\n')
    assert "log rank 0 has detached and finished" in job(run).result()
    assert notes(run, "log") == [0, 10]


@RECOVERIES
def test_an_edit_has_it_join_once_more_for_its_peers_sake(start_run, recover):
    program = log(last_work="pass", skips="link.detached")
    run = chain(
        start_run, recover, 90, f'os.path.exists("skip") and rank and sys.exit()\n{program}'
    )
    assert [job(run, "--for", "30").wait() for _ in range(2)] == [75, 75] and starts(run, 1) == 1
    run.file.write_text(f'{run.file.read_text()}method = "nearest"\n')
    (run.path / "skip").touch()
    command = job(run, "--restarts", "0")
    assert command.wait() == 1 and "rank 1 gave the status 0, but had not joined" in command.output
    (run.path / "skip").unlink()
    job(run).result()
    assert notes(run, "log") == EVERY_READ and starts(run, 1) == 2


@RECOVERIES
def test_without_an_end_no_later_job_skips_a_rank_that_computes_on(start_run, recover):
    """Each start makes three steps, so the crash lets the checkpoints pass rank 1."""
    ocean = """
        with join() as link:
            for t in range(link.restart_time, 80 if os.path.exists("later") else 50, 10):
                link.put("out", t, {"x": [float(t)]}), link.checkpoint(t + 10)
    """
    log = f"""
        from gridlink.client import admin
        from gridlink.cluster.metadata import COMMON, ENDED
        with open(f"starts.{{rank}}", "a") as file:
            file.write("x")
        with join(2) as link:
            for t in range(link.restart_time, link.restart_time + 30, 10):
                if rank:
                    link.detached or link.detach()
                elif t == 20 and once("crashed"):
                    while link.restart_time < 20 or not {IS_HEARD}:
                        time.sleep(0.05)
                    os.kill(os.getpid(), signal.SIGKILL)
                else:
                    link.get("ocean", t)
                note(t), link.checkpoint(t + 10)
    """
    run = chain(start_run, recover, 90, log)
    run.file.write_text(run.file.read_text().replace("run.end = 90\n", ""))
    write(run, ocean=ocean)
    job(run).result()
    assert notes(run, "log", 1) == [0, 10, 20] and notes(run, "log")[-1] == 40
    (run.path / "later").touch()
    job(run).result()
    assert notes(run, "log", 1)[3:] == ([30, 40, 50] if recover == "alone" else [20, 30, 40])
