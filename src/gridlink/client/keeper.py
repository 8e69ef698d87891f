"""A thread that minds a rank's sockets while the model computes.

It follows failovers, so that the brokers always know that the rank lives, and it sends what a
call left unsent. It never runs while a call does.
"""

import select
import signal
import threading
from collections.abc import Callable

from gridlink.client.session import Session

_ROUND = 1.0


class Keeper:
    def __init__(self, session: Session, busy: Callable[[], bool]) -> None:
        """`busy` says whether something is still on its way."""
        self._session, self._busy = session, busy
        self.lock = threading.RLock()
        self._wake = threading.Event()
        self._stopped = False
        # The thread inherits the mask, so the model's signals go to the model's threads.
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        try:
            threading.Thread(target=self._run, name="gridlink", daemon=True).start()
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)

    def wake(self) -> None:
        self._wake.set()

    def stop(self) -> None:
        """To be called with the lock held."""
        self._stopped = True
        self._wake.set()

    def _run(self) -> None:
        session, port = self._session, self._session.port
        ready = select.poll()
        ready.register(port.fileno(), select.POLLIN)
        tend_at, busy = port.now() + _ROUND, False
        while True:
            if busy:
                ready.poll(100)
            else:
                self._wake.wait(_ROUND)
                self._wake.clear()
            busy = False
            if not self.lock.acquire(blocking=False):
                continue
            try:
                if self._stopped:
                    return
                port.wait(0)
                if port.now() >= tend_at:
                    tend_at = port.now() + _ROUND
                    session.tend()
                busy = not session.fatal and (self._busy() or not session.attached)
            finally:
                self.lock.release()
