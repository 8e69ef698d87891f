"""A signal's handler may run wherever a channel calls Python, and may read the same channel."""

import socket

import pytest

from gridlink.wire.channel import Channel, Refused
from gridlink.wire.messages import Packet


def test_a_read_inside_a_read_is_refused_and_spoils_nothing():
    near, far = socket.socketpair()
    with near, far:
        sender, receiver = Channel(near), Channel(far)
        sender.queue(Packet(7)), sender.flush()

        def read(view):
            count = far.recv_into(view)
            sender.queue(Packet(8)), sender.flush()
            with pytest.raises(Refused, match="inside"):
                receiver.receive()
            return count

        assert receiver.receive(read) + receiver.receive() == [(Packet(7), None), (Packet(8), None)]
