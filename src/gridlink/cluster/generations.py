"""When the whole run has started anew.

A coordinator that meets only new brokers cannot tell a power cut from the restart of some while
the others are cut off or frozen. So it goes by what is known of the old lives, never by a timeout.
"""

import logging
from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from gridlink.cluster import membership
from gridlink.cluster.membership import TICK, Membership
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.rank_registry import RankRegistry
from gridlink.wire import messages as m
from gridlink.wire.env import Env
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.records import RunRecord

log = logging.getLogger(__name__)

_COLD_TICKS = 20
"""How long a coordinator that knows only new lives waits for an old one to speak up."""


def awaited(view: ClusterMetadata, brokers: Membership) -> list[str]:
    """The absent brokers without which the run cannot go on."""
    names = {name for placement in view.placements.values() for name in placement.awaits}
    if view.run.waking and brokers.overdue(view.spec.lost):
        holders = (holder for p in view.placements.values() for holder in p.complete)
        names |= {holder.name for holder in holders if not brokers.gone(holder)}
    return sorted(filter(brokers.missing, names), key=membership.natural_order)


class Generations:
    def __init__(
        self,
        env: Env,
        view: ClusterMetadata,
        brokers: Membership,
        registry: RankRegistry,
        publish: Callable[[str, Any], None],
        life: int,
    ) -> None:
        self._env, self._view, self._brokers = env, view, brokers
        self._registry, self._publish, self._life = registry, publish, life
        self._next_inquiry = 0.0

    def gathering(self) -> bool:
        """After a cold start, shards wait while brokers keep returning, so as to move once."""
        generation, brokers = self._view.run.generation, self._brokers
        behind = any(
            p.complete_in < generation and p.complete for p in self._view.placements.values()
        )
        large = len(brokers.known) > membership.FEW and brokers.ticks * TICK < self._view.spec.lost
        coming = large and brokers.expecting(len(brokers.known), _COLD_TICKS)
        return behind and (coming or brokers.ticks < _COLD_TICKS) and not self._all_back()

    def wake(self, waited: bool) -> None:
        """Begin a generation if the last one is known to be over."""
        view, brokers = self._view, self._brokers
        used = [p for p in view.placements.values() if p.complete]
        pairs = [p.complete for p in used if p.complete_in == view.run.generation]
        emptied = not used or any(all(map(brokers.gone, pair)) for pair in pairs)
        if self._all_back() or (emptied and brokers.ticks >= _COLD_TICKS):
            come = [r for r in brokers.known.values() if r.generation > view.run.generation]
            self.begin()
            if come and all(record.has_new_command for record in come):
                # The last job is over, and so are its closes and its end.
                self._registry.hear_supervisor(m.Relaunch(0, {}, job=[*view.spec.components]))
        elif waited and not pairs:  # No shard has served in this generation, so it can go on.
            self.stay()

    def stay(self) -> None:
        self._publish("run", self._started(replace(self._view.run, waking=False)))
        self._brokers.stay_in(self._view.run.generation)

    def begin(self) -> None:
        """Ranks may go on through a cold start only if all their puts were synced."""
        run = self._view.run
        new = replace(run, generation=run.generation + 1, waking=False, stopping=False)
        if run.stopping or any(p.complete and not p.synced for p in self._view.placements.values()):
            new = replace(new, fence=new.generation, fenced_by="down" if run.stopping else "crash")
            for name, record in list(self._view.components.items()):
                if record.guest and not record.detached:
                    self._registry.detach(m.Detach(0, name))  # Nothing will start it again.
        self._publish("run", self._started(new))

    def _started(self, new: RunRecord) -> RunRecord:
        return new.started(self.start_id(), self._view.last_cut(), is_clean=self._view.run.stopping)

    def begin_first(self) -> None:
        """List the start of records that no broker has used: a new run's, or an edit's."""
        cut = self._view.last_cut()
        self._publish("run", self._view.run.started(self.start_id(), cut, is_clean=True))

    def start_id(self) -> str:
        """For the next start or rewind. It is unique, since the coordinator's life is random."""
        return f"{self._life:x}-{len(self._view.run.start_list)}"

    def is_replayable(self) -> bool:
        """Whether shards are lost, but their disks and the components can make all good again."""
        view = self._view
        placements = (p for p in view.placements.values() if p.generation == view.run.generation)
        lost = [placement for placement in placements if placement.lost]
        return (
            bool(lost)
            and not (view.spec.recovers_together or view.run.stopping)
            and all(each.traced and each.complete_in == each.generation for each in lost)
            and all(spec.command and spec.can_restart for spec in view.spec.components.values())
        )

    def roll_back(self, generation: int) -> None:
        """To the ranks and the lost shards it is a power cut. The other shards forget nothing."""
        if generation == self._view.run.generation and self.is_replayable():
            log.warning("every component goes back to its checkpoint")
            self.begin()
            self._brokers.carry_on(generation)
            for name in self._view.spec.components:
                seen = self._view.components[name].restarts
                self._registry.restart(m.Restart(0, name, seen, "", "", whole=True))

    def inquire(self) -> None:
        """Now and then, look for proof that the awaited brokers are dead."""
        brokers = self._brokers
        if brokers.ticks < self._next_inquiry:
            return
        cards = [brokers.known[name].card for name in awaited(self._view, brokers)]
        if cards := [card for card in cards if not brokers.gone(card.holder)]:
            self._next_inquiry = brokers.ticks + max(1, self._view.spec.lost / 2) / TICK

            def found(dead: list[BrokerInfo]) -> None:
                for card in dead:
                    log.info("broker %s is known to have ended", card.name)
                    brokers.bury(card.life)

            def failed(error: Exception) -> None:
                log.warning("cannot tell whether the absent brokers have ended: %s", error)

            self._env.work("disk", lambda: self._env.ended(cards), found, failed)

    def _all_back(self) -> bool:
        """A broker that is being drained counts for as long as it holds a shard."""
        brokers = self._brokers
        holding = {h.name for p in self._view.placements.values() for h in p.keepers}
        return not any(
            brokers.missing(name) and (name in holding or not record.draining)
            for name, record in brokers.known.items()
        )
