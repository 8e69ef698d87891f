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

    def fileno(self) -> int:
        """Native calls add the holders' sockets to this `epoll`, while puts are in flight."""
        return self._epoll.fileno()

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
            with suppress(FileNotFoundError):
                self._epoll.unregister(descriptor)
            self._epoll.register(descriptor, EPOLLIN)

    def ring(self) -> None:
        with suppress(OSError):
            self._rung.send(b"!", MSG_NOSIGNAL)

    def wait(self, timeout: float) -> bool:
        """True if it has rung. A socket that a native call has added only ends the wait."""
        ready = [descriptor for descriptor, _ in self._epoll.poll(timeout)]
        if is_heard := self._heard.fileno() in ready:
            self._heard.recv(4096)
        return is_heard or self._descriptor in ready or self._watched in ready

    def close(self) -> None:
        self._epoll.close()
        self._heard.close()
        self._rung.close()
