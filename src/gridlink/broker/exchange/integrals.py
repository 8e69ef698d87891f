"""For `conserve`: a producer shard puts its integrals behind each bundle.

The first time, it asks every consumer shard for its part of their weights. Nothing is stored:
after a failover the next near holder asks again, and gets the same bits.
"""

from collections.abc import Callable, Mapping
from functools import partial

from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.exchange.read_server import WINDOW, ReadServer
from gridlink.broker.planning.registry import Registry
from gridlink.broker.state.blob import Blob
from gridlink.config.coupling import Coupling
from gridlink.plan import codec
from gridlink.plan.integrals.columns import added
from gridlink.plan.integrals.trailer import Integrator
from gridlink.plan.schedule import Columns
from gridlink.wire import messages as m
from gridlink.wire.body import Body, Buffer
from gridlink.wire.env import Peer
from gridlink.wire.report import Failure

Outcome = Buffer | Failure | Exception


class Trailers:
    """Of one plan of one coupling. Each is made once for all the consumer shards."""

    def __init__(
        self, epoch: ShardEpoch, registry: Registry, coupling: Coupling, topic: str
    ) -> None:
        self._epoch, self._registry, self._coupling = epoch, registry, coupling
        self._topic = f"{topic}/columns"
        self._integrator: Integrator | None = None
        self._is_asking = False
        self._waiting: dict[tuple[bytes, ...], list[Callable[[Outcome], None]]] = {}
        self._unbegun: list[dict[int, Blob]] = []
        self._recent: dict[tuple[bytes, ...], Buffer] = {}

    def make(self, pieces: dict[int, Blob], done: Callable[[Outcome], None]) -> None:
        if (name := _name(pieces)) in self._recent:
            return done(self._recent[name])
        if name in self._waiting:
            return self._waiting[name].append(done)
        self._waiting[name] = [done]
        self._unbegun.append(pieces)
        self._go_on()

    def end(self) -> None:
        self._registry.queries.pop(self._topic, None)

    def _go_on(self) -> None:
        if integrator := self._integrator:
            while self._unbegun:
                self._integrate(integrator, self._unbegun.pop(0))
        elif not self._is_asking:
            self._is_asking = True
            shards = dict.fromkeys(self._epoch.view.components[self._coupling.consumer].shards)
            self._registry.scatter(self._topic, m.QueryColumns, shards, self._add, self._give_up)

    def _add(self, answers: dict[str, Buffer]) -> None:
        def add() -> Integrator:
            parts = filter(None, (codec.decode(each, list[Columns]) for each in answers.values()))
            return Integrator(self._coupling, [*map(added, zip(*parts, strict=True))])

        def begin(integrator: Integrator) -> None:
            self._integrator = integrator
            self._go_on()

        self._registry.work(self._coupling.consumer, add, begin, self._give_up)

    def _give_up(self, failure: Failure) -> None:
        """The next pull asks again."""
        unbegun, self._unbegun, self._is_asking = self._unbegun, [], False
        for pieces in unbegun:
            self._tell(_name(pieces), failure)

    def _integrate(self, integrator: Integrator, pieces: dict[int, Blob]) -> None:
        def integrate(buffers: list[Buffer]) -> Buffer:
            return integrator.trailer(dict(zip(pieces, buffers, strict=True)))

        def made(trailer: Buffer) -> None:
            self._recent = dict([*self._recent.items(), (name, trailer)][-2 * WINDOW :])
            self._tell(name, trailer)

        name, blobs = _name(pieces), [*pieces.values()]
        self._epoch.compute("compute", blobs, integrate, made, partial(self._tell, name))

    def _tell(self, name: tuple[bytes, ...], outcome: Outcome) -> None:
        for done in self._waiting.pop(name):
            done(outcome)


def _name(pieces: dict[int, Blob]) -> tuple[bytes, ...]:
    return tuple(piece.digest for piece in pieces.values())


class ColumnQueries:
    """At a consumer shard: the producers' questions, each of which waits for its plan."""

    def __init__(self, readers: Mapping[str, ReadServer]) -> None:
        self._readers = readers
        self._waiting: list[tuple[Peer, m.QueryColumns]] = []

    def ask(self, peer: Peer, query: m.QueryColumns, _: None = None) -> None:
        topic = query.coupling.rpartition("/")[0]
        reader = self._readers.get(topic.partition("/")[0])
        if reader and reader.fetcher:
            columns = reader.earlier.get(topic, reader.fetcher).plan.schedule.columns
            answer = Body.of(codec.encode(columns.get(query.origin, [])))
            peer.send(m.QueryReply(*query.way_back(), None), answer)
        elif reader and reader.loader.given_up:
            peer.send(m.QueryReply(*query.way_back(), reader.loader.given_up))
        elif not peer.closed:
            self._waiting.append((peer, query))

    def tick(self) -> None:
        waiting, self._waiting = self._waiting, []
        for each in waiting:
            self.ask(*each)
