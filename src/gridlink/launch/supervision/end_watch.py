"""How the run ended, for a machine that may have no broker to tell it.

The seeds leave within moments of the end, so a question has to be waiting with each of them. It
also shows that a machine lives whose broker has left the run.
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
_SIGNS = 6
"""Of life, in `timeouts.lost`."""


class EndWatch:
    def __init__(self, folder: RunFolder) -> None:
        self._folder, self._heard = folder, Event()
        self._started: set[int] = set()
        self.finished: bool | None = None
        """Whether all ranks had finished, once the run is known to have stopped."""
        self.cut_short = self.lost = False
        self.unsaved: NotSaved | None = None
        """If they had, but their steps are not all on two disks."""

    def start(self, life: int = 0) -> None:
        """It speaks for that life of the machine's broker, if one is given."""
        if life not in self._started:
            manifest = self._folder.manifest()
            renew = min(_RENEW, manifest.run.lost / _SIGNS) if life else _RENEW
            for seed in manifest.seeds:
                Thread(target=self._watch, args=(seed, life, renew), daemon=True).start()
        self._started |= {0, life}

    def wait(self, timeout: float) -> bool | None:
        self._heard.wait(timeout)
        return self.finished

    def _watch(self, seed: str, life: int, renew: float) -> None:
        asker = 1 + secrets.randbits(62)
        while self.finished is None:
            try:
                ended = admin.await_end(self._folder, seed, asker, renew, life)
                self.cut_short, self.lost = ended.cut_short, ended.lost
                self.finished = ended.finished
            except Timeout:
                pass
            except NotSaved as error:
                self.unsaved, self.finished = error, True
            except (GridlinkError, OSError):
                time.sleep(_REST)
        self._heard.set()
