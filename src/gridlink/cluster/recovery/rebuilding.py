"""The coordinator's records as they last were, from the copies that the brokers have kept.

Nothing is decided here. A coordinator that reads the result finds some lives over and some disks
empty, as after any power cut, and goes on by its usual rules.
"""

from collections.abc import Collection, Iterable
from typing import Any

from msgspec.structs import replace

from gridlink.cluster.membership import BrokerRecord, natural_order
from gridlink.cluster.rank_registry import Ranks
from gridlink.config.spec import RunSpec
from gridlink.wire import messages as m
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.records import NEVER, ComponentRecord, DiskState, EndedLives, Holder, Placement


class Rebuilding:
    def __init__(self, spec: RunSpec) -> None:
        self._spec, self._all = spec, m.KeptRecords()
        self._lives: dict[tuple[str, int], tuple[int, str]] = {}
        """By component and rank, its last life and its shard."""
        self._ended: dict[str, list[EndedLives]] = {}
        """By component."""
        self._stops: set[int] = set()
        """The generations in which a shard was written by a `down`."""

    def add(self, kept: m.KeptRecords, disks: Iterable[DiskState]) -> None:
        """A broker has the run and its components as of one moment, but only some of the shards."""
        known = self._all
        if (kept.revision, kept.outlived) > (known.revision, known.outlived):
            known.revision, known.outlived = kept.revision, kept.outlived
            known.run, known.components = kept.run, kept.components
        for shard, new in kept.placements.items():
            known.placements[shard] = max(new, known.placements.get(shard, new), key=_age)
        heard = (disk.witnessed for disk in disks if disk.witnessed)
        self._stops |= {each.generation for each in heard if each.stopping}
        known.footprints |= kept.footprints
        for key, ended in kept.ended.items():
            self._ended.setdefault(key.split("/")[1], []).append(ended)
        for component, rank, life, shard in kept.ranks:
            last = self._lives.get((component, rank), (0, ""))
            self._lives[component, rank] = max(last, (life, shard))

    def absent(self, present: Collection[str]) -> list[str]:
        """The last holders that have not come. Any of them may know of a later move."""
        return sorted({holder.name for holder in self._holders()} - {*present}, key=natural_order)

    def lost(self, enlisted: Collection[m.RegisterBroker]) -> list[str]:
        """The shards that the run cannot do without, and that none of these brokers has."""
        known = self._all
        used = {shard for record in known.components.values() for shard in record.shards}
        used |= {shard for _, shard in self._lives.values()}
        saved = {s for r in known.components.values() if _has_checkpoint(r) for s in r.shards}
        saved |= {p.shard for p in known.placements.values() if p.synced or p.floor > (0, 0)}
        held = {shard for each in enlisted for shard in each.disks}
        alive = {each.card.holder for each in enlisted}
        held |= {p.shard for p in known.placements.values() if alive.intersection(p.whole)}
        return sorted(saved - held | used - known.placements.keys(), key=natural_order)

    def unwitnessed(self, survivors: Collection[str]) -> dict[str, int]:
        """The checkpoints of producers that may have gone on after these brokers had stopped.

        A shard moves only from one of its holders. So a producer cannot have, if all the holders
        of one of its shards are here. Otherwise their disks are the same whether it did or not.
        """
        if (known := self._all).outlived:
            return {}
        pinned = {
            p.shard
            for p in known.placements.values()
            if all(holder.name in survivors for holder in (*p.keepers, *p.holders))
        }
        held = {name for (name, _), (_, shard) in self._lives.items() if shard in pinned}
        records = {name: known.components[name] for name in self._spec.components.keys() - held}
        return {n: r.checkpoint for n, r in records.items() if self._spec.components[n].outputs}

    def records(self, cards: Collection[BrokerInfo]) -> dict[str, Any]:
        """By key. `cards` are of the brokers that have come."""
        known, run = self._all, self._all.run
        run = replace(run, stopping=run.stopping or run.generation in self._stops)
        records: dict[str, Any] = {"run": run, **known.footprints}
        records |= {f"placement/{shard}": each for shard, each in known.placements.items()}
        for name, record in known.components.items():
            records[f"ranks/{name}"] = self._ranks(name, record)
            if record.guest:
                record = replace(record, detached=True)
            records[f"component/{name}"] = record
        lives = {holder.life for holder in self._holders()}
        for card in cards:  # Only a holder's life that is on record shows that the job goes on.
            last = card if card.life in lives else replace(card, life=0, started=0.0)
            records[f"broker/{card.name}"] = BrokerRecord(last, run.generation)
        return records

    def _holders(self) -> list[Holder]:
        return [h for p in self._all.placements.values() for h in (*p.keepers, *p.holders)]

    def _ranks(self, name: str, record: ComponentRecord) -> Ranks:
        count = (record.guest or self._spec.components[name]).ranks
        found = [self._lives.get((name, rank), (0, "")) for rank in range(count)]
        said, ended = record.supervision, self._ended.get(name, [])
        replaced = _last(count, [each.replaced for each in ended])
        exited = _last(count, [e.exited for e in ended if said and e.exited_in == said.generation])
        asked = _last(count, [{rank: each.life for rank, each in record.detaching.items()}])
        lives = [max(n, replaced[r], exited[r], asked[r]) for r, (n, _) in enumerate(found)]
        shards, history = [shard for _, shard in found], self._all.run.history
        return Ranks(shards, lives, replaced=replaced, history=history, exited=exited)


def _last(count: int, copies: list[dict[int, int]]) -> list[int]:
    """For each rank, the last life that any of these names."""
    lives = dict(sorted(pair for each in copies for pair in each.items()))
    return [lives.get(rank, 0) for rank in range(count)]


def _has_checkpoint(record: ComponentRecord) -> bool:
    return record.checkpoint > record.inherited


def _age(p: Placement) -> tuple[object, ...]:
    stage = p.epoch, p.active, not p.partial, p.closed_at != NEVER
    return stage, p.lag_report, p.acked, len(p.written_off)
