"""Keeps a rank whose cells need no producer, as over land, in step with the run.

Its gets return at once and without end, so it asks the coordinator about the producer instead.
"""

import time
from contextlib import suppress

from gridlink import RunHandle
from gridlink.apps.polling import IN_BACKGROUND
from gridlink.errors import EndOfStream, Timeout
from gridlink.spec import Coupling, MergedCoupling, StackedCoupling
from gridlink.status import RankStatus

_LONGEST_PAUSE = 2.0


def has_ended(rank: RankStatus) -> bool:
    """Whether its readers get `EndOfStream`. One that closed as it crashed may be restarted."""
    return rank.state == "closed" and rank.ended


class Pacer:
    def __init__(self, handle: RunHandle) -> None:
        self._handle = handle
        self._unput: dict[str, int] = {}
        """For each input, the first step that no producer rank was known to have put."""

    def await_put(self, coupling: Coupling, t: int) -> None:
        """Return once some producer rank has put all that the read at `t` holds."""
        if isinstance(coupling, MergedCoupling | StackedCoupling):
            for part in coupling.parts_in(t):
                self.await_put(part, t)
            return
        last, pause = coupling.window(t)[1], 0.02
        while self._unput.get(coupling.name, 0) <= last:
            self._handle.raise_if_stopped()
            with suppress(Timeout):
                rest = self._look(coupling, last)
                if self._unput[coupling.name] <= last:
                    time.sleep(max(pause, rest))
                    pause = min(2 * pause, _LONGEST_PAUSE)

    def _look(self, coupling: Coupling, last: int) -> float:
        """Gives the seconds that the coordinator should now be left alone."""
        progress, output = self._handle.progress(), coupling.input.output
        self._unput[coupling.name] = progress.unput.get(f"{coupling.producer}.{output}", 0)
        if coupling.producer in progress.running or self._unput[coupling.name] > last:
            return 0
        status = self._handle.status()
        ranks = [rank for rank in status.ranks if rank.component == coupling.producer]
        self._unput[coupling.name] = max((rank.outputs.get(output, 0) for rank in ranks), default=0)
        producer = next(each for each in status.components if each.name == coupling.producer)
        closed = sum(map(has_ended, ranks))
        if closed == producer.ranks and self._unput[coupling.name] <= last:
            raise EndOfStream(f"{producer.name} has ended before t={last}.", producer.name)
        return len(status.ranks) / IN_BACKGROUND
