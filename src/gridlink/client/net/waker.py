"""What a rank's progress thread sleeps on."""

from select import EPOLLIN, EPOLLONESHOT, epoll
from socket import MSG_NOSIGNAL, socketpair

from gridlink.util.signals import pass_on_interrupt, suppress_os_errors


class Waker:
    """Once armed, it rings when a descriptor is readable. Arming it wakes no thread."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor, self._epoll = descriptor, epoll()
        self._heard, self._rung = socketpair()
        self._rung.setblocking(False)
        self._epoll.register(descriptor, 0)
        self._epoll.register(self._heard, EPOLLIN)
        self.armed = False

    def arm(self, armed: bool = True) -> None:
        self.armed = armed
        try:
            self._epoll.modify(self._descriptor, armed * (EPOLLIN | EPOLLONESHOT))
        except (OSError, ValueError) as error:  # Another thread may have closed the link.
            pass_on_interrupt(error)

    def ring(self) -> None:
        with suppress_os_errors():
            self._rung.send(b"!", MSG_NOSIGNAL)

    def wait(self, timeout: float) -> None:
        if (self._heard.fileno(), EPOLLIN) in self._epoll.poll(timeout):
            self._heard.recv(4096)

    def close(self) -> None:
        self._epoll.close()
        self._heard.close()
        self._rung.close()
