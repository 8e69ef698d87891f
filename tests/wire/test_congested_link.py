"""Long pieces on a link where they queue: the loopback of a namespace, with its rate limited."""

import shutil
import socket
import subprocess

import numpy as np
import pytest

from gridlink import Grid
from gridlink.client.net.congestion import Congestion
from tests.chaos.network import leave_host_network
from tests.harness import Run
from tests.support.native import planned_pair, until_native
from tests.support.stories import globe

STEPS = 16
RUN_FILE = """
[components.ocean]
ranks = 1
[components.ocean.outputs.surface]
every = 1
fields.sst = { units = "K" }
[components.air]
ranks = 1
[components.air.inputs.sea]
from = "ocean.surface"
every = 1
"""


def put_and_get(path, source):
    """Returns whether the window to the far holder was narrowed."""
    if not leave_host_network():
        return "no namespace"
    for command in (
        "ip link set lo mtu 1500 up",
        f"ip route replace local 127.0.0.1 dev lo table local src {source}",
        "tc qdisc add dev lo root tbf rate 100mbit burst 4kb latency 200ms",
    ):
        subprocess.run(command.split(), check=True)
    grid = Grid.rectilinear(np.arange(512) * 360 / 512, np.linspace(-80, 80, 256))
    run = Run(path, RUN_FILE, brokers=2).up()
    try:
        with run.join("ocean", grid=grid) as ocean, run.join("air", grid=grid) as air:
            for t in range(STEPS):
                sst = np.random.default_rng(t).random(grid.shape)
                ocean.put("surface", t, {"sst": sst}, wait=bool(t % 2))
                assert (air.get("sea", t)["sst"] == sst).all()
            far = ocean._session.holders[1]
            sock = far._channel.sock
            window = sock.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF)
            return window == 192 << 10
    finally:
        run.close()


@pytest.mark.parametrize("apart", [True, False])
def test_only_a_queue_between_machines_changes_how_pieces_are_sent(tmp_path, apart):
    source = "127.0.0.2" if apart else "127.0.0.1"
    if not shutil.which("tc"):
        pytest.skip("needs iproute2")
    outside = Run(tmp_path / "outside", RUN_FILE)
    try:
        found = outside.spawn(put_and_get, tmp_path / "inside", source).result()
    finally:
        outside.close()
    if found == "no namespace":
        pytest.skip("needs the right to make namespaces")
    assert found is apart


def test_long_puts_are_native_on_a_slow_link_and_notice_when_it_queues(story, monkeypatch):
    """The link never shows that it is fast, so it is looked at before each piece."""
    looks, queues = [], []
    monkeypatch.setattr(Congestion, "_queues", lambda _: looks.append(1) or bool(queues))
    run, grid = story(planned_pair()), globe(256, 128)
    ocean, air = (run.join(name, grid=grid) for name in ("ocean", "air"))

    def step(ocean, air, t):
        x = np.random.default_rng(t).random(grid.shape)
        ocean.put("out", t, {"x": x})
        np.testing.assert_allclose(air.get("ocean", t)["x"], x)

    with ocean, air:
        assert len(looks) == 0 and next(until_native(ocean, air, step)) <= 10 * len(looks)
        queues.append(True), until_native(ocean, air, step)
        sock, before = ocean._session.holders[1].channel.sock, len(looks)
        assert sock.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF) == 192 << 10
        until_native(ocean, air, step)
        assert len(looks) == before
