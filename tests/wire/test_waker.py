"""What wakes a rank's progress thread."""

import socket
import threading

import pytest

from gridlink.client.net.waker import Waker


@pytest.fixture
def sleeper():
    """A bell on a socket that is readable, and a thread asleep on it."""
    near, far = socket.socketpair()
    far.send(b"!")
    bell = Waker(near.fileno())
    thread = threading.Thread(target=bell.wait, args=(600,))
    thread.start()
    yield bell, thread
    bell.ring()
    thread.join()
    for each in (bell, near, far):
        each.close()


@pytest.mark.parametrize("wake", [Waker.arm, Waker.ring])
def test_a_readable_socket_wakes_nobody_until_the_bell_is_armed_or_rung(sleeper, wake):
    bell, thread = sleeper
    thread.join(0.1)
    assert thread.is_alive()
    wake(bell)
    thread.join(60)
    assert not thread.is_alive()
