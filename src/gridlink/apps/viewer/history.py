"""The viewer's latest snapshots, within a budget of memory.

The reading thread adds, and the page's requests take. The lock covers only the lists, and a
snapshot never changes, so no browser can delay a read.
"""

import threading
from collections import deque

from gridlink.apps.viewer.snapshot import Snapshot

MOST_SNAPSHOTS = 2000
"""Of one input, however small they are."""


class SnapshotHistory:
    def __init__(self, budget: int) -> None:
        self._budget = budget
        self._used = 0
        self._pages: dict[str, deque[Snapshot]] = {}
        self._lock = threading.Lock()

    def add(self, name: str, snapshot: Snapshot) -> None:
        """Keep it, and let the oldest go to make room. Each input's latest always stays."""
        with self._lock:
            own = self._pages.setdefault(name, deque())
            self._drop_from(own, snapshot.time)  # The viewer went back to a checkpoint.
            own.append(snapshot)
            self._used += snapshot.nbytes
            if len(own) > MOST_SNAPSHOTS:
                self._used -= own.popleft().nbytes
            while self._used > self._budget:
                spare = [page for page in self._pages.values() if len(page) > 1]
                if not spare:
                    break
                self._used -= min(spare, key=lambda page: page[0].time).popleft().nbytes

    def take_back(self, cut: int) -> None:
        """Forget every snapshot that holds a put at `cut` or later."""
        with self._lock:
            for own in self._pages.values():
                self._drop_from(own, cut)

    def _drop_from(self, own: deque[Snapshot], time: int) -> None:
        while own and own[-1].time >= time:
            self._used -= own.pop().nbytes

    def snapshots(self, name: str, field: str = "") -> list[Snapshot]:
        """A field that a later job has added is only in the later ones."""
        with self._lock:
            return [each for each in self._pages.get(name, ()) if not field or field in each.fields]
