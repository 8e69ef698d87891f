"""A job of `--share` commands ends, even if no rank ever waits for what is missing."""

import os
import signal
from contextlib import suppress

import psutil
import pytest

from gridlink.client import admin
from gridlink.launch import supervisor
from gridlink.launch.crash_report import RunFailed
from gridlink.launch.launcher import LocalLauncher
from gridlink.launch.strays import is_alive
from gridlink.launch.supervision import chain
from gridlink.wire.folder import RunFolder
from tests.harness import PATIENCE, wait_until
from tests.support.etcd.seeds import etcd_or_skip
from tests.support.launch.runs import free_seeds, start_machine
from tests.support.launch.scripts import OCEAN, write
from tests.support.stories import model


@pytest.fixture
def shares(start_run):
    """Of four machines, the last has the only rank of `extra`."""
    etcd_or_skip()
    ocean = model("ocean", puts=True, command="python ocean.py")
    extra = model("extra", puts=True, command="python extra.py")
    run, seeds = start_run(f'timeouts.lost = "5s"\n{ocean}{extra}', up=False), free_seeds()
    write(run, ocean=OCEAN, extra="")

    def start(count, *options):
        return [start_machine(run, seeds, i, f"{i}/4", *options) for i in range(count)]

    return run, start


@pytest.mark.parametrize("optional", [True, False])
def test_only_an_optional_rank_may_finish_without_joining(shares, optional):
    run, start = shares
    key = 'extra.py"\noptional = true' if optional else 'extra.py"'
    run.file.write_text(run.file.read_text().replace('extra.py"', key))
    machines = start(4)
    assert [machine.wait() for machine in machines] == [0 if optional else 1] * 4
    assert "extra rank 0 gave the status 0, but had not joined" in machines[3].output


@pytest.mark.parametrize("joins", [True, False])
def test_a_rank_that_its_script_has_left_behind_has_lost_to_join(start_run, joins):
    etcd_or_skip()
    ocean = model("ocean", puts=True, command="sh ocean.sh")
    run, seeds = (
        start_run(f'timeouts.lost = "{60 if joins else 5}s"\n{ocean}', up=False),
        free_seeds(),
    )
    (run.path / "ocean.sh").write_text("setsid python ocean.py >/dev/null 2>&1 &")
    write(run, ocean=f"until('heard')\n{OCEAN if joins else ''}")
    machines = [start_machine(run, seeds, index, f"{index}/3") for index in range(3)]
    wait_until(lambda: any("rank 0 to join" in each.output or not each.alive for each in machines))
    (run.path / "heard").touch()
    assert [machine.wait() for machine in machines] == [0 if joins else 1] * 3
    assert any("had not joined" in machine.output for machine in machines) != joins


def test_a_machine_that_never_comes_ends_each_job_and_then_the_chain(shares):
    run, start = shares
    write(run, ocean="join().close()", extra="join().close()")
    assert [machine.wait() for machine in start(4)] == [0] * 4
    for status in (75, 75, 1):
        machines = start(3)
        assert [machine.wait() for machine in machines] == [status] * 3
        assert any("--share 3/4" in machine.output for machine in machines)
    assert all("3 jobs in a row" in machine.output for machine in machines)


def test_a_command_that_is_killed_takes_its_broker_and_ranks_with_it(shares):
    run, start = shares
    write(run, extra="with join(): once('joined'), until('never')")
    *others, victim = start(4)
    wait_until((run.path / "joined").exists)
    status = admin.status(RunFolder(run.path / "disk0"), PATIENCE)
    left = [psutil.Process(each.pid) for each in (status.ranks[-1], status.brokers[-1])]
    try:
        victim.popen.kill()
        assert [machine.wait() for machine in others] == [75] * 3
        wait_until(lambda: not any(map(is_alive, left)))
    finally:
        for process in filter(is_alive, left):
            process.kill()


def test_a_job_that_never_has_a_coordinator_ends(shares):
    _, start = shares
    (machine,) = start(1, "--restarts", 0)
    assert machine.wait() == 75, machine.output


def test_so_does_one_that_waits_for_a_holder_after_a_power_cut(shares):
    run, start = shares
    write(run, extra="join().put('out', 0, {'x': [1.0]}), once('put'), until('never')")
    machines = start(4)
    wait_until((run.path / "put").exists)
    for machine in machines:
        machine.destroy(), machine.wait()
    machines = start(3, "--restarts", 0)
    assert [machine.wait() for machine in machines] == [75] * 3, machines[0].output


def test_so_does_one_whose_brokers_all_die_after_the_last_close(shares):
    run, start = shares
    write(run, extra="join().close(), once('closed'), until('go')")
    machines = start(4)
    wait_until(lambda: (run.path / "closed").exists() and (run.path / "all-put").exists())
    status = admin.status(RunFolder(run.path / "disk0"), PATIENCE)
    for blow in (psutil.Process.suspend, psutil.Process.kill):
        for broker in status.brokers:
            blow(psutil.Process(broker.pid))
    (run.path / "go").touch()
    assert all(machine.wait() for machine in machines)  # The ocean cannot put its steps again.


def test_a_whole_job_parts_the_futile_ones_around_it(shares):
    run, start = shares
    write(run, ocean="join().close()", extra="join().close()")
    for count, status in (4, 0), (3, 75), (3, 75), (4, 0), (3, 75):
        assert [machine.wait() for machine in start(count)] == [status] * count


@pytest.mark.parametrize("ending", [signal.SIGTERM, "1 / 0"], ids=["signal", "crash"])
def test_so_does_one_that_gets_on_and_is_then_broken_off(start_run, monkeypatch, ending):
    ocean = model("ocean", puts=True, command="python ocean.py", checkpoint_every=10)
    run = start_run(f'timeouts.lost = "5s"\n{ocean}', up=False)
    last = (
        ending if isinstance(ending, str) else f"os.kill({os.getpid()}, {ending}), until('never')"
    )
    steps = "link = join()\nlink.put('out', 0, {'x': [0.0]}), link.checkpoint(10)"
    write(run, ocean=f"{steps}\nuntil('heard')\n{last}")
    run.dir.mkdir(0o700)
    launcher = LocalLauncher(run.spec, folder := RunFolder(run.dir))
    monkeypatch.setattr(
        launcher, "watch", lambda: launcher.reached and (run.path / "heard").touch()
    )
    for _ in range(2):
        chain.count_job(folder, None, "")
    with suppress(RunFailed):
        assert supervisor.run(launcher, cwd=run.path, restarts=0) == 128 + ending
    chain.count_job(folder, None, "")
    chain.count_job(folder, None, "")
    with pytest.raises(RunFailed, match="3 jobs in a row"):
        chain.count_job(folder, None, "")
