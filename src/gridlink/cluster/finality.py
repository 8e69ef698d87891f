"""Nothing final rests on puts that are only in memory.

A checkpoint is recorded, and a rank's `detach` or `close` goes on, only once two disks have the
puts that the rank has made and read. Otherwise a power cut could take a step that the rank has
built on, and its replay could differ with nobody left to notice. `protocol/final.m` is the model.

How far each shard was synced is recorded, so that disks which have gone back further are noticed.
The requests are not: a broker repeats them to a new coordinator.
"""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from gridlink.cluster.membership import TICK, Membership
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.rank_registry import RankRegistry
from gridlink.cluster.write_batcher import WriteBatcher
from gridlink.wire import messages as m
from gridlink.wire.env import Peer
from gridlink.wire.records import LogIndex, Placement, not_back
from gridlink.wire.report import Failure

Request = m.CommitCheckpoint | m.AwaitDisks
_NOTICE_TICKS = 10
_Synced = dict[str, tuple[int, LogIndex]]
"""By shard: a history of the run, and the last write that anything final in it rests on."""


class _Topic(NamedTuple):
    """What a component has read before this time, or else what it has put in its own shard."""

    component: str
    time: int = m.ANY
    own_shard: str = ""


@dataclass(eq=False)
class _Wait:
    peer: Peer
    request: Request | m.Detach
    generation: int
    then: Callable[[], object]
    since: int
    topics: set[_Topic]
    """Those that have yet to be synced for it."""
    unserved_ticks: int = 0


@dataclass
class _Round:
    """One request to each shard. It serves only the waits that came before it began."""

    number: int
    waits: list[_Wait]
    before: dict[str, dict[str, int]]
    """By shard that has yet to answer, as in `SyncPuts`."""
    asked: dict[str, tuple[Peer, int]] = field(default_factory=dict)
    """By shard, the connection and epoch of its request."""


