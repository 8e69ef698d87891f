"""Breaches that chaos runs found, each as a short story."""

import os
import shutil
import socket
import struct
from contextlib import suppress

import psutil
import pytest

from gridlink import UsageError
from gridlink.wire import messages as m
from gridlink.wire.channel import Channel
from tests.harness import wait_until
from tests.support.mishaps import damage, stored
from tests.support.stories import GRID, Pending, model, pair, put, read, values
from tests.support.strangers import connect


def test_a_broker_notices_a_reset_that_comes_right_behind_data(start_run):
    """The broker is frozen meanwhile, so that it finds both at once."""
    run = start_run(model("ocean", puts=True))
    host, port = run.folder.card("b2").address.split(":")
    broker = run.broker_processes()["b2"]

    def sockets():
        return {found.fd: found.raddr for found in broker.net_connections("tcp")}

    with connect((host, int(port)), run.folder.token()) as caller:
        address = caller.getsockname()
        (descriptor,) = wait_until(lambda: [fd for fd, end in sockets().items() if end == address])
        name = os.readlink(f"/proc/{broker.pid}/fd/{descriptor}")
        broker.suspend()
        wait_until(lambda: broker.status() == psutil.STATUS_STOPPED)
        channel = Channel(caller)
        channel.queue(m.Hello(m.PROTOCOL, "", ""))
        channel.flush()
        caller.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    broker.resume()
    wait_until(lambda: not has_open(broker.pid, descriptor, name))


def has_open(pid, descriptor, name):
    try:
        return os.readlink(f"/proc/{pid}/fd/{descriptor}") == name
    except FileNotFoundError:
        return False


def test_after_a_power_cut_a_get_of_one_input_is_not_starved_by_the_cursor_of_another(start_run):
    producers = [model(name, puts=True, checkpoint_every=20) for name in ("ocean", "air")]
    viewer = model("viewer", reads={"ocean": {}, "air": {}}, lost_reads="accept")
    run = start_run("".join(producers) + viewer)

    def join_all():
        return [run.join(name, grid=GRID) for name in ("ocean", "air", "viewer")]

    ocean, air, viewer = links = join_all()
    for t in range(0, 120, 10):
        for name, producer in (("ocean", ocean), ("air", air)):
            if t == 20:
                producer.checkpoint(t)
            put(producer, t)
            read(viewer, t, input=name)
    brokers = list(run.broker_processes())
    for name in brokers:
        run.pause_broker(name)
    run.kill_broker(*brokers)
    for link in links:
        link.abort()
    run.up()
    ocean, air, viewer = links = join_all()
    with pytest.raises(UsageError, match="would skip the read"):
        viewer.get("ocean", 120)
    first = {name: viewer.next_time(name) for name in ("ocean", "air")}
    for t in range(0, 130, 10):
        for name, producer in (("air", air), ("ocean", ocean)):
            if t >= 20:
                Pending(put, producer, t).result()
            if t >= first[name]:
                read(viewer, t, input=name)
    for link in links:
        link.close()


def test_steps_repaired_during_a_write_all_reach_the_disk(start_run):
    run, times = start_run(pair(max_behind=200)), range(0, 2000, 10)
    ocean = run.join("ocean", grid=GRID)
    put(ocean, *times)
    ocean.close()
    near_holder, far_holder = run.holders("ocean")
    run.down()
    for t in times:
        damage(stored(run, near_holder), values(t).tobytes())
    run.up()

    def repaired():
        with suppress(FileNotFoundError):
            content = b"".join(file.read_bytes() for file in stored(run, near_holder))
            return all(values(t).tobytes() in content for t in times)

    wait_until(repaired)
    run.down()
    shutil.rmtree(run.dir / "data" / far_holder)
    run.up()
    with run.join("air", grid=GRID) as air:
        read(air, *times)
