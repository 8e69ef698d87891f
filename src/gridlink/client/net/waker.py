"""What a rank's progress thread sleeps on."""

from contextlib import suppress
from select import EPOLLIN, EPOLLONESHOT, epoll
from socket import MSG_NOSIGNAL, socketpair


class Waker:
    """Once armed, it rings when a descriptor is readable. Arming it wakes no thread."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor, self._epoll = descriptor, epoll()
        self._heard, self._rung = socketpair()
        self._rung.setblocking(False)
        self._epoll.register(descriptor, 0)
        self._epoll.register(self._heard, EPOLLIN)
        self.armed = False
        self._watched: int | None = None

    def arm(self, armed: bool = True) -> None:
        self.armed = armed
        with suppress(OSError, ValueError):  # Another thread may have closed the link.
            self._epoll.modify(self._descriptor, armed * (EPOLLIN | EPOLLONESHOT))

    def watch(self, descriptor: int | None) -> None:
        """It also rings when this one is readable, until it is given another or None."""
        with suppress(OSError):  # It may have been closed.
            if self._watched is not None:
                self._epoll.unregister(self._watched)
        self._watched = descriptor
        if descriptor is not None:
            self._epoll.register(descriptor, EPOLLIN)

    def ring(self) -> None:
        with suppress(OSError):
            self._rung.send(b"!", MSG_NOSIGNAL)

    def wait(self, timeout: float) -> None:
        if (self._heard.fileno(), EPOLLIN) in self._epoll.poll(timeout):
            self._heard.recv(4096)

    def close(self) -> None:
        self._epoll.close()
        self._heard.close()
        self._rung.close()