class Finality:
    def __init__(
        self,
        view: ClusterMetadata,
        records: WriteBatcher,
        brokers: Membership,
        registry: RankRegistry,
    ) -> None:
        self._view, self._records, self._brokers, self._registry = view, records, brokers, registry
        self._synced: _Synced = records.load("synced/", _Synced).get("all", {})
        self._waits: dict[_Wait, None] = {}
        self._queued: dict[_Topic, list[_Wait]] = {}
        self._rounds: dict[_Topic, _Round] = {}
        self._topics: dict[int, _Topic] = {}
        """By the number of a round."""
        self._number = 0
        self._reached: dict[tuple[int, str, str], int] = {}
        """By fence, shard and output, as in `PutsSynced`."""
        self._closed: dict[tuple[str, int], int] = {}
        """By component and rank, the last life that has closed with all its puts on two disks."""

    def after(self, peer: Peer, request: Request, then: Callable[[], object]) -> None:
        """Call back once two disks have what the request rests on, or tell the peer why not."""
        component, topics = request.component, set[_Topic]()
        if self._view.spec.recovers_together:  # A power cut rewinds all that came after the cut.
            then()
            return
        if isinstance(request, m.CommitCheckpoint):  # Its own holders have synced its puts.
            topics.add(_Topic(component, request.time))
        else:
            shard = self._registry.ranks(component).shards[request.rank]
            topics |= {_Topic(component), _Topic(component, own_shard=shard)}
        self._begin(_Wait(peer, request, request.generation, then, self._brokers.ticks, topics))

    def after_detach(self, peer: Peer, detach: m.Detach, then: Callable[[], object]) -> None:
        """The same for `gridlink detach`. That has taken effect, since it may have to free a disk.

        A rank that detaches itself has waited before, and a power cut drops every guest.
        """
        view, spec = self._view, self._view.spec.components.get(detach.component)
        is_covered = spec is None or detach.life or view.spec.recovers_together
        producers = {read.producer for read in spec.inputs.values()} if spec else set()
        topics = {
            _Topic(name, own_shard=shard)
            for name in producers
            if not is_covered and view.components[name].registration != "open"
            for shard in view.components[name].shards
        }
        if topics:
            self._begin(_Wait(peer, detach, view.run.generation, then, self._brokers.ticks, topics))
        else:
            then()

    def _begin(self, wait: _Wait) -> None:
        self._waits[wait] = None
        for topic in sorted(wait.topics):
            self._queued.setdefault(topic, []).append(wait)
            self._advance(topic)

    def hear(self, answer: m.PutsSynced) -> None:
        topic, placement = self._topics.get(answer.number), self._view.serving(answer.shard)
        if not (topic and placement and placement.epoch == answer.epoch):
            return
        synced = self._view.run.history, answer.log_index
        if synced > self._synced.get(answer.shard, (0, (0, 0))):
            self._synced[answer.shard] = synced
            self._records.write("synced/all", self._synced)
        if not topic.own_shard:  # Otherwise some of the shard's ranks may have yet to join.
            for output, time in answer.reached.items():
                self._reached[self._view.run.fence, answer.shard, output] = time
        self._rounds[topic].before.pop(answer.shard, None)
        self._advance(topic)

    def why_rewind(self, new: Placement) -> str:
        """Why the run must go back to a cut, if the shard's next epoch lacks what was synced."""
        history, synced = self._synced.get(new.shard, (0, (0, 0)))
        if new.start != "rollback" or not new.source or history != self._view.run.history:
            return ""
        disk = self._brokers.by_name[new.source.name].disks.get(new.shard)
        if (disk.log_index if disk else (0, 0)) >= synced:
            return ""
        return (
            f"no disk that is left has the last synced steps of the ranks on {new.shard}, and a "
            "checkpoint, a detach or a close rests on those. Go back to a cut with "
            "`gridlink rewind`."
        )

    def tick(self) -> None:
        for topic in list(self._rounds):
            self._ask(self._rounds[topic])
        if self._brokers.ticks % _NOTICE_TICKS == 0:
            for wait, placement in self._awaited().items():
                self._review(wait, placement)

    def reasons(self) -> dict[tuple[str, int], str]:
        """By component and rank, what it waits for."""
        return {
            (wait.request.component, wait.request.rank): self._why(placement)
            for wait, placement in self._awaited().items()
            if not isinstance(wait.request, m.Detach)
        }

    def _advance(self, topic: _Topic) -> None:
        """End the topic's round if all its shards have answered, and begin the next."""
        while not (pending := self._rounds.get(topic)) or not pending.before:
            if pending:
                del self._rounds[topic], self._topics[pending.number]
                for wait in pending.waits:
                    wait.topics.discard(topic)
                    if not wait.topics:
                        self._end(wait, self._refusal(wait))
            if not (waits := self._queued.pop(topic, None)):
                return
            self._number += 1
            self._topics[self._number] = topic
            self._rounds[topic] = _Round(self._number, waits, self._unsynced(*topic))
            self._ask(self._rounds[topic])

    def _unsynced(self, component: str, time: int, own_shard: str) -> dict[str, dict[str, int]]:
        """By shard and output, the time before which puts must be on disk, and may not be."""
        view, needed = self._view, list[tuple[str, str, int]]()
        if own_shard:
            needed += [(own_shard, f"{component}.{o}", time) for o in view.specs[component].outputs]
        for coupling in () if own_shard else view.couplings.values():
            source = view.components[coupling.producer]
            if coupling.consumer == component and source.registration != "open":
                output, before = f"{coupling.producer}.{coupling.input.output}", time
                if time < m.ANY:
                    before = coupling.puts_before(time)
                needed += [(shard, output, before) for shard in self._open(coupling.producer)]
        found: dict[str, dict[str, int]] = {}
        for shard, output, before in needed:
            reached = self._reached.get((view.run.fence, shard, output), 0)
            if before > reached and not view.placements[shard].synced:
                times = found.setdefault(shard, {})
                times[output] = max(before, times.get(output, 0))
        return found

    def _open(self, component: str) -> list[str]:
        """Its shards, but for those whose ranks have all closed. Those need no further sync."""
        ranks = self._registry.ranks(component)
        places = enumerate(zip(ranks.shards, ranks.lives, strict=True))
        closed = Counter(s for k, (s, life) in places if self._closed.get((component, k)) == life)
        sizes = self._view.components[component].shards
        return [shard for shard, size in sizes.items() if closed[shard] < size]

    def _ask(self, pending: _Round) -> None:
        for shard, before in pending.before.items():
            placement = self._view.serving(shard)
            near = placement and placement.near and self._brokers.by_name.get(placement.near.name)
            if placement and near and pending.asked.get(shard) != (near.peer, placement.epoch):
                pending.asked[shard] = near.peer, placement.epoch
                near.peer.send(m.SyncPuts(shard, placement.epoch, pending.number, before))

    def _refusal(self, wait: _Wait) -> Failure | None:
        """Shards that have gone back to their disks would answer for puts that they have lost."""
        return self._view.run.refusal(wait.generation)

    def _end(self, wait: _Wait, failure: Failure | None) -> None:
        if wait in self._waits:
            del self._waits[wait]
            if failure and isinstance(wait.request, m.Detach):
                text = f"{wait.request.component} is detached, but {failure.text}"
                failure = replace(failure, text=text)
            if failure:
                wait.peer.send(m.Failed(wait.request.ticket, failure))
            else:
                if isinstance(request := wait.request, m.AwaitDisks) and request.closed_life:
                    self._closed[request.component, request.rank] = request.closed_life
                wait.then()

    def _awaited(self) -> dict[_Wait, Placement]:
        """The worst of the shards that each waits for. Thousands of waits may share a round."""
        placements = self._view.placements
        worst = {
            topic: max((placements[shard] for shard in pending.before), key=self._gravity)
            for topic, pending in self._rounds.items()
        }
        return {
            wait: max((worst[topic] for topic in wait.topics), key=self._gravity)
            for wait in self._waits
        }

    def _gravity(self, placement: Placement) -> tuple[bool, bool, str]:
        return bool(placement.lost), not self._has_holders(placement), placement.shard

    def _has_holders(self, placement: Placement) -> bool:
        return bool(placement.holders) and all(map(self._brokers.alive, placement.holders))

    def _review(self, wait: _Wait, placement: Placement) -> None:
        """Once a second. A rank gives up `lost` after the last notice."""
        spec, why, is_served = self._view.spec, self._why(placement), self._has_holders(placement)
        wait.unserved_ticks = 0 if is_served else wait.unserved_ticks + _NOTICE_TICKS
        failure = self._refusal(wait)
        if failure or wait.peer.closed:
            self._end(wait, failure or Failure("NotSaved", f"{why}."))
        elif placement.lost:
            text = f"steps that this rank has put or read are gone: {placement.lost}."
            self._end(wait, Failure("DataLost", text))
        elif wait.unserved_ticks * TICK > spec.lost:
            self._end(wait, Failure("NotSaved", f"{why}."))
        elif (self._brokers.ticks - wait.since) * TICK > spec.stalled:
            text = f"{why}. If that is only slow, raise timeouts.stalled."
            self._end(wait, Failure("NotSaved", text))
        else:
            wait.peer.send(m.Notice(wait.request.ticket, f"{why}.", aloud=False))

    def _why(self, placement: Placement) -> str:
        names = " and ".join(holder.name for holder in placement.holders)
        if placement.awaits:
            cause = not_back(placement.awaits)
        elif not self._has_holders(placement):
            cause = f"their brokers{f' ({names})' if names else ''} do not both answer"
        elif placement.partial:
            cause = f"broker {placement.partial} is still copying older steps"
        else:
            cause = f"the disks of brokers {names} have yet to take them"
        return f"it waits until the steps that it has put and read are on two disks, and {cause}"
