"""A machine's broker is frozen while its ranks go on, and has been ousted when it wakes."""

from functools import partial

import psutil
import pytest

from gridlink.client import admin
from gridlink.launch.local import is_alive
from gridlink.wire.folder import RunFolder
from tests.harness import PATIENCE, cli, wait_until
from tests.support.etcd.seeds import etcd_or_skip
from tests.support.launch.lagging import LAGGING, only_the_viewer_is_left
from tests.support.launch.runs import EVERY_STEP, free_seeds, reads, start_machine

_LATE = """
import sys, time

if "3/4" in sys.orig_argv:
    from gridlink.launch.per_machine import PerMachineLauncher as Launcher

    def late(self, *arguments, real=Launcher.{word}):
        "The seeds look every second."
        time.sleep(0 if self._broker_process.running else 6)
        return real(self, *arguments)

    Launcher.{word} = late
"""


@pytest.mark.parametrize(
    ("fate", "late"),
    [("replaced", ""), *(("given up", word) for word in ("", "look_for_losses", "is_over"))],
)
def test_its_ranks_go_on_unless_another_machine_has_their_share(start_run, tmp_path, fate, late):
    etcd_or_skip()
    run, seeds = start_run(LAGGING.replace('"8s"', '"60s"'), up=False), free_seeds()
    if late:
        (tmp_path / "sitecustomize.py").write_text(_LATE.format(word=late))
        run.start = partial(run.start, env={"PYTHONPATH": str(tmp_path)})
    (hold := run.path / "hold-viewer-6").touch()
    machines = [start_machine(run, seeds, index, f"{index}/4") for index in range(4)]
    only_the_viewer_is_left(run)
    first = RunFolder(run.path / "disk0")

    def status():
        return admin.status(first, PATIENCE)

    wait_until(lambda: all(len(rank.holders) == 2 for rank in status().ranks))
    (broker := psutil.Process(RunFolder(run.path / "disk3").card("m3").pid)).suspend()
    try:
        wait_until(lambda: cli("drain", "m3", "--lost", "--dir", first.path).returncode == 0)
        if fate == "replaced":
            machines.append(start_machine(run, seeds, 4, "3/4", "--name", "m3"))
            wait_until(lambda: any(b.machine == "m4" for b in status().brokers))
    finally:
        broker.resume()
    wait_until(lambda: not is_alive(broker))
    if fate == "replaced":
        assert (ousted := machines.pop(3)).wait() == 1 and "took its name" in ousted.output
    hold.unlink()
    assert [machine.wait() for machine in machines] == [0, 0, 0, 0]
    assert sorted(set(reads(run, "viewer"))) == EVERY_STEP
