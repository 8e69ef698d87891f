"""The near holder secures each read of a rank whose `lost_reads` is "fail" or "prevent".

The rank asks once its rows have come, and its get waits for the answer. Under "prevent", the
read's sources first get its puts onto their two disks. Then the rank's horizon names this read.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from functools import partial
from itertools import count

from gridlink.broker.epoch import Handlers, ShardEpoch
from gridlink.broker.exchange.read_server import ReadServer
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
    session: RankSession
    call: m.SecureRead
    sources: dict[str, tuple[Peer, int] | None] | None
    """The producer shards that have yet to answer, and where each was last asked.

    It is None while a new near holder has yet to load the input's plan.
    """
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
        self._numbers, self._ticked_at = count(), epoch.env.now()
        self.handlers: Handlers = {
            m.SecureRead: self._secure,
            m.SyncSources: self._sync_sources,
            m.SourcesSynced: self._sources_synced,
        }

    def tick(self) -> None:
        """Tell the ranks why they wait, and ask again where a source has moved."""
        last, self._ticked_at = self._ticked_at, self._epoch.env.now()
        for number, request in list(self._requests.items()):
            session, call, before = request.session, request.call, request.waited
            request.waited += min(1.0, self._ticked_at - last)
            if self._epoch.sessions.by_peer.get(session.peer) is not session:
                del self._requests[number]
            elif request.waited > self._epoch.view.spec.stalled:
                del self._requests[number]
                text = f"{self._why(request)} If that is only slow, raise timeouts.stalled."
                who = session.component, session.rank, call.time
                session.fail(call.ticket, Failure("PeerStalled", text, *who))
            else:
                aloud = before < _QUIET <= request.waited
                session.peer.send(m.Notice(call.ticket, self._why(request), aloud))
                if request.sources != {}:
                    self._ask_sources(number, request)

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
        if f"{session.component}.{call.input}" not in self._readers:
            return session.fail(call.ticket, detached(session.component))
        number = next(self._numbers)
        request = self._requests[number] = _Request(session, call, None if call.prevents else {})
        self._ask_sources(number, request)

    def _ask_sources(self, number: int, request: _Request) -> None:
        epoch, session, call = self._epoch, request.session, request.call
        key = f"{session.component}.{call.input}"
        if request.sources is None:
            if (reader := self._readers.get(key)) is None:
                del self._requests[number]
                return session.fail(call.ticket, detached(session.component))
            if reader.fetcher is None:
                return
            request.sources = dict.fromkeys(reader.cursors.sources_of(session.rank))
        for shard, asked in request.sources.items():
            if (endpoint := epoch.context.endpoint(shard, "near")) and endpoint != asked:
                request.sources[shard], origin = endpoint, (epoch.shard, epoch.number, key)
                endpoint[0].send(m.SyncSources(shard, endpoint[1], *origin, call.time, number))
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
        """Raise the horizon, unless a source has yet to answer."""
        session, call, state = request.session, request.call, self._epoch.state

        def answer() -> None:
            if self._requests.pop(number, None):
                session.peer.send(m.Okay(call.ticket))

        if request.sources:
            return
        if self._gate is None or self._epoch.view.is_guest(session.component):
            return answer()
        name = gets_name(session.component, session.rank, call.input)
        self._gate.save(state.horizons.with_read(name, state.generation, call.time), answer)
