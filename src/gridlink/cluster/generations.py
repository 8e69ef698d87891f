"""When the whole run has started anew, and what its brokers left on disk when it stopped."""

from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from gridlink.cluster import membership
from gridlink.cluster.membership import TICK, Membership
from gridlink.cluster.roster import Roster
from gridlink.cluster.view import View
from gridlink.wire import messages as m
from gridlink.wire.records import NEVER, Placement

_COLD_TICKS = 20
"""How long a coordinator that knows only new lives waits for an old one to speak up."""
_LAST_CHANCE_TICKS = 20
"""How long a stop waits for a broker that is silent or whose disk fails, to leave two copies."""


class Generations:
    def __init__(
        self, view: View, brokers: Membership, roster: Roster, publish: Callable[[str, Any], None]
    ) -> None:
        self._view, self._brokers, self._roster, self._publish = view, brokers, roster, publish
        self._last_chance = 0

    def gathering(self) -> bool:
        """After a cold start, shards wait while brokers keep returning, so as to move once."""
        generation, brokers = self._view.run.generation, self._brokers
        behind = any(
            p.complete_in < generation and p.complete for p in self._view.placements.values()
        )
        large = len(brokers.known) > membership.FEW and brokers.ticks * TICK < self._view.spec.lost
        coming = large and brokers.expecting(len(brokers.known), _COLD_TICKS)
        return behind and (coming or brokers.ticks < _COLD_TICKS) and not self._all_back()

    def is_cold(self, waited: bool) -> bool:
        brokers = self._brokers
        if self._all_back():
            return True
        used = [p for p in self._view.placements.values() if p.complete]
        pairs = [p.complete for p in used if p.complete_in == self._view.run.generation]
        emptied = not used or any(all(map(brokers.gone, pair)) for pair in pairs)
        return brokers.ticks >= _COLD_TICKS and (emptied or waited)

    def begin(self) -> None:
        """Ranks may go on through a cold start only if all their puts were synced."""
        run = self._view.run
        new = replace(run, generation=run.generation + 1, waking=False, stopping=False)
        if run.stopping or any(p.complete and not p.synced for p in self._view.placements.values()):
            new = replace(new, fence=new.generation, fenced_by="down" if run.stopping else "crash")
            for name, record in list(self._view.components.items()):
                if record.guest and not record.detached:
                    self._roster.detach(m.Detach(0, name))  # Nothing will start it again.
        self._publish("run", new)

    def end(self) -> list[str] | None:
        """The shards that are on no disk, or None while brokers are still writing."""
        brokers, placements = self._brokers, list(self._view.placements.values())
        awaited = any(brokers.awaited(h) for p in placements for h in p.complete)
        self._last_chance = self._last_chance or brokers.ticks + _LAST_CHANCE_TICKS
        sound = (broker for broker in brokers.live() if not broker.health.disk_error)
        due = brokers.by_name.values() if brokers.ticks < self._last_chance else sound
        if awaited or not all(broker.stored for broker in due):
            return None
        return [placement.shard for placement in placements if not self._close(placement)]

    def _close(self, placement: Placement) -> bool:
        """Record how far a stopped shard got. False if that is on no disk."""
        brokers = [
            self._brokers.by_name[h.name] for h in placement.complete if self._brokers.alive(h)
        ]
        stamps = [b.disks[placement.shard].stamp for b in brokers if b.stored]
        if stamps:
            epoch, number = min(stamps)
            if placement.complete_in == placement.generation:
                # Later epochs took no writes, so a holder that missed them may lack nothing.
                epoch = min(epoch, placement.complete_epoch)
            closed = replace(placement, floor=(epoch, number), closed_at=(epoch, number))
            self._publish(f"placement/{placement.shard}", closed)
        safe = placement.synced or placement.closed_at != NEVER or not placement.complete
        return bool(stamps or safe or placement.lost)

    def _all_back(self) -> bool:
        brokers = self._brokers
        return all(record.draining or brokers.named(n) for n, record in brokers.known.items())
