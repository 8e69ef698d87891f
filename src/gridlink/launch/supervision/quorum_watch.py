"""Whether a job has lost its coordinator for good, as when two of the three voters are gone.

Nobody can then tell the machines so, and each has to find out for itself.
"""

import time
from collections.abc import Callable
from contextlib import suppress
from threading import Thread

from gridlink.client import admin
from gridlink.errors import GridlinkError
from gridlink.launch.supervision.end_watch import EndWatch
from gridlink.util.machine_lost import MachineLost
from gridlink.wire.folder import BrokerInfo, RunFolder

_LOOK = 5.0
_LEAST_PATIENCE = 20.0
"""A change of coordinator may take some seconds, however short `timeouts.lost` is."""


class QuorumWatch:
    def __init__(
        self,
        folder: RunFolder,
        end: EndWatch,
        lost: float,
        via: Callable[[], BrokerInfo | None] = lambda: None,
        had_one: bool = False,
    ) -> None:
        self._folder, self._end, self._via = folder, end, via
        self._patience = max(lost, _LEAST_PATIENCE)
        self._silence = 0.0
        """It counts looks and not time, since the whole job may have been suspended."""
        Thread(target=self._watch, args=(had_one,), name="quorum", daemon=True).start()

    @property
    def is_lost(self) -> bool:
        has_stopped = self._end.finished is not None or self._folder.stopped_file.exists()
        return self._silence >= self._patience and not has_stopped

    def check(self) -> None:
        if self.is_lost:
            raise MachineLost(
                f"For {self._silence:.0f} s, no coordinator within reach has been able to write "
                "the run's records. That needs two of the three voters. If two have lost their "
                "disks, use `gridlink recover`."
            )

    def _watch(self, had_one: bool) -> None:
        """A job that has had no coordinator yet waits for its machines by other rules."""
        while True:
            next_look = time.monotonic() + _LOOK
            had_one |= (has_one := self._look())
            time.sleep(max(0, next_look - time.monotonic()))
            self._silence = self._silence + _LOOK if had_one and not has_one else 0.0

    def _look(self) -> bool:
        """Once this machine's broker has given no answer, any other will do."""
        with suppress(GridlinkError, OSError):
            return admin.losses(self._folder, _LOOK, None if self._silence else self._via()).quorum
        return False
