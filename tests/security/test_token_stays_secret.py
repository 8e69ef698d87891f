"""Whatever listens at a dead broker's address learns nothing that lets it in."""

import os
import socket
from contextlib import closing
from select import select

import pytest

from gridlink.wire import messages as m
from gridlink.wire import sockets
from gridlink.wire.channel import Refused
from gridlink.wire.knock import CalleeChannel, CallerChannel, new_life
from gridlink.wire.transport import Transport
from tests.harness import PATIENCE, wait_until
from tests.support.stories import exchange, pair
from tests.support.strangers import connect, framed, listeners, reply_to

ANSWER = 70
STOP = framed(m.Hello(m.PROTOCOL, "", "")) + framed(m.Stop(1))


def hung_up(sock):
    try:
        return sock.recv(4096) == b""
    except ConnectionResetError:
        return True


def test_a_listener_at_a_dead_broker_s_port_can_use_nothing_that_it_hears(story):
    run = story(pair())
    ocean, air = run.link("ocean", broker="b0"), run.link("air", broker="b1")
    exchange(ocean, air, 0, 10)
    (address,), (live,) = (listeners(run.folder.card(name).pid) for name in ("b2", "b1"))
    run.kill_broker("b2")
    with socket.create_server(address) as listener:
        listener.settimeout(PATIENCE)
        for _ in range(3):
            with listener.accept()[0] as caller:
                caller.settimeout(PATIENCE)
                heard = caller.recv(4096)
                assert heard and run.folder.token().encode() not in heard
                assert reply_to(live, heard) == b""  # Passed on, it is for another address.
                caller.sendall(os.urandom(ANSWER))
                assert hung_up(caller)
    exchange(ocean, air, 20, 30)


def test_a_handshake_that_was_overheard_cannot_be_played_again(story):
    run = story(pair(), brokers=2)
    (address,) = listeners(run.folder.card("b0").pid)
    with connect(address) as sock:
        channel = CallerChannel(sock, run.folder.token())
        channel.flush()
        knock = channel._handshake.said
        wait_until(lambda: channel.receive() or channel.trusted)
    with connect(address) as sock:
        sock.sendall(knock)
        assert len(sock.recv(4096)) == ANSWER
        sock.sendall(channel._handshake.said[-32:] + STOP)
        assert hung_up(sock)
    assert all(broker.state == "up" for broker in run.status().brokers)


def test_a_call_that_is_held_until_its_broker_is_back_lets_nobody_in(story):
    run = story(pair(), brokers=2)
    hello = m.Hello(m.PROTOCOL, run.folder.token(), "")
    with socket.create_server(("127.0.0.1", 0)) as stranger:
        sock = connect(address := stranger.getsockname())
        held = stranger.accept()[0]
    caller = Transport(run.folder, run.spec).channel(sock)
    caller.flush()
    returned = Transport(run.folder, run.spec)
    with sock, held, socket.create_server(address) as listener:
        with connect(address) as later:  # That the caller meets the new life must not help.
            later.setblocking(False)
            (honest := Transport(run.folder, run.spec).channel(later)).flush()
            with closing(returned.channel(listener.accept()[0], hello)) as callee:
                wait_until(lambda: callee.receive() or honest.receive() or honest.trusted)
        with connect(address) as relay:
            relay.sendall(held.recv(4096))
            with closing(returned.channel(listener.accept()[0], hello)) as callee:
                wait_until(lambda: callee.receive() or select([relay], [], [], 0)[0])
                held.sendall(relay.recv(4096))
                with pytest.raises(Refused, match="another address"):
                    wait_until(lambda: caller.receive() or caller.trusted)


@pytest.mark.parametrize("advertised", [True, False])
def test_a_translated_address_is_answered_only_if_it_is_advertised(advertised, monkeypatch):
    outside = "127.0.0.9", 7700
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        connect(listener.getsockname()) as sock,
    ):
        caller, hello = CallerChannel(sock, "token"), m.Hello(m.PROTOCOL, "token", "")
        with monkeypatch.context() as patch:
            patch.setattr(socket.socket, "getpeername", lambda _: outside)
            caller.queue(hello), caller.queue(m.Ping()), caller.flush()
        aliases = [outside] * advertised
        with closing(CalleeChannel(listener.accept()[0], hello, aliases, new_life())) as callee:

            def received():
                found = callee.receive()
                caller.trusted or caller.receive(), caller.flush()
                return found

            if advertised:
                assert wait_until(received) == [(m.Ping(), None)]
            else:
                with pytest.raises(Refused, match="--advertise"):
                    wait_until(received)


def test_only_a_unix_socket_of_the_same_user_is_dialled(monkeypatch):
    with sockets.listen(address := f"@gridlink-test-{os.urandom(8).hex()}"):
        assert sockets.is_listening(address)
        monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
        assert not sockets.is_listening(address)
        with pytest.raises(ConnectionRefusedError, match="another user"):
            sockets.dial(address)
