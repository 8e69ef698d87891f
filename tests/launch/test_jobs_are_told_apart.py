"""New broker commands are a new job, which inherits neither the last one's closes nor its end."""

import signal

import psutil
import pytest

import gridlink
from gridlink.client import admin
from gridlink.launch.strays import send
from gridlink.wire.folder import RunFolder
from tests.cluster.seeds import etcd_or_skip
from tests.harness import PATIENCE, wait_until
from tests.launch.runs import MODEL, free_seeds, start_machine
from tests.launch.test_identity_apart import Job
from tests.runs.stories import globe

TEXT = f"""
run.end = 100
timeouts.lost = "6s"
storage.durability = "disk"
[components.ocean]
ranks = 1
command = "{MODEL} ocean 5"
checkpoint_every = 4
outputs.state = {{ every = 1, fields = ["x"] }}
[components.viewer]
ranks = 1
command = "{MODEL} viewer 5"
inputs.sea = {{ from = "ocean.state", max_behind = 8 }}
"""


def test_plain_brokers_after_a_power_cut_know_neither_the_old_end_nor_the_old_close(start_run):
    etcd_or_skip()
    run, seeds = start_run(TEXT, up=False), free_seeds()
    (run.path / "hold-viewer-4").touch()
    machines = [start_machine(run, seeds, index, f"{index}/3", "--for", "4s") for index in range(3)]
    wait_until((run.path / "viewer.0.held").exists)
    folder = RunFolder(run.path / "disk0")
    wait_until(lambda: any(r.state == "closed" for r in admin.status(folder, PATIENCE).ranks))
    for machine in machines:
        send([root := psutil.Process(machine.pid), *root.children(True)], signal.SIGSTOP)
    for machine in machines:
        machine.destroy()
    Job(run, machines=3)
    with gridlink.join(
        "viewer", grid=(grid := globe(12, 6)), cells=range(grid.size), run=folder.path
    ) as link:
        assert link.run.end == 100
        for t in range(link.next_time("sea"), 5):
            link.get("sea", t)
        with pytest.raises(gridlink.GridlinkError) as raised:
            link.get("sea", 5, timeout=9)
        assert not isinstance(raised.value, gridlink.EndOfStream)
