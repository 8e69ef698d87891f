"""What supervisors are told of the machines that are missing, and which of them a spare gets.

A silence is only reported. A spare gets a name, which ends that broker's life, once the broker has
no shard's last copy. A Slurm job's spares follow `policy/machines.py` instead.
"""

from gridlink.cluster.diagnosis.status import is_unfinished, reached
from gridlink.cluster.membership import TICK, BrokerRecord, Membership
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.placement import can_replace
from gridlink.cluster.rank_registry import RankRegistry
from gridlink.config.shares import ranks_of_share
from gridlink.wire import messages as m
from gridlink.wire.folder import BrokerInfo

_VACANT = 0.1
"""The share of `timeouts.lost` for which a spare waits, if the broker's machine may still be up."""


class Vacancies:
    def __init__(
        self, view: ClusterMetadata, brokers: Membership, registry: RankRegistry, apart: bool
    ) -> None:
        self._view, self._brokers, self._registry, self._apart = view, brokers, registry, apart
        self._promised: dict[str, tuple[int, int]] = {}
        """The shares whose machines never came, each with its spare and the tick of the offer."""

    def absences(self) -> list[m.Absence]:
        """Only of brokers that have served since the last cold start."""
        view, brokers = self._view, self._brokers
        records = [r for r in self._of_this_job() if not brokers.named(r.card.name)]
        if view.run.waking or not records:
            return []
        placements = [each for each in view.placements.values() if not each.lost]
        stuck = (p for p in placements if not (p.holders and all(map(brokers.alive, p.holders))))
        needed = {holder.name for p in stuck for holder in (*p.keepers, *p.holders)}
        awaited = {name for p in placements for name in p.awaits}
        return [
            m.Absence(
                card=record.card,
                seconds=brokers.silence(record.card.life),
                drained=record.draining and not record.given_up,
                needed=record.card.name in needed,
                awaited=record.card.name in awaited,
            )
            for record in records
        ]

    def complete(self, losses: m.Losses) -> m.Losses:
        view, brokers = self._view, self._brokers
        live = [brokers.known[broker.holder.name] for broker in brokers.live()]
        losses.working = view.run.waking or any(is_unfinished(view, each) for each in live)
        losses.unstarted = self._unstarted()
        losses.reached = reached(view, brokers)
        return losses

    def note_silences(self) -> None:
        """No wait lasts beyond `lost`, so the note then stops changing."""
        absent = (each for each in self.absences() if each.card.share and not each.drained)
        lost = self._view.spec.lost
        self._brokers.note_silences({each.card.life: min(each.seconds, lost) for each in absent})

    def offer(self, offer: m.OfferSpare) -> m.SpareAssignment | None:
        view, brokers = self._view, self._brokers

        def replaceable(name: str) -> bool:
            return self._can_restart(brokers.known[name].card) and can_replace(view, brokers, name)

        patience = view.spec.lost * _VACANT
        if card := brokers.vacancy(offer.spare, view.run.generation, patience, replaceable):
            return m.SpareAssignment(offer.ticket, card.name, card.share)
        for share in self._unclaimed(offer):
            earlier = (r.card for r in brokers.known.values() if not r.draining)
            name = next((card.name for card in earlier if card.share == share), "")
            if not name or can_replace(view, brokers, name):
                self._promised[share] = offer.spare, brokers.ticks
                return m.SpareAssignment(offer.ticket, name, share, unstarted=True)
        return None

    def _can_restart(self, card: BrokerInfo) -> bool:
        """A shard keeps the name of its ranks' first machine, so it does not say who runs there."""
        if not (self._apart and card.machines):
            return self._registry.replaceable(card.name)
        run, index = self._view.spec, int(card.share.partition("/")[0])
        ranks = ranks_of_share(run, index, card.machines)
        return all(run.components[name].can_restart for name, _ in ranks)

    def why_taken(self, card: BrokerInfo) -> str:
        """A machine may come after a spare has been given its share under another name."""
        if self._apart and card.share and card.name not in self._brokers.known:
            for other in (record.card for record in self._of_this_job() if not record.draining):
                if other.share == card.share and self._brokers.named(other.name):
                    return f"{other.machine} runs --share {card.share} already, as {other.name}."
        return ""

    def _unclaimed(self, offer: m.OfferSpare) -> list[str]:
        """The shares whose machines have not come to this job, though the others have long since.

        Seeds that have lost their disks look like a new run's. So before a run's first step, some
        other machine must have shown that it was in no earlier one.
        """
        view, brokers = self._view, self._brokers
        patience = round(view.spec.lost / TICK)
        if not self._apart or brokers.expecting(0, patience):
            return []
        cards = [record.card for record in self._of_this_job()]
        if not (view.placements or offer.unused or not all(card.seed for card in cards)):
            return []
        taken = {
            share
            for share, (spare, since) in self._promised.items()
            if spare != offer.spare and brokers.ticks - since < patience
        }
        return [share for share in self._unstarted() if share not in taken]

    def _unstarted(self) -> list[str]:
        cards = [record.card for record in self._of_this_job()]
        count, taken = max((card.machines for card in cards), default=0), {c.share for c in cards}
        return [share for index in range(count) if (share := f"{index}/{count}") not in taken]

    def _of_this_job(self) -> list[BrokerRecord]:
        generation = self._view.run.generation
        return [each for each in self._brokers.known.values() if each.generation >= generation]
