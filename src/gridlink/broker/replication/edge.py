"""A shard's part in the edge of a restarted component. `cluster.edges` explains the rule.

Near reports what the shard's ranks have vouched for. Far orders the coordinator's answer into the
log, so that a put which has once been served is not withheld again after a failover.
"""

from collections.abc import Iterator

from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.exchange.closes import is_void
from gridlink.broker.state.rank_state import RankState
from gridlink.broker.state.shard_state import ShardState
from gridlink.cluster.edges import needs_vouching
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.wire import messages as m

_COLLECT = 0.005
"""Seconds for which changes share one report."""


def puts_to_show(view: ClusterMetadata, state: ShardState) -> Iterator[m.ShowPuts]:
    """The writes by which the shard catches up with the coordinator's records."""
    for component, spec in view.spec.components.items():
        record = view.components[component]
        if not needs_vouching(spec, record):  # Its `replay` may have changed since the last job.
            show = m.ShowPuts(component, m.ANY, {})
        elif record.unvouched is not None:
            show = m.ShowPuts(component, record.launch, record.unvouched)
        else:
            continue
        if any(stream.withheld_from != time for stream, time in state.withheld_after(show)):
            yield show


class VouchingReports:
    """At the near holder."""

    def __init__(self, epoch: ShardEpoch) -> None:
        self._epoch, self._view = epoch, epoch.view
        self._reported: dict[str, m.VouchingReport] = {}
        self._asked: dict[tuple[str, int], tuple[tuple[int, int], int]] = {}
        """By rank: the attachment that was last told of a launch, and that launch."""
        self._timer = epoch.timer(self._report)

    def review(self) -> None:
        """The coordinator's records, a rank's state or its attachment may have changed."""
        if any(map(self._has_edge, self._epoch.state.members)):
            self._timer.set(_COLLECT)

    def _has_edge(self, component: str) -> bool:
        record = self._view.components.get(component)
        if record is None or not needs_vouching(self._view.specs[component], record):
            return False
        return record.unvouched != {} or self._newest(component) > record.launch

    def _newest(self, component: str) -> int:
        return max(member.launch for member in self._epoch.state.members[component].values())

    def _report(self) -> None:
        epoch = self._epoch
        for component in filter(self._has_edge, epoch.state.members):
            members, launch = (
                epoch.state.members[component],
                self._view.components[component].launch,
            )
            ranks = [self._describe(component, rank, member) for rank, member in members.items()]
            for each in ranks:
                if each.state == "unknown":
                    self._ask(component, each, launch)
            about = epoch.shard, epoch.number, component, launch
            report = m.VouchingReport(*about, ranks, self._newest(component))
            if report != self._reported.get(component):
                self._reported[component] = report
                epoch.context.tell(report, f"vouching/{epoch.shard}/{component}")

    def _ask(self, component: str, rank: m.RankVouching, launch: int) -> None:
        """Ask a life of an earlier launch to show that it goes on. A connection is no proof."""
        session = self._epoch.sessions.by_rank.get(key := (component, rank.rank))
        if session is None or session.ended is not None or session.attachment[0] != rank.life:
            return
        if self._asked.get(key) != (session.attachment, launch):
            self._asked[key] = session.attachment, launch
            session.peer.send(m.Relaunched(launch))

    def _describe(self, component: str, rank: int, member: RankState) -> m.RankVouching:
        view, streams = self._view, member.streams.items()
        record = view.components[component]
        owed = {name: stream.unvouched for name, stream in streams if stream.unvouched}
        found = m.RankVouching(rank, member.life, "unknown", {}, {})
        is_void_close = is_void(view, component, rank, member)
        is_void_close |= member.launch < record.whole_launch
        is_meant = not member.broke_off or view.has_exited(component, rank, member.life)
        if member.launch == record.launch and not is_void_close:
            found.state = "present"
        elif member.closed and is_meant and not is_void_close:
            found.state = "finished"
        elif member.closed or member.generation < view.run.fence:
            found.state, restart = "ended", view.restart_time(component)
            owed = {name: kept for name, stream in streams if (kept := stream.saved_since(restart))}
        else:
            return found
        for name, stream in streams:
            first = stream.withheld_from
            if (first := first if found.state == "present" else min(first, stream.next)) < m.ANY:
                found.edge[name] = first
        # A replay that has yet to reach the recorded edge changes nothing, and is not reported.
        for name, (first, stop) in owed.items():
            if (first := max(first, (record.unvouched or {}).get(name, (0, 0))[0])) < stop:
                found.unvouched[name] = first, stop
        return found
