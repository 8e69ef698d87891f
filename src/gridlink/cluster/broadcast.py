"""Passes committed records on to the brokers that use them.

All brokers get the records of the run and of its components. A broker gets a shard's placement if
it holds that shard, is the near holder of a neighbour, or has asked. It gets its neighbours'
footprints in the same message that shows their coupling sealed. One that would follow much of the
run anyway gets everything, packed once for all such. What has an entry for each rank goes only to
the holders of that rank's shard.

News that no model waits for is collected for a while. A broker only ever gets a key's latest
version, and with it all that has been committed of the run and its components.
"""

from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from gridlink.cluster import membership
from gridlink.cluster.membership import Broker, Membership
from gridlink.cluster.metadata import PUBLIC, ClusterMetadata, pack, public
from gridlink.cluster.walks import Walk
from gridlink.cluster.write_batcher import WriteBatcher
from gridlink.plan.neighbours import Neighbours
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.env import Env, Timer
from gridlink.wire.records import CHECKPOINT, ENDED, ComponentRecord, Placement

REST_A_BROKER = 0.001
"""Seconds for which news that no model waits for is collected, in a large run."""
_PROMPT_ROUNDS = 3
"""Moves are announced with no rest, until that has cost so many messages for each broker."""
MUCH = 0.25
"""A broker that follows more than this share of the shards gets all records."""
_ITEMS_A_MESSAGE, _ITEMS_A_NEIGHBOURHOOD = 5, 30
"""Of a walk."""


@dataclass(eq=False)
class _Subscriber:
    """What the brokers of one name follow, and what the present one has yet to be sent."""

    broker: Broker | None = None
    shards: dict[str, None] = field(default_factory=dict)
    held: dict[str, None] = field(default_factory=dict)
    """The shards of which it is or was a holder."""
    near: dict[str, None] = field(default_factory=dict)
    asked: dict[tuple[str, str], None] = field(default_factory=dict)
    """Each is a coupling and a shard, whose neighbours' footprints it wants."""
    served: set[tuple[str, str]] = field(default_factory=set)
    due: dict[str, None] = field(default_factory=dict)
    everything: bool = False


