"""Runs with `network.tls = true`."""

import socket
import stat
import sys

import numpy as np
import pytest

import gridlink
from gridlink.wire import messages as m
from tests.harness import PATIENCE, cli, results
from tests.support.relay import relaying
from tests.support.stories import GRID, exchange, globe, pair, put, read, table
from tests.support.strangers import framed, listeners, nonsense, reply_to

TLS = table("network", tls=True)
MARK = 1234.5678


def play(component, steps):
    """Says whether it loaded `ssl` or `cryptography`, and which port it listened on."""
    with gridlink.join(component, rank=0, grid=GRID) as link:
        for t in range(0, 10 * steps, 10):
            if component == "ocean":
                link.put("out", t, {"x": np.full(GRID.shape, MARK)})
            else:
                np.testing.assert_allclose(link.get("ocean", t)["x"], MARK, rtol=1e-14)
        return {"ssl", "cryptography"} & set(sys.modules), listeners(None)


@pytest.mark.parametrize("tls", [False, True])
def test_a_wiretap_never_sees_the_token_and_sees_the_fields_only_without_tls(
    start_run, tmp_path, monkeypatch, tls
):
    with relaying(tmp_path) as (path, streams):
        monkeypatch.setenv("PYTHONPATH", path)
        run = start_run(table("network", tls=tls) + pair(delivery="direct"))
        ranks = [run.spawn(play, name, 200, env={"PYTHONPATH": path}) for name in ("ocean", "air")]
        (loaded, [(_, ocean_port)]), _ = results(ranks)
        assert cli("status", "--dir", run.dir).returncode == 0
        brokers = {int(card.address.split(":")[1]) for card in run.folder.cards()}
        run.down()
    assert loaded == ({"cryptography"} if tls else set())
    assert {port for port, _ in streams} >= {ocean_port, *brokers}
    for ports in (brokers, {ocean_port}):
        seen = b"".join(data for port, data in streams if port in ports)
        assert len(seen) > 20 * 8 * GRID.size
        assert run.folder.token().encode() not in seen
        for secret in (np.float64(MARK).tobytes(), b"ocean"):
            assert (secret in seen) != tls


@pytest.mark.parametrize("delivery", ["direct", "bundled"])
def test_large_pieces_give_the_same_bits_as_without_tls(story, delivery):
    fine, coarse = globe(1440, 720), globe(1000, 500)
    fields = np.random.default_rng(0).normal(size=(6, *fine.shape))
    frames = []
    for network in ("", TLS):
        run = story(network + pair(delivery=delivery))
        ocean, air = (
            run.link("ocean", broker="b0", grid=fine),
            run.link("air", 0, "b2", grid=coarse),
        )
        for step, field in enumerate(fields):
            ocean.put("out", 10 * step, {"x": field})
            frames.append(air.get("ocean", 10 * step, timeout=PATIENCE)["x"].data.tobytes())
    assert len(set(frames)) == 6
    assert frames[:6] == frames[6:]


@pytest.mark.parametrize("holder", [0, 1])
def test_saved_steps_outlive_a_holder(story, holder):
    run = story(TLS + pair())
    ocean, air = run.link("ocean"), run.link("air")
    put(ocean, 0, 10, 20)
    run.kill_broker(run.holders("ocean")[holder])
    read(air, 0, 10, 20)
    run.up()
    exchange(ocean, air, 30, 40)


def test_tls_can_be_switched_on_between_jobs(story):
    run = story(pair())
    with run.link("ocean") as ocean:
        put(ocean, 0, 10)
    run.file.write_text(TLS + pair())
    assert "Stop them with `gridlink down`" in cli("up", run.file, "--dir", run.dir).stderr
    run.down()
    assert cli("up", run.file, "--dir", run.dir).returncode == 0
    assert stat.S_IMODE(run.folder.tls_file.stat().st_mode) == 0o600
    read(run.link("air"), 0, 10)


def test_plain_callers_are_refused_even_with_the_token_and_stalled_ones_hold_nobody_up(story):
    run = story(TLS + pair(delivery="direct"), brokers=2)
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0, 10)
    cards, token = run.folder.cards(), run.folder.token()
    stop = framed(m.Hello(m.PROTOCOL, token, "")) + framed(m.Stop(1))
    for card in cards:
        (address,) = listeners(card.pid)
        for data in (stop, *nonsense(token, "").values()):
            assert reply_to(address, data) == b""
        assert "network.tls = true" in run.folder.log_file(card.name).read_text()
    with socket.create_connection(address) as stalled:
        stalled.sendall(b"\x16\x03\x01\x02\x00\x01")
        exchange(ocean, air, 20, 30)
    assert run.folder.cards() == cards
    assert all(broker.state == "up" for broker in run.status().brokers)
