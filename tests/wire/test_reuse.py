"""A channel reads a body into the memory of an earlier one only when nobody can see that."""

import socket

import pytest

from gridlink.wire.body import Body
from gridlink.wire.channel import Channel
from gridlink.wire.messages import Packet

SIZE = 100_000


@pytest.fixture
def carry():
    near, far = socket.socketpair()
    far.setblocking(False)
    sender, receiver = Channel(near), Channel(far, reuse=True)

    def carry(byte):
        sender.queue(Packet(0), Body.of(bytes([byte]) * SIZE))
        while True:
            sender.flush()
            for _, body in receiver.receive():
                return body.data

    with near, far:
        yield carry


@pytest.mark.parametrize("keep", [lambda data: data, lambda data: data[8:], memoryview])
def test_whatever_is_kept_of_a_body_outlives_later_ones(carry, keep):
    kept = keep(carry(1))
    for byte in range(2, 10):
        assert set(carry(byte)) == {byte}
    assert set(kept) == {1}


def test_the_memory_of_a_dropped_body_is_used_again(carry):
    address = carry(1).ctypes.data
    assert carry(2).ctypes.data == address
