"""The coordinator's records as they last were, from the copies that the brokers have kept.

If one voter has kept its disk, its records are merged with them, since it may have missed writes.

Nothing is decided here. A coordinator that reads the result finds some lives over and some disks
empty, as after any power cut, and goes on by its usual rules.
"""

from collections.abc import Collection, Iterable, Mapping
from typing import Any, TypeVar

from msgspec import msgpack
from msgspec.structs import replace

from gridlink.cluster.membership import BrokerRecord, natural_order
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.rank_registry import Ranks
from gridlink.config.spec import RunSpec
from gridlink.wire import messages as m
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.records import NEVER, ComponentRecord, DiskState, EndedLives, Holder, Placement

T = TypeVar("T")


class Rebuilding:
    def __init__(self, spec: RunSpec, doubted: Mapping[str, bytes]) -> None:
        """`doubted` are the records of the one voter that has kept any."""
        self._doubted, self._voters_view = doubted, ClusterMetadata(spec)
        self._voters_view.apply(doubted)
        self._taken: list[tuple[str, int, dict[int, int]]] = []
        self._spec, self._all = spec, m.KeptRecords()
        self._lives: dict[tuple[str, int], tuple[int, str]] = {}
        """By component and rank, its last life and its shard."""
        self._ended: dict[str, list[EndedLives]] = {}
        """By component."""
        self._stops: set[int] = set()
        """The generations in which a shard was written by a `down`."""
        self._witnessed = 0
        """The last generation that any shard has seen."""

    def add(
        self, kept: m.KeptRecords, disks: Iterable[DiskState], taken: m.TakenCheckpoints | None
    ) -> None:
        """A broker has the run and its components as of one moment, but only some of the shards."""
        known = self._all
        if kept.revision > known.revision:
            known.revision, known.run, known.components = kept.revision, kept.run, kept.components
        theirs = self._voters_view
        is_same_run = theirs.run.identity.run == known.run.identity.run
        if is_same_run and theirs.run.generation > known.run.generation:
            known.revision = (theirs.run.generation,)
            known.run, known.components = theirs.run, theirs.components
        self._taken += taken.taken if taken else []
        voters = theirs.placements if is_same_run else {}
        for shard, new in (*voters.items(), *kept.placements.items()):
            known.placements[shard] = max(new, known.placements.get(shard, new), key=_age)
        heard = [disk.witnessed for disk in disks if disk.witnessed]
        self._witnessed = max([self._witnessed, *(each.generation for each in heard)])
        self._stops |= {each.generation for each in heard if each.stopping}
        known.footprints |= kept.footprints
        for key, ended in kept.ended.items():
            self._ended.setdefault(key.split("/")[1], []).append(ended)
        for component, rank, life, shard in kept.ranks:
            last = self._lives.get((component, rank), (0, ""))
            self._lives[component, rank] = max(last, (life, shard))

    def finds_records(self, run: str) -> bool:
        """If no broker has a copy, the voter's are taken, unless a shard has seen a later job."""
        known, theirs = self._all, self._voters_view
        if known.revision:
            return True
        if theirs.run.identity.run != run or theirs.run.generation < self._witnessed:
            return False
        footprints = theirs.encoded("footprint/")
        known.run, known.components = theirs.run, theirs.components
        self.add(m.KeptRecords(footprints=footprints), (), None)
        return True

    def absent(self, present: Collection[str]) -> list[str]:
        """The last holders that have not come. Any of them may know of a later move."""
        return sorted({holder.name for holder in self._holders()} - {*present}, key=natural_order)

    def absent_others(self, present: Collection[str]) -> list[str]:
        """The rest of the job that the voter knew. A shard may have begun on them since."""
        absent = (
            name
            for name, record in self._voters("broker/", BrokerRecord).items()
            if record.generation >= self._all.run.generation and name not in present
            if not (record.draining or record.given_up)
        )
        return sorted(absent, key=natural_order)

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
        if self._has_voter:  # Its coordinator tells the ranks of the loss, and can rewind.
            held = saved
        return sorted(saved - held | used - known.placements.keys(), key=natural_order)

    def unwitnessed(self, survivors: Collection[str]) -> dict[str, int]:
        """The checkpoints of components that may have gone on without these brokers.

        A shard moves only from one of its holders. So it cannot have, if they are all here.
        Otherwise their disks are the same whether it did or not, since they may have been cut off.
        A voter's is no better, since the other two had a quorum without it.
        """
        known, unsure = self._all, {}
        pinned = {
            p.shard
            for p in known.placements.values()
            if p.complete and all(holder.name in survivors for holder in (*p.keepers, *p.holders))
        }
        for name, spec in sorted(self._spec.components.items(), key=lambda c: not c[1].outputs):
            shards = [self._lives.get((name, rank), (0, ""))[1] for rank in range(spec.ranks)]
            if any(shard not in pinned for shard in shards if shard or spec.outputs):
                unsure[name] = known.components[name].checkpoint
        return unsure

    def records(self, cards: Collection[BrokerInfo]) -> dict[str, Any]:
        """By key. `cards` are of the brokers that have come."""
        known, run = self._all, self._all.run
        voters = self._voters_view if self._has_voter else ClusterMetadata(self._spec)
        stopping = run.stopping or voters.run.stopping or run.generation in self._stops
        records: dict[str, Any] = {"run": replace(run, stopping=stopping), **known.footprints}
        records |= {f"placement/{shard}": each for shard, each in known.placements.items()}
        ranks, brokers = self._voters("ranks/", Ranks), self._voters("broker/", BrokerRecord)
        for name, record in known.components.items():
            record = max(record, voters.components.get(name, record), key=_progress)
            if record.guest:
                record = replace(record, detached=record.detached or name not in ranks)
            records[f"ranks/{name}"] = self._ranks(name, record, ranks.get(name))
            records[f"component/{name}"] = record
        lives = {holder.life for holder in self._holders()}
        for card in cards:  # Only a life that is on record shows that the job goes on.
            old = brokers.get(card.name)
            if old and old.card.life == card.life and card.identity.run:
                continue
            last = card if card.life in lives else replace(card, life=0, started=0.0)
            records[f"broker/{card.name}"] = BrokerRecord(last, run.generation)
        return records

    @property
    def _has_voter(self) -> bool:
        """One that has missed a whole job or a rewind knows no more than none."""
        theirs, known = self._voters_view.run, self._all.run
        return theirs.identity.run == known.identity.run and theirs.generation == known.generation

    def _voters(self, prefix: str, kind: type[T]) -> dict[str, T]:
        return {
            key.removeprefix(prefix): msgpack.decode(value, type=kind)
            for key, value in self._doubted.items()
            if key.startswith(prefix) and self._has_voter
        }

    def _holders(self) -> list[Holder]:
        return [h for p in self._all.placements.values() for h in (*p.keepers, *p.holders)]

    def _ranks(self, name: str, record: ComponentRecord, old: Ranks | None) -> Ranks:
        count, history = (record.guest or self._spec.components[name]).ranks, self._all.run.history
        old = old if old and len(old.lives) == count else Ranks([""] * count, [0] * count)
        found = [self._lives.get((name, rank), (0, "")) for rank in range(count)]
        said, ended = record.supervision, self._ended.get(name, [])
        replaced = _last(count, [dict(enumerate(old.replaced)), *(e.replaced for e in ended)])
        exited = _last(count, [e.exited for e in ended if said and e.exited_in == said.generation])
        asked = _last(count, [{rank: each.life for rank, each in record.detaching.items()}])
        lives = list(map(max, (life for life, _ in found), replaced, exited, asked, old.lives))
        shards = [shard or old.shards[rank] for rank, (_, shard) in enumerate(found)]
        counted = [(name, t, {r: old.lives[r] for r in who}) for t, who in old.taken.items()]
        taken: dict[int, set[int]] = {}
        for component, time, takers in self._taken + counted * (old.history == history):
            if component == name and time > record.checkpoint:
                present = (r for r in range(count) if takers.get(r) == lives[r])
                taken.setdefault(time, set()).update(present)
        ranks = replace(old, shards=shards, lives=lives, taken=taken)
        return replace(ranks, replaced=replaced, history=history, exited=exited)


def _last(count: int, copies: list[dict[int, int]]) -> list[int]:
    """For each rank, the last life that any of these names."""
    lives = dict(sorted(pair for each in copies for pair in each.items()))
    return [lives.get(rank, 0) for rank in range(count)]


def _progress(record: ComponentRecord) -> tuple[object, ...]:
    """Within one generation, none of these goes back."""
    return record.checkpoint, record.restarts, record.registration == "sealed", record.detached


def _has_checkpoint(record: ComponentRecord) -> bool:
    return record.checkpoint > record.inherited


def _age(p: Placement) -> tuple[object, ...]:
    stage = p.epoch, p.active, not p.partial, p.closed_at != NEVER
    return stage, p.acked, len(p.written_off)