class Broadcaster:
    def __init__(
        self, env: Env, view: ClusterMetadata, brokers: Membership, records: WriteBatcher
    ) -> None:
        self._env, self._brokers, self._records = env, brokers, records
        self._view = ClusterMetadata(view.spec)
        """As last committed."""
        self._view.apply(records.committed)
        self._subscribers: dict[str, _Subscriber] = {}
        self._followers: dict[str, list[_Subscriber]] = {}
        """By shard."""
        self._sealed: dict[str, Neighbours | None] = {}
        """By coupling. Each is worked out when it is first needed."""
        self._for_all: dict[str, bytes] = {}
        self._pending: dict[str, bytes] = {}
        """For those that get everything."""
        self._everything: Body | None = None
        self._common: Body | None = None
        self._rested_at, self._revision = env.now(), 0
        self._timer = Timer(env, self._tell_all_now)
        for placement in self._view.placements.values():
            self._note_holders(placement)
        self._note_sealed()

    def end(self) -> None:
        self._timer.cancel()

    def welcome(self, broker: Broker) -> None:
        if self._brokers.by_name.get(broker.holder.name) is not broker:
            return
        subscriber = self._subscriber(broker.holder.name)
        subscriber.broker, subscriber.everything = broker, False
        subscriber.served.clear()
        keys = [f"placement/{shard}" for shard in subscriber.shards]
        keys += [key for shard in subscriber.held for key in self._holders_keys(shard)]
        subscriber.due = dict.fromkeys(keys)
        if self._common is None:
            committed = self._records.committed
            keys = ["run", *(f"component/{name}" for name in self._view.components)]
            self._common = pack({key: committed[key] for key in keys if key in committed})
        self._tell(subscriber, self._common)

    def follow(self, broker: Broker, wish: m.Follow) -> None:
        subscriber = self._subscriber(broker.holder.name)
        subscriber.asked |= dict.fromkeys(wish.neighbourhoods)
        if not subscriber.everything:
            self._follow(subscriber, wish.shards)
            if subscriber.due or subscriber.asked.keys() - subscriber.served:
                self._tell(subscriber)

    def publish(self, batch: dict[str, bytes]) -> Walk[None]:
        """No other batch may come until it ends. A broker may be told twice meanwhile."""
        if not (batch := public(batch, (*PUBLIC, ENDED))):
            return
        view, rest = self._view, self._rest()
        before, history = dict(view.components), view.run.history
        view.apply(batch)
        self._revision += 1
        self._everything = self._common = None
        may_move = self._rested_at - self._env.now() < _PROMPT_ROUNDS * rest
        urgent = not rest
        concerned: dict[_Subscriber, None] = {}
        for key, value in batch.items():
            kind, _, name = key.partition("/")
            if kind == "placement":
                placement = view.placements[name]
                urgent |= may_move and placement.active and placement.start == "memory"
                holders = self._note_holders(placement)
                if key in self._pending or not (rest and _is_starting(placement)):
                    self._pending[key] = value
                    for follower in self._followers[name]:
                        follower.due[key] = None
            elif kind == "footprint":
                self._pending[key] = value
                home = view.placements.get(name.partition("/")[2])
                holders = self._note_holders(home) if home else []
            elif kind == "ended":
                shard = name.partition("/")[2]
                holders = [each for each in self._followers.get(shard, ()) if shard in each.held]
            elif kind == "component" and _is_only_a_checkpoint(before.get(name), view, name):
                brief = replace(view.components[name], shards={})
                self._for_all[f"{CHECKPOINT}{name}"] = msgspec.msgpack.encode(brief)
                continue
            else:
                self._for_all.pop(f"{CHECKPOINT}{name}", None)
                self._for_all[key], urgent = value, True
                continue
            for holder in holders:
                holder.due[key] = concerned[holder] = None
        if view.run.history != history:  # The couplings may be others now.
            self._sealed = {}
            for subscriber in self._subscribers.values():
                subscriber.served.clear()
        if self._note_sealed():
            return (yield from self._tell_all(even_without_news=True))
        if urgent:
            return (yield from self._tell_all())
        for subscriber in concerned:
            self._tell(subscriber)
        self._timer.set(rest)

    def _subscriber(self, name: str) -> _Subscriber:
        if name not in self._subscribers:
            self._subscribers[name] = _Subscriber()
        return self._subscribers[name]

    def _note_holders(self, placement: Placement) -> list[_Subscriber]:
        """Gives those that are to hear of the shard at once."""
        shard = placement.shard
        holders = (*placement.holders, *placement.keepers, *placement.spares)
        names = dict.fromkeys([shard, *(holder.name for holder in holders)])
        subscribers = [self._subscriber(name) for name in names]
        for subscriber in subscribers:
            if shard not in subscriber.held:
                subscriber.held[shard] = None
                subscriber.due |= dict.fromkeys(self._holders_keys(shard))
                self._follow(subscriber, [shard])
        if placement.near:
            self._subscriber(placement.near.name).near[shard] = None
        return subscribers

    def _holders_keys(self, shard: str) -> list[str]:
        footprints = self._view.footprints
        keys = [f"footprint/{name}/{shard}" for name in footprints if shard in footprints[name]]
        ended = (f"{ENDED}{name}/{shard}" for name in self._view.spec.components)
        return keys + [key for key in ended if key in self._view.ended]

    def _follow(self, subscriber: _Subscriber, shards: Iterable[str]) -> None:
        for shard in shards:
            if shard not in subscriber.shards:
                subscriber.shards[shard] = subscriber.due[f"placement/{shard}"] = None
                self._followers.setdefault(shard, []).append(subscriber)

    def _note_sealed(self) -> bool:
        """True if the footprints of another coupling are whole."""
        view, before = self._view, self._sealed

        def is_whole(name: str) -> bool:
            return view.components[name].shards.keys() <= view.footprints.get(name, {}).keys()

        self._sealed = {
            key: before.get(key)
            for key, each in view.couplings.items()
            if key in before
            or (view.sealed(each) and is_whole(each.producer) and is_whole(each.consumer))
        }
        return bool(self._sealed.keys() - before.keys())

    def _rest(self) -> float:
        count = len(self._brokers.by_name)
        return count * REST_A_BROKER if count > membership.FEW else 0.0

    def _tell_all_now(self) -> None:
        deque(self._tell_all(), 0)

    def _tell_all(self, even_without_news: bool = False) -> Walk[None]:
        for_all, pending = self._for_all, self._for_all | self._pending
        bodies = pack(for_all) if for_all else None, pack(pending) if pending else None
        told = 0
        for subscriber in map(self._subscriber, list(self._brokers.by_name)):
            if subscriber.everything:
                subscriber.due = {key: None for key in subscriber.due if key not in pending}
            body = bodies[subscriber.everything]
            if body or subscriber.due or (even_without_news and not subscriber.everything):
                served = len(subscriber.served)
                self._tell(subscriber, body)
                told += 1
                yield _ITEMS_A_MESSAGE + _ITEMS_A_NEIGHBOURHOOD * (len(subscriber.served) - served)
        self._for_all, self._pending = {}, {}
        self._rested_at = max(self._rested_at, self._env.now()) + told * REST_A_BROKER

    def _tell(self, subscriber: _Subscriber, shared: Body | None = None) -> None:
        broker, committed = subscriber.broker, self._records.committed
        if broker is None or self._brokers.by_peer.get(broker.peer) is not broker:
            return
        served = [] if subscriber.everything else self._serve_neighbours(subscriber, broker)
        if served is None:
            subscriber.everything = True
            subscriber.due = {key: None for key in subscriber.due if key.startswith(ENDED)}
            shared = self._everything = self._everything or pack(public(committed))
        own = {key: committed[key] for key in subscriber.due if key in committed}
        subscriber.due, shards = {}, len(self._view.placements)
        records = own if shared else self._for_all | own
        update = m.Update(records, shards, subscriber.everything, served or [], self._revision)
        broker.peer.send(update, shared)

    def _serve_neighbours(
        self, subscriber: _Subscriber, broker: Broker
    ) -> list[m.Neighbourhood] | None:
        """Make due, and give, the neighbourhoods that it lacks. None if it is to get all."""
        view, known = self._view, self._brokers.known
        much = max(membership.FEW, MUCH * len(view.placements))
        size = max(len(known), known[broker.holder.name].card.machines)
        if size <= membership.FEW or len(subscriber.shards) > much:
            return None
        own = [(key, shard) for shard in subscriber.near for key in self._sealed]
        fresh = []
        for wish in dict.fromkeys([*own, *subscriber.asked]):
            key, shard = wish
            if wish in subscriber.served or key not in self._sealed:
                continue
            neighbours = self._sealed[key] or Neighbours(view.couplings[key], view.footprints)
            self._sealed[key] = neighbours
            for component, shards in neighbours.of(shard):
                if shard in subscriber.near and len(shards) > much:
                    return None
                told = neighbours.with_coarsest(component, shards)
                subscriber.due |= dict.fromkeys(f"footprint/{component}/{each}" for each in told)
                self._follow(subscriber, shards if shard in subscriber.near else ())
            subscriber.served.add(wish)
            senders, readers = neighbours.senders(shard), neighbours.readers(shard)
            fresh.append(m.Neighbourhood(key, shard, senders, readers))
        return fresh


def _is_only_a_checkpoint(before: ComponentRecord | None, view: ClusterMetadata, name: str) -> bool:
    now = view.components[name]
    if before is None or before.checkpoint == now.checkpoint:
        return False
    moved = replace(before, checkpoint=now.checkpoint, put_through=now.put_through)
    return replace(moved, checkpoints=now.checkpoints) == now


def _is_starting(placement: Placement) -> bool:
    """Whether its holders are getting ready for its first epoch of this generation."""
    served = placement.complete and placement.complete_in == placement.generation
    return bool(placement.holders and not placement.active and not served)
