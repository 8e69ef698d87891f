"""How the run ended, for a machine that may have no broker to tell it.

The seeds leave within moments of the end, so a question has to be waiting with each of them.
"""

import secrets
import time
from threading import Event, Thread

from gridlink.client import admin
from gridlink.errors import GridlinkError, NotSaved, Timeout
from gridlink.wire.folder import RunFolder

_RENEW = 30.0
"""Seconds after which a seed is asked again, since its machine may have been restarted."""
_REST = 1.0


class EndWatch:
    def __init__(self, folder: RunFolder) -> None:
        self._folder, self._started, self._heard = folder, False, Event()
        self.finished: bool | None = None
        """Whether all ranks had finished, once the run is known to have stopped."""
        self.unsaved: NotSaved | None = None
        """If they had, but their steps are not all on two disks."""

    def start(self) -> None:
        for seed in () if self._started else self._folder.manifest().seeds:
            Thread(target=self._watch, args=(seed,), name="end", daemon=True).start()
        self._started = True

    def wait(self, timeout: float) -> bool | None:
        self._heard.wait(timeout)
        return self.finished

    def _watch(self, seed: str) -> None:
        asker = 1 + secrets.randbits(62)
        while self.finished is None:
            try:
                self.finished = admin.await_end(self._folder, seed, asker, _RENEW)
            except Timeout:
                pass
            except NotSaved as error:
                self.unsaved, self.finished = error, True
            except (GridlinkError, OSError):
                time.sleep(_REST)
        self._heard.set()
