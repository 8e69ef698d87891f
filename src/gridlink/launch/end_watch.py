"""How the run ended, for a machine that may have no broker to tell it.

The seeds leave within moments of the end, so a question has to be waiting with them.
"""

import secrets
import time
from threading import Thread

from gridlink.client import admin
from gridlink.errors import GridlinkError, Timeout
from gridlink.wire.folder import RunFolder

_RENEW = 30.0
"""Seconds after which another seed is asked, since this one may be frozen."""
_REST = 1.0


class EndWatch:
    def __init__(self, folder: RunFolder) -> None:
        self._folder, self._id = folder, 1 + secrets.randbits(62)
        self.finished: bool | None = None
        """Whether all ranks had finished, once the run is known to have stopped."""
        self._thread = Thread(target=self._watch, name="end", daemon=True)

    def start(self) -> None:
        if self._thread.ident is None and self._folder.manifest().seeds:
            self._thread.start()

    def wait(self, timeout: float) -> bool | None:
        self._thread.join(timeout)
        return self.finished

    def _watch(self) -> None:
        while self.finished is None:
            try:
                self.finished = admin.await_end(self._folder, self._id, _RENEW)
            except Timeout:
                pass
            except (GridlinkError, OSError):
                time.sleep(_REST)
