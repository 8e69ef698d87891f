"""What one replica tells the coordinator's survey."""

from gridlink.broker.head import Head
from gridlink.broker.replica import Replica
from gridlink.broker.sessions import Session
from gridlink.broker.tail import Tail
from gridlink.wire.report import Holdup, RankReport, Wait, merge_holdups

_IDLE = 1.0
"""Seconds without a call, after which a rank's process is looked at."""


def report(replica: Replica, now: float, fence: int) -> tuple[list[RankReport], list[Holdup]]:
    """A broker that no longer holds the shard still tells which ranks are connected to it."""
    role, ledger, sessions = replica.role, replica.ledger, replica.sessions.by_rank
    holdups: list[Holdup] = list(role.outlets.holdups()) if isinstance(role, Tail) else []
    for deputy in role.deputies.values() if isinstance(role, Tail) else ():
        holdups += deputy.holdups()
    members = {(c, r): member for c, r, member in ledger.everyone()} if ledger else {}
    inlets = role.inlets.values() if isinstance(role, Tail) else ()
    unread = {inlet.coupling.key: inlet.progress.unread() for inlet in inlets}
    abandoned = [(inlet.coupling, why) for inlet in inlets if (why := inlet.procurement.given_up)]
    ranks = []
    for component, rank in {**members, **sessions}:
        member, session = members.get((component, rank)), sessions.get((component, rank))
        if member and session and session.attachment[0] < member.life:
            session = None
        found = RankReport(component, rank, member.life if member else 0, idle=now - replica.since)
        if member:
            found.registered, found.joined = True, member.generation >= fence
            found.closed, found.time = member.closed, member.time
            found.host, found.pid = member.host, member.pid
            found.outputs = {name: stream.next for name, stream in member.streams.items()}
            found.inputs = {
                name: unread.get(f"{component}.{name}", {}).get(rank, cursor.unread)
                for name, cursor in member.cursors.items()
            }
            found.unplanned = {c.name: why for c, why in abandoned if c.consumer == component}
        if session:
            found.life, found.idle = session.attachment[0], now - session.last_call
            found.away = 0.0 if session.ended is None else max(now - session.ended, 1e-9)
            found.parting, found.timing = session.parting, session.timing
            found.wait = _wait(replica, session, now, holdups)
            stopped = not found.wait and found.idle > _IDLE and session.peer.is_stopped()
            found.reason = "stopped by a signal or a debugger" if stopped else session.reason
        if member or found.away == 0:
            ranks.append(found)
    return ranks, merge_holdups(holdups)


def _wait(replica: Replica, session: Session, now: float, holdups: list[Holdup]) -> Wait | None:
    waiting, role = session.waiting, replica.role
    if waiting is None:
        return None
    wait = Wait(waiting.ticket, waiting.call, waiting.name, waiting.time, now - waiting.since)
    if isinstance(role, Head):
        for holdup, unheard in role.flow.holdups(session):
            holdups.append(holdup)
            wait.shards += unheard
    elif isinstance(role, Tail):
        key = f"{session.component}.{waiting.name}"
        wait.shards, planned = role.inlets[key].awaited(session)
        wait.sounding = role.inlets[key].is_sounding(session.rank)
        if not planned:
            holdups.append(Holdup(key, "get", waiting.time, [session.rank], []))
    return wait
