"""Both holders of a shard die after the last rank has finished, before they have written it."""

from functools import partial

import pytest

from gridlink.client import admin
from gridlink.wire.folder import RunFolder
from tests.harness import PATIENCE, wait_until
from tests.support.etcd.seeds import etcd_or_skip
from tests.support.launch.runs import free_seeds, start_machine
from tests.support.launch.scripts import notes, write
from tests.support.stories import pair

DIE_AT_THE_STOP = """
import os, signal, sys

if any("broker_config" in word for word in sys.orig_argv):
    from gridlink.broker.node import Node

    def flush(self, shard, real=Node._flush):
        with open(os.path.dirname(__file__) + "/doomed") as file:
            doomed = [int(pid) for pid in file.read().split()]
        if os.getpid() not in doomed:
            return real(self, shard)
        for pid in sorted(doomed, key=os.getpid().__eq__):
            try:
                os.kill(pid, signal.SIGKILL)
            except ProcessLookupError:
                pass

    Node._flush = flush
"""
MODEL = """
with join() as link:
    for t in link.times(10):
        if name == "ocean":
            link.put("out", t, {"x": [float(t)]})
        else:
            note(int(link.get("ocean", t)["x"].item()))
        link.checkpoint(t + 10)
        once(name), until("go")
"""


@pytest.mark.parametrize("recover", ["alone", "together"])
def test_every_machine_asks_for_a_next_job_which_finishes(start_run, tmp_path, recover):
    etcd_or_skip()
    keys = {"command": "python model.py", "checkpoint_every": 10}
    settings = f'run.end = 60\ntimeouts.lost = 20\nstorage.recover = "{recover}"\n'
    write(run := start_run(settings + pair(keys, keys), up=False), model=MODEL)
    (tmp_path / "sitecustomize.py").write_text(DIE_AT_THE_STOP)
    run.start, seeds = partial(run.start, env={"PYTHONPATH": str(tmp_path)}), free_seeds()

    def job():
        return [start_machine(run, seeds, index, f"{index}/3", "--for", 30) for index in range(3)]

    machines = job()
    wait_until(lambda: (run.path / "ocean").exists() and (run.path / "air").exists())
    status = admin.status(RunFolder(run.path / "disk0"), PATIENCE)
    holders = next(rank.holders for rank in status.ranks if rank.component == "ocean")
    doomed = [str(broker.pid) for broker in status.brokers if broker.name in holders]
    (tmp_path / "doomed").write_text(" ".join(doomed)), (run.path / "go").touch()
    assert [each.wait() for each in machines] == [75] * 3, [each.output for each in machines]
    (tmp_path / "doomed").write_text("")
    machines = job()
    assert [each.wait() for each in machines] == [0] * 3, [each.output for each in machines]
    assert sorted({*notes(run, "air")}) == [*range(0, 60, 10)]
