"""What one replica tells the coordinator's survey."""

from collections.abc import Callable, Iterator
from functools import partial
from math import inf

from gridlink.broker.exchange.closes import is_void
from gridlink.broker.replication.far import FarHolder
from gridlink.broker.replication.near import NearHolder
from gridlink.broker.replication.replica import Replica
from gridlink.broker.sessions import RankSession, Waiting
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.wire.report import (
    BRIEF,
    SUSPENDED,
    RankReport,
    Wait,
    WaitEdge,
    merge_wait_edges,
    omit_repeated_shards,
    thin_wait_edges,
)

_IDLE = 1.0
"""Seconds without a call, after which a rank's process is looked at."""


def report(
    replica: Replica, now: float, view: ClusterMetadata, quiet: Callable[[str], float]
) -> tuple[list[RankReport], list[WaitEdge]]:
    """A broker that no longer holds the shard still tells which ranks are connected to it."""
    role, state, sessions = replica.role, replica.state, replica.sessions.by_rank
    near = role if isinstance(role, NearHolder) else None
    wait_edges: list[WaitEdge] = list(near.bundles.wait_edges()) if near else []
    for worker in near.workers.values() if near else ():
        wait_edges += worker.wait_edges()
    members = {(c, r): member for c, r, member in state.everyone()} if state else {}
    readers = near.readers.values() if near else ()
    unread = {reader.coupling.key: reader.cursors.unread() for reader in readers}
    abandoned = [
        (reader.coupling, why)
        for reader in readers
        if (why := reader.loader.given_up or view.failure(reader.coupling.consumer))
    ]
    unsure = role.pinned if isinstance(role, FarHolder) else {}  # perhaps never committed
    ranks = []
    for component, rank in {**members, **sessions}:
        member, session = members.get((component, rank)), sessions.get((component, rank))
        if member and session and session.attachment[0] < member.life:
            session = None
        found = RankReport(component, rank, member.life if member else 0, idle=now - replica.since)
        if member:
            void = member.closed and is_void(view, component, rank, member)
            since = view.run.generation if void else view.run.fence
            found.registered, found.joined = True, member.generation >= since
            found.closed, found.time = member.closed and not void, member.time
            found.is_old = member.generation < view.run.generation
            found.ended = member.closed and not member.unwinding
            found.broke_off = found.closed and member.broke_off
            found.host, found.pid, found.checkpoints = member.host, member.pid, member.incomplete
            found.outputs = {
                name: unsure.get((component, rank, name), (stream.next,))[0]
                for name, stream in member.streams.items()
            }
            found.uncommitted = {
                n: t for n, t in found.outputs.items() if (component, rank, n) in unsure
            }
            found.inherited = {n: s.inherited for n, s in member.streams.items() if s.inherited}
            found.withheld = {
                name: stream.withheld_from
                for name, stream in member.streams.items()
                if stream.is_withheld
            }
            found.unvouched = {
                name: stream.unvouched[0]
                for name, stream in member.streams.items()
                if stream.unvouched
            }
            found.inputs = {
                name: unread.get(f"{component}.{name}", {}).get(rank, cursor.unread)
                for name, cursor in member.cursors.items()
            }
            found.unplanned = {c.name: why for c, why in abandoned if c.consumer == component}
            if replica.backlog:
                found.one_copy = replica.backlog.lacking_steps(component, rank)
        if session:
            found.life, found.idle = session.attachment[0], now - session.last_call
            found.away = session.away(now)
            session.take_timing()
            found.exit_cause, found.timing = session.exit_cause, session.timing
            found.speed = session.speed
            describe = partial(_wait, replica, session, now, wait_edges, quiet)
            if session.waiting and not _is_brief_poll(session, session.waiting, now):
                found.wait = describe(session.waiting)
            found.polls = [*filter(None, map(describe, _polls(session, found.wait)))]
            for asked in session.asked.values():
                asked.failure = None
            stopped = not found.wait and found.idle > _IDLE and session.peer.is_stopped()
            found.reason = SUSPENDED if stopped else session.reason
        if member or found.away == 0:
            ranks.append(found)
    omit_repeated_shards(ranks)
    producers = {key: each.producer for key, each in state.couplings.items()} if state else {}
    return ranks, thin_wait_edges(merge_wait_edges(wait_edges), ranks, producers)


def workers_quiet(replica: Replica) -> float:
    """Seconds since any of the rows came that its regrid workers wait for."""
    if not isinstance(near := replica.role, NearHolder):
        return inf
    fetchers = (worker.fetcher for worker in near.workers.values() if worker.fetcher)
    reads = (read for fetcher in fetchers for read in fetcher.reads.values())
    shards = {shard for read in reads for shard in read.hastened - read.whole.keys()}
    return min(map(near.epoch.context.quiet, shards), default=inf)


def _is_brief_poll(session: RankSession, waiting: Waiting, now: float) -> bool:
    """Its timeout may be about to run out, so it must not complete a deadlock."""
    polls = (asked for asked in session.polls() if asked.tickets[-1] == waiting.ticket)
    return any(asked.patient_gets < 2 for asked in polls) and now - waiting.since < BRIEF


def _polls(session: RankSession, besides: Wait | None) -> Iterator[Waiting]:
    for asked in session.polls():
        if not besides or besides.ticket != asked.tickets[-1]:
            yield Waiting(asked.tickets[-1], "get", asked.name, asked.time, asked.since)


def _wait(
    replica: Replica,
    session: RankSession,
    now: float,
    wait_edges: list[WaitEdge],
    quiet: Callable[[str], float],
    waiting: Waiting,
) -> Wait | None:
    role, asked = replica.role, session.asked.get(waiting.name)
    since = asked.since if asked and waiting.ticket in asked.tickets else waiting.since
    wait = Wait(waiting.ticket, waiting.call, waiting.name, waiting.time, now - since)
    if asked and waiting.call == "get" and not session.waits_on(waiting.ticket):
        wait.unasked = now - asked.last
    elif asked and waiting.ticket == asked.tickets[-1]:
        wait.may_go_on, wait.others = asked.may_go_on, asked.others
    if not isinstance(role, NearHolder):
        return wait
    if waiting.call == "put":
        for edge, unheard in role.flow.wait_edges(session):
            wait_edges.append(edge)
            wait.shards += unheard
        return wait
    if (reader := role.readers.get(f"{session.component}.{waiting.name}")) is None:
        return None
    reader = reader.slowest_part()
    wait.shards, planned = reader.awaited(session, waiting.time)
    wait.only_asks = waiting.only_asks
    wait.quiet = min(map(quiet, wait.shards), default=inf)
    if not planned:
        wait_edges.append(WaitEdge(reader.coupling.key, "get", waiting.time, [session.rank], []))
    return wait
