"""A signal's handler may run wherever a channel calls Python, and may read the same channel."""

import socket
from select import select

import pytest

from gridlink.wire.channel import Channel, Refused
from gridlink.wire.knock import CalleeChannel, CallerChannel
from gridlink.wire.messages import PROTOCOL, Hello, Packet
from tests.runs.test_calls_that_are_broken_off import striking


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


def test_a_greeting_that_a_handler_has_finished_counts_as_a_broken_connection():
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as near,
        server.accept()[0] as far,
    ):
        caller = CallerChannel(near, "token")
        caller.flush(), select([far], [], [])
        CalleeChannel(far, Hello(PROTOCOL, "token", ""), ()).receive(), select([near], [], [])
        striking(lambda name, *_: name == "_Handshake.hear", caller.receive)
        with pytest.raises(ConnectionError):
            caller.receive()
