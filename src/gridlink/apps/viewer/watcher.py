"""Asks the run for its status on a thread of its own, so that the page never waits for brokers."""

import threading
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress

from msgspec import Struct
from msgspec.structs import replace

from gridlink import RunHandle
from gridlink.apps.monitor.overview import Finding, Overview, delaying_causes, is_placed, overview
from gridlink.apps.polling import ON_SCREEN, interval
from gridlink.apps.viewer.endings import after_closes, after_stop
from gridlink.apps.viewer.events import changes
from gridlink.apps.viewer.hooks import StoredRewinds
from gridlink.dates import time_label
from gridlink.errors import GridlinkError, Timeout
from gridlink.spec import RunSpec
from gridlink.status import RankStatus, Status

_UNWATCHED = 30
"""How much less often the run is asked while no page is open, for the log's sake."""
_MOST_EVENTS = 30
_SILENT = Finding("fault", "The run is held: its brokers do not answer.")
_FEW_BROKERS = Finding("fault", "The run is held: fewer than two brokers are up.")


class Event(Struct, frozen=True):
    at: float
    """Unix time."""
    finding: Finding


class Sighting(Struct, frozen=True, kw_only=True):
    """The last that was seen of the run."""

    overview: Overview | None = None
    generation: int = 0
    rewinds: tuple[int, ...] = ()
    at: float = 0.0
    """The Unix time of the overview."""
    old: bool = True
    """Whether the run has since stopped, or fallen silent."""
    standstill: Finding | None = None
    """Why the run as a whole does not go on, if it does not."""
    over: bool = False
    held: list[str] = []
    """The components that cannot go on."""
    events: list[Event] = []
    """The latest first."""


class Watcher:
    def __init__(self, handle: RunHandle) -> None:
        self._handle = handle
        self._run = handle.spec()
        self._stored_rewinds = StoredRewinds(handle)
        self._rest = interval(self._run, ON_SCREEN)
        self._wanted = threading.Event()
        self._status: Status | None = None
        self._sighting = Sighting()
        self._away: set[tuple[str, int]] = set()

    def latest(self) -> Sighting:
        """However many ask for this, the run is asked as by one."""
        self._wanted.set()
        sighting = self._sighting
        return (
            replace(sighting, old=True) if time.time() > sighting.at + 5 * self._rest else sighting
        )

    @contextmanager
    def watching(self) -> Iterator[None]:
        done = threading.Event()

        def watch() -> None:
            while not done.is_set():
                self._wanted.clear()
                self._sighting = self._look()
                done.wait(self._rest)
                self._wanted.wait(_UNWATCHED * self._rest)

        threading.Thread(target=watch, name="status", daemon=True).start()
        try:
            yield
        finally:
            done.set()
            self._wanted.set()

    def _look(self) -> Sighting:
        handle, last = self._handle, self._sighting
        seen, earlier = replace(last, old=True), self._status
        try:
            if handle.removed:
                gone = Finding("fault", f"The run is over: {handle.displacement()}.")
                seen = replace(seen, standstill=gone, over=True, held=[])
            elif handle.stopped:
                seen = self._stopped(seen)
            else:
                self._status = self._believed(handle.status(3 * self._rest))
                seen = _sighting(handle.spec(), self._status)
        except Timeout:
            if handle.stopped:
                seen = self._stopped(seen)
            elif not last.over:
                held = [each.name for each in earlier.components] if earlier else []
                seen = replace(seen, standstill=_SILENT, held=held)
        except (GridlinkError, OSError) as error:
            seen = replace(seen, standstill=Finding("fault", str(error)))
        news = changes(earlier, self._status) if earlier and self._status else []
        if seen.standstill != last.standstill:
            news.append(seen.standstill or Finding("well", "The run goes on."))
        return replace(seen, events=_logged(news, last.events))

    def _believed(self, status: Status) -> Status:
        """A living rank is absent while both its brokers are, and lost while it attaches anew."""
        earlier, was_away = self._status, self._away
        self._away = {(r.component, r.rank) for r in status.ranks if r.state == "lost"}
        before = earlier.ranks if earlier and earlier.generation == status.generation else []
        known = {(rank.component, rank.rank): rank for rank in before}

        def believed(rank: RankStatus) -> RankStatus:
            key = rank.component, rank.rank
            is_doubtful = rank.state == "absent" or (rank.state == "lost" and key not in was_away)
            return replace(known.get(key, rank), holders=rank.holders) if is_doubtful else rank

        return replace(status, ranks=list(map(believed, status.ranks)))

    def _stopped(self, seen: Sighting) -> Sighting:
        if not (seen.over and self._sighting.old):
            with suppress(GridlinkError):
                self._run, self._status = self._handle.spec(), self._handle.last_status()
                seen = _sighting(self._run, self._status)
        ending = after_stop(self._handle, self._run, self._status)
        if self._status and (later := self._rewinds_since(self._status, seen)):
            cut = time_label(self._handle.spec(), min(later))
            ending = Finding("slow", f"The run is back at {cut}, and has yet to go on from there.")
            seen = replace(seen, rewinds=self._status.rewinds + later)
            if view := seen.overview:
                cards = [replace(each, time=each.time and cut) for each in view.components]
                seen = replace(seen, overview=replace(view, components=cards))
        return replace(seen, standstill=ending, over=True, old=True, held=[])

    def _rewinds_since(self, last: Status, seen: Sighting) -> tuple[int, ...]:
        rewinds = seen.rewinds
        with suppress(GridlinkError, OSError):  # The records are being changed.
            rewinds = self._stored_rewinds.read()
        return rewinds[len(last.rewinds) :]


def _sighting(run: RunSpec, status: Status) -> Sighting:
    causes = [cause for cause in delaying_causes(run, status) if cause.kind != "computing"]
    held = {name for cause in causes for name in cause.waiters}
    held |= {r.component for r in status.ranks if is_placed(r) and not r.holders}
    standstill = ending = after_closes(run, status)
    if not ending and sum(broker.state != "down" for broker in status.brokers) < 2:
        standstill, held = _FEW_BROKERS, {each.name for each in status.components}
    view = overview(run, status)
    suspended = Counter(r.component for r in status.ranks if r.suspended and r.state == "running")
    for card in (each for each in view.components if suspended[each.name]):
        states = Counter(card.states) + Counter(suspended=suspended[card.name])
        card.states, card.sypd = states - Counter(running=suspended[card.name]), None
    return Sighting(
        overview=view,
        generation=status.generation,
        rewinds=status.rewinds,
        at=time.time(),
        old=False,
        standstill=standstill,
        over=ending is not None,
        held=sorted(held),
    )


def _logged(news: Iterable[Finding], events: list[Event]) -> list[Event]:
    return [*reversed([Event(time.time(), each) for each in news]), *events][:_MOST_EVENTS]
