"""How far the ranks of a broker's shards have come, in a few bytes for its heartbeat."""

from collections.abc import Iterable

from gridlink.broker.replica import Replica
from gridlink.wire.report import Headway


def headway_of(replicas: Iterable[Replica]) -> Headway:
    running, unput = [], []
    for replica in replicas:
        if replica.role is None:
            continue
        for component, rank, member in replica.role.holding.ledger.everyone():
            unput += [(f"{component}.{name}", each.next) for name, each in member.streams.items()]
            session = replica.sessions.by_rank.get((component, rank))
            if session and session.ended is None and not member.closed:
                running.append(component)
    return Headway.of(running, unput)
