"""New broker commands are a new job, which inherits neither the last one's closes nor its end."""

import signal
from types import SimpleNamespace

import psutil
import pytest

import gridlink
from gridlink.client import admin
from gridlink.launch.strays import send
from gridlink.wire.folder import RunFolder
from gridlink.wire.messages import GetLackingCuts
from gridlink.wire.records import Placement
from tests.harness import PATIENCE, wait_until
from tests.support.etcd.seeds import etcd_or_skip
from tests.support.launch.jobs_apart import Job
from tests.support.launch.runs import free_seeds, start_machine
from tests.support.mishaps import cut_power
from tests.support.restart.supervised import begin_supervised_job
from tests.support.stories import GRID, exchange, pair, table

OCEAN = """
import gridlink
from tests.support.stories import GRID, INDEX
with gridlink.join("ocean", grid=GRID) as link:
    for t in range(4):
        link.put("state", t, {"x": INDEX * 1.0})
    link.checkpoint(4)
open("closed", "w")
"""
TEXT = """
run.end = 100
timeouts.lost = "6s"
storage.durability = "disk"
[components.ocean]
ranks = 1
command = "python ocean.py"
checkpoint_every = 4
outputs.state = { every = 1, fields = ["x"] }
[components.viewer]
ranks = 1
command = "sleep 900"
inputs.sea = { from = "ocean.state", max_behind = 8 }
"""


def test_plain_brokers_after_a_power_cut_know_neither_the_old_end_nor_the_old_close(start_run):
    etcd_or_skip()
    run, seeds = start_run(TEXT, up=False), free_seeds()
    (run.path / "ocean.py").write_text(OCEAN)
    machines = [start_machine(run, seeds, index, f"{index}/3", "--for", "4s") for index in range(3)]
    wait_until((run.path / "closed").exists)
    folder = RunFolder(run.path / "disk0")
    wait_until(lambda: any(r.state == "closed" for r in admin.status(folder, PATIENCE).ranks))
    for machine in machines:
        send([root := psutil.Process(machine.pid), *root.children(True)], signal.SIGSTOP)
    for machine in machines:
        machine.destroy()
    Job(run, machines=3)
    with gridlink.join("viewer", grid=GRID, run=folder.path) as link:
        assert link.run.end == 100
        for t in range(link.next_time("sea"), 4):
            link.get("sea", t)
        with pytest.raises(gridlink.GridlinkError) as raised:
            link.get("sea", 4, timeout=9)
        assert not isinstance(raised.value, gridlink.EndOfStream)


def test_nor_does_up_know_the_old_close_if_the_supervisors_lock_was_removed(start_run):
    run = start_run(table("timeouts", lost=4) + pair(), simulate_machines=False)
    begin_supervised_job(run)
    ocean, air = (run.join(name, grid=GRID) for name in ("ocean", "air"))
    exchange(ocean, air, 0, 10)
    ocean.close()
    cut_power(run, [air])
    air = run.up().join("air", grid=GRID)
    with pytest.raises(gridlink.GridlinkError) as raised:
        for t in range(air.next_time("ocean"), 30, 10):
            air.get("ocean", t, timeout=7)
    assert not isinstance(raised.value, gridlink.EndOfStream)


def test_a_rewind_names_the_broker_that_a_shard_waits_for(start_run, monkeypatch):
    folder = start_run(pair()).folder
    placements = {"m2": Placement(shard="m2", generation=1, awaits=("m2",))}
    monkeypatch.setattr(admin, "browse", lambda *_: SimpleNamespace(placements=placements))
    with pytest.raises(gridlink.Timeout, match="gridlink drain m2 --lost"):
        admin._ask_shard(folder, placements, GetLackingCuts("m2", 0), 0.1)
