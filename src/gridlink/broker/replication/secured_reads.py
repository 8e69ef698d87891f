"""The near holder secures each read of a rank whose `lost_reads` is "fail" or "prevent".

The rank asks once its rows have come, and its get waits for the answer. Under "prevent", the
read's sources first get its puts onto their two disks. Then the rank's horizon names this read.
Python asks by a call, and a native get by a word (`arrivals.py`).
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial
from itertools import count

from gridlink.broker.epoch import Handlers, ShardEpoch
from gridlink.broker.exchange.read_server import ReadServer
from gridlink.broker.replication.arrivals import Arrivals, Reads
from gridlink.broker.replication.horizon_gate import HorizonGate
from gridlink.broker.replication.put_syncs import PutSyncs
from gridlink.broker.sessions import RankSession, detached
from gridlink.wire import messages as m
from gridlink.wire.env import Peer
from gridlink.wire.horizons import gets_name
from gridlink.wire.report import Failure

_QUIET = 5.0
"""Seconds. A longer wait is logged."""


@dataclass(slots=True)
class _Request:
    reader: ReadServer
    reads: Reads
    then: Callable[[], object]
    sources: dict[str, tuple[Peer, int] | None] | None
    """The producer shards that have yet to answer, and where each was last asked.

    It is None while a new near holder has yet to load the input's plan.
    """
    call: tuple[RankSession, m.SecureRead] | None = None
    """A batch has none. Its ranks make calls once they have waited for long."""
    waited: float = 0.0
    """In seconds, without the time for which the job was suspended."""


class SecuredReads:
    def __init__(
        self,
        epoch: ShardEpoch,
        gate: HorizonGate | None,
        readers: Mapping[str, ReadServer],
        syncs: PutSyncs,
    ) -> None:
        """A synced shard has no gate, since its log has each read."""
        self._epoch, self._gate, self._readers, self._syncs = epoch, gate, readers, syncs
        self._requests: dict[int, _Request] = {}
        self._arrivals: dict[ReadServer, Arrivals] = {}
        self._numbers, self._ticked_at = count(), epoch.env.now()
        self.handlers: Handlers = {
            m.SecureRead: self._secure,
            m.SyncSources: self._sync_sources,
            m.SourcesSynced: self._sources_synced,
        }

    def tick(self) -> None:
        """Tell the ranks why they wait, and ask again where a source has moved."""
        last, self._ticked_at = self._ticked_at, self._epoch.env.now()
        for reader, arrivals in list(self._arrivals.items()):
            arrivals.forget_ended()
            if reader.coupling.key not in self._readers:
                self._arrivals.pop(reader).end()
        for number, request in list(self._requests.items()):
            seconds = min(1.0, self._ticked_at - last)
            if request.call and not self._keep_waiting(request, *request.call, seconds):
                del self._requests[number]
            elif request.sources != {}:
                self._ask_sources(number, request)

    def seal(self) -> None:
        """Once the ranks' words are closed."""
        for arrivals in self._arrivals.values():
            arrivals.end()

    def _keep_waiting(
        self, request: _Request, session: RankSession, call: m.SecureRead, seconds: float
    ) -> bool:
        """Tell the caller why it waits. False if it has gone, or has been told to give up."""
        before, request.waited = request.waited, request.waited + seconds
        if self._epoch.sessions.by_peer.get(session.peer) is not session:
            return False
        if request.waited > self._epoch.view.spec.stalled:
            text = f"{self._why(request)} If that is only slow, raise timeouts.stalled."
            who = session.component, session.rank, call.time
            session.fail(call.ticket, Failure("PeerStalled", text, *who))
            return False
        aloud = before < _QUIET <= request.waited
        session.peer.send(m.Notice(call.ticket, self._why(request), aloud))
        return True

    def _why(self, request: _Request) -> str:
        if request.sources != {}:
            shards = f"shard {', '.join([*request.sources][:4])}" if request.sources else "sources"
            return f'under lost_reads = "prevent", it waits for the disks of its {shards}.'
        names = self._gate.late_disks if self._gate else []
        disks = "disks of brokers" if len(names) > 1 else "disk of broker"
        return f"it waits for the {disks} {' and '.join(names)} to take a record of this read."

    def _secure(self, peer: Peer, call: m.SecureRead, _: None) -> None:
        if (session := self._epoch.sessions.by_peer.get(peer)) is None:
            return
        if (reader := self._readers.get(f"{session.component}.{call.input}")) is None:
            return session.fail(call.ticket, detached(session.component))
        if reader not in self._arrivals:
            secure = partial(self._secure_batch, reader)
            self._arrivals[reader] = Arrivals(self._epoch, reader.cursors.word, secure)
        answer, reads = partial(peer.send, m.Okay(call.ticket)), {session: call.time}
        self._begin(_Request(reader, reads, answer, None if call.prevents else {}, (session, call)))

    def _secure_batch(self, reader: ReadServer, reads: Reads, then: Callable[[], None]) -> None:
        if reader.coupling.key in self._readers:
            members = reader.cursors.members
            prevents = any(members[session.rank].lost_reads == "prevent" for session in reads)
            self._begin(_Request(reader, reads, then, None if prevents else {}))

    def _begin(self, request: _Request) -> None:
        self._requests[number := next(self._numbers)] = request
        self._ask_sources(number, request)

    def _ask_sources(self, number: int, request: _Request) -> None:
        epoch, reader = self._epoch, request.reader
        if (key := reader.coupling.key) not in self._readers:
            del self._requests[number]
            if request.call:
                session, call = request.call
                session.fail(call.ticket, detached(session.component))
            return
        if request.sources is None:
            if reader.fetcher is None:
                return
            sources_of = reader.cursors.sources_of
            request.sources = {s: None for each in request.reads for s in sources_of(each.rank)}
        for shard, asked in request.sources.items():
            if (endpoint := epoch.context.endpoint(shard, "near")) and endpoint != asked:
                request.sources[shard], origin = endpoint, (epoch.shard, epoch.number, key)
                time = max(request.reads.values())
                endpoint[0].send(m.SyncSources(shard, endpoint[1], *origin, time, number))
        self._record(number, request)

    def _sync_sources(self, peer: Peer, query: m.SyncSources, _: None) -> None:
        """At a producer's shard."""
        answer = partial(peer.send, m.SourcesSynced(*query.way_back(), query.number))
        if (coupling := self._epoch.state.couplings.get(query.coupling)) is None:
            return answer()  # The reader has been detached.
        output = f"{coupling.producer}.{coupling.input.output}"
        self._syncs.after({output: coupling.puts_in(query.time)[1] + 1}, answer)

    def _sources_synced(self, _: Peer, answer: m.SourcesSynced, __: None) -> None:
        request = self._requests.get(answer.number)
        if request and request.sources and answer.origin in request.sources:
            del request.sources[answer.origin]
            self._record(answer.number, request)

    def _record(self, number: int, request: _Request) -> None:
        """Raise the horizons, unless a source has yet to answer."""
        coupling, state = request.reader.coupling, self._epoch.state
        if request.sources:
            return
        if self._gate is None or self._epoch.view.is_guest(coupling.consumer):
            return self._answer(number)
        reads = {
            gets_name(coupling.consumer, session.rank, coupling.name): time
            for session, time in request.reads.items()
        }
        news = state.horizons.with_reads(reads, state.generation)
        self._gate.save(news, partial(self._answer, number))

    def _answer(self, number: int) -> None:
        if request := self._requests.pop(number, None):
            if arrivals := self._arrivals.get(request.reader):
                for session, time in request.reads.items():
                    arrivals.secured(session, time)
            request.then()
