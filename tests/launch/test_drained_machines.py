"""A machine whose broker was drained still runs ranks, unless it is then switched off."""

import pytest

from gridlink.client import admin
from gridlink.wire.folder import RunFolder
from tests.harness import cli, results, wait_until
from tests.support.launch.machines import slow_to_restart, start_machines
from tests.support.launch.runs import EVERY_STEP, coupled, reads


@pytest.fixture
def drained(start_run):
    def start(text):
        run = start_run(text.replace('"60s"', '"8s"'), up=False)
        (run.path / "hold-atmosphere-6").touch()
        machines = start_machines(run)
        wait_until(lambda: len(list(run.path.glob("atmosphere.*.held"))) == 2)
        name = next(b.name for b in status(run).brokers if b.data_dir.count("disk3"))
        assert cli("drain", name, "--dir", run.path / "disk0").returncode == 0
        wait_until(lambda: any(broker.drained for broker in status(run).brokers))
        return run, machines

    return start


def status(run):
    return admin.status(RunFolder(run.path / "disk0"))


def test_the_run_fails_if_it_is_switched_off(drained):
    run, (*others, doomed) = drained(coupled(checkpoints=True))
    doomed.destroy()
    (run.path / "crash-atmosphere-0-7").touch()
    (run.path / "hold-atmosphere-6").unlink()
    assert [machine.wait() for machine in others] == [75, 75, 75]


def test_its_ranks_may_take_long_to_restart(drained):
    run, machines = drained(slow_to_restart(coupled(checkpoints=True), "atmosphere", 12))
    (run.path / "crash-atmosphere-0-7").touch()
    (run.path / "hold-atmosphere-6").unlink()
    results(machines)
    assert sorted(set(reads(run, "atmosphere", 1))) == EVERY_STEP
