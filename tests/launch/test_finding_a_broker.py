"""A rank finds its own node's broker by a few files, or learns that its node has none."""

import shutil
import socket
import subprocess
import sys

import pytest

from gridlink.client.net.discovery import RunLocator
from gridlink.wire.folder import BrokerInfo, RunFolder, RunManifest
from tests.support.launch.runs import coupled

JOIN = """
import gridlink, socket
socket.sethostname("elsewhere")
gridlink.join("ocean", rank=0, grid=gridlink.Grid.rectilinear([0, 9], [0, 9]), cells=[0]).close()
"""


def test_of_a_thousand_cards_a_rank_opens_a_few(start_run, monkeypatch):
    run = start_run(coupled(), up=False)
    run.folder.path.mkdir(exist_ok=True)
    monkeypatch.setattr("os.fsync", lambda _: None)
    for n in range(1000):
        host = socket.gethostname() if n == 617 else f"host{n}"
        run.folder.post(
            BrokerInfo(name=f"b{n}", life=n, address=f"{host}:1", machine=host, host=host)
        )
    opened, card = [], RunFolder.card
    monkeypatch.setattr(RunFolder, "card", lambda *both: opened.append(both[0]) or card(*both))
    locator = RunLocator(run.folder, RunManifest(run=None, seeds=["seed:1"]))
    assert locator.address(0) == f"{socket.gethostname()}:1" and locator.home == "b617"
    assert len({locator.address(attempt) for attempt in (1, 2, 3)}) == 3
    assert 0 < sum(folder.path == run.folder.path for folder in opened) < 12


def test_a_rank_on_another_node_than_local_brokers_is_told_what_to_run(start_run):
    if not shutil.which("unshare") or subprocess.run(["unshare", "-un", "true"]).returncode:
        pytest.skip("needs the right to make namespaces")
    run = start_run(coupled())
    apart = run.start(["unshare", "--uts", "--net", sys.executable, "-c", JOIN])
    assert apart.wait() and "runs on elsewhere" in apart.output
    assert "gridlink broker RUN.toml" in apart.output
    run.start(["unshare", "--uts", sys.executable, "-c", JOIN]).result()  # as in a container
