"""The saved steps that guests have yet to read when a job's work is done. A stop drops them."""

import logging

from gridlink.cluster.metadata import ClusterMetadata
from gridlink.config.coupling import Coupling
from gridlink.errors import RunStopped, Timeout
from gridlink.launch.supervision.survey import Survey
from gridlink.launch.supervision.waking_clock import WakingClock
from gridlink.wire.folder import RunFolder
from gridlink.wire.status import Status

log = logging.getLogger(__name__)

_REST = 0.2


class LastReads:
    def __init__(self, folder: RunFolder, lost: float, until_closed: bool = False) -> None:
        """`until_closed` also waits for a guest that has no read left, and may ask for the end."""
        self._lost, self._until_closed = lost, until_closed
        self._survey, self._clock = Survey(folder, lost), WakingClock()
        self._unsaved: dict[tuple[str, str], int] = {}
        """By component and output, as at the first look. A producer by hand may put for ever."""
        self._unread: set[tuple[str, int, int]] = set()
        self._moved_at = self._next_look = 0.0

    def are_due(self) -> bool:
        """Until the guests have made them, or have made none for `timeouts.lost`."""
        if (now := self._clock.now()) < self._next_look:
            return True
        try:
            unread = self._look()
        except (RunStopped, Timeout):
            return False
        if unread is None:
            self._moved_at, self._next_look = now, now + _REST
            return True
        guests = ", ".join(sorted({name.partition(".")[0] for name, _, _ in unread}))
        if unread != self._unread:
            if not self._unread:
                log.warning("Waiting for the last reads of %s.", guests)
            self._unread, self._moved_at = unread, now
        if not unread:
            return False
        if now > self._moved_at + self._lost:
            log.warning(
                "%s is dropped, with any reads that it has left: it made none for %g s.",
                guests,
                self._lost,
            )
            return False
        self._next_look = self._clock.now() + max(_REST, self._clock.now() - now)
        return True

    def _look(self) -> set[tuple[str, int, int]] | None:
        if (view := self._survey.records()) is None:
            return None
        if not any(view.is_guest(coupling.consumer) for coupling in view.couplings.values()):
            return set()
        status = self._survey.take()
        return None if status is None else self._first_unread(view, status)

    def _first_unread(self, view: ClusterMetadata, status: Status) -> set[tuple[str, int, int]]:
        """The input, rank and time of each guest's next read, if its puts may be saved.

        A producer's furthest rank counts, since one that nobody needs may put nothing.
        """
        if not self._unsaved:
            for rank in status.ranks:
                for output, t in rank.outputs.items():
                    key = rank.component, output
                    self._unsaved[key] = max(t, self._unsaved.get(key, t))
        # One that is lost may take its place again, until the coordinator has dropped it.
        live = [r for r in status.ranks if r.state in ("running", "waiting", "lost")]
        return {
            (f"{part.consumer}.{part.name}", rank.rank, t)
            for coupling in view.couplings.values()
            if view.is_guest(coupling.consumer)
            for part in coupling.each_part()
            for rank in live
            if rank.component == part.consumer
            for t in [max(rank.inputs.get(part.name, 0), part.first)]
            if self._is_saved(part, t) or (self._until_closed and rank.state != "lost")
        }

    def _is_saved(self, part: Coupling, t: int) -> bool:
        unsaved = self._unsaved.get((part.producer, part.input.output), 0)
        return part.exists(t) and part.keeps(part.window(t)[1]) and part.window(t)[1] < unsaved
