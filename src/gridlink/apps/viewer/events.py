"""What happened between two statuses of a run, in words."""

from collections import Counter
from collections.abc import Iterator

from gridlink.apps.monitor.overview import Finding, counted
from gridlink.status import Status

_MOST_BROKERS = 4


def changes(before: Status, after: Status) -> list[Finding]:
    running = {(b.host, b.pid) for b in before.brokers if b.state != "down"}
    now = {(b.host, b.pid) for b in after.brokers if b.state != "down"}
    if len(after.rewinds) > len(before.rewinds):
        return [Finding("slow", "The run was rewound.")]
    if now and not now & running:
        return [Finding("well", "All the brokers have started anew.")]
    brokers = list(_of_brokers(before, after))
    if (more := len(brokers) - _MOST_BROKERS) > 1:
        brokers[_MOST_BROKERS:] = [Finding("slow", f"{more:,} more brokers have changed.")]
    return [*brokers, *(_of_ranks(before, after) if after.generation == before.generation else ())]


def _of_brokers(before: Status, after: Status) -> Iterator[Finding]:
    earlier = {broker.name: broker for broker in before.brokers}
    for broker in after.brokers:
        name, old = broker.name, earlier.get(broker.name)
        if old is None:
            yield Finding("well", f"Broker {name} has joined.")
        elif (broker.host, broker.pid) != (old.host, old.pid):  # It is down until it is admitted.
            if old.state == "down":  # Perhaps only since the last job. A loss has been told of.
                yield Finding("well", f"Broker {name} has restarted.")
            else:
                yield Finding("slow", f"Broker {name} was lost, and has restarted.")
        elif broker.state == "down" != old.state:
            yield Finding("fault", f"Broker {name} was lost.")
        elif broker.state != old.state:
            yield Finding("well", f"Broker {name} is {broker.state}.")
        elif broker.coordinator and not old.coordinator:
            yield Finding("slow", f"Broker {name} has become the coordinator.")


def _of_ranks(before: Status, after: Status) -> Iterator[Finding]:
    earlier = {(rank.component, rank.rank): rank for rank in before.ranks}
    lost: Counter[str] = Counter()
    restarted: Counter[str] = Counter()
    for rank in after.ranks:
        if old := earlier.get((rank.component, rank.rank)):
            lost[rank.component] += rank.state == "lost" != old.state
            restarted[rank.component] += old.state != "absent" and 0 < old.life < rank.life
    for name, count in (+lost).items():
        yield Finding("fault", f"{name} lost {counted(count, 'rank')}.")
    for name, count in (+restarted).items():
        yield Finding("slow", f"{name} restarted {counted(count, 'rank')}.")
    broken = {rank.component for rank in after.ranks if rank.broke_off}
    for name in sorted(closed(after) - closed(before)):
        if name in broken:
            yield Finding("fault", f"{name} has closed on an exception.")
        else:
            yield Finding("well", f"{name} has closed.")


def closed(status: Status) -> set[str]:
    """The components that have closed all their ranks."""
    counts = Counter(rank.component for rank in status.ranks if rank.state == "closed")
    return {each.name for each in status.components if counts[each.name] == each.ranks}
