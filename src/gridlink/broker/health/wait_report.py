"""What one replica tells the coordinator's survey."""

from gridlink.broker.exchange.closes import is_void
from gridlink.broker.replication.far import FarHolder
from gridlink.broker.replication.near import NearHolder
from gridlink.broker.replication.replica import Replica
from gridlink.broker.sessions import RankSession
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.wire.report import RankReport, Wait, WaitEdge, merge_wait_edges

_IDLE = 1.0
"""Seconds without a call, after which a rank's process is looked at."""


def report(
    replica: Replica, now: float, view: ClusterMetadata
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
            found.ended = member.closed and not member.unwinding
            found.host, found.pid, found.marks = member.host, member.pid, member.marks
            found.outputs = {
                name: unsure.get((component, rank, name), (stream.next,))[0]
                for name, stream in member.streams.items()
            }
            found.inputs = {
                name: unread.get(f"{component}.{name}", {}).get(rank, cursor.unread)
                for name, cursor in member.cursors.items()
            }
            found.unplanned = {c.name: why for c, why in abandoned if c.consumer == component}
        if session:
            found.life, found.idle = session.attachment[0], now - session.last_call
            found.away = 0.0 if session.ended is None else max(now - session.ended, 1e-9)
            found.parting, found.timing = session.parting, session.timing
            found.speed = session.speed
            found.wait = _wait(replica, session, now, wait_edges)
            stopped = not found.wait and found.idle > _IDLE and session.peer.is_stopped()
            found.reason = "stopped by a signal or a debugger" if stopped else session.reason
        if member or found.away == 0:
            ranks.append(found)
    return ranks, merge_wait_edges(wait_edges)


def _wait(
    replica: Replica, session: RankSession, now: float, wait_edges: list[WaitEdge]
) -> Wait | None:
    waiting, role = session.waiting, replica.role
    if waiting is None:
        return None
    wait = Wait(waiting.ticket, waiting.call, waiting.name, waiting.time, now - waiting.since)
    if not isinstance(role, NearHolder):
        return wait
    if waiting.call == "put":
        for edge, unheard in role.flow.wait_edges(session):
            wait_edges.append(edge)
            wait.shards += unheard
        return wait
    reader = role.readers[f"{session.component}.{waiting.name}"]
    wait.shards, planned = reader.awaited(session)
    wait.asks_oldest_read = planned and reader.oldest_reads.missing(session.rank) is not None
    if not planned:
        wait_edges.append(WaitEdge(reader.coupling.key, "get", waiting.time, [session.rank], []))
    return wait
