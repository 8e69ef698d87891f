"""Tells the coordinator which cuts have their puts `ahead` on both of a shard's disks."""

from gridlink.broker.epoch import ShardEpoch
from gridlink.wire import messages as m


class AheadReports:
    def __init__(self, epoch: ShardEpoch) -> None:
        self._epoch = epoch
        self._inherited = [*filter(None, map(self.report, epoch.state.members))]
        """Of earlier epochs. Those puts are on this one's disks once it has settled, or else by
        the first checkpoint, without which there is no cut."""

    def report(self, component: str) -> m.PutAhead | None:
        """To be told once the disks have all that has been applied so far."""
        state = self._epoch.state
        members = state.members[component].values()
        streams = (stream for member in members for stream in member.streams.values())
        if not (reached := [each.reached for each in streams if each.ahead_after is not None]):
            return None
        closed = all(member.closed for member in members)
        return m.PutAhead(
            self._epoch.shard, component, len(state.rewinds), len(members), min(reached), closed
        )

    def tell(self, report: m.PutAhead | None) -> None:
        if report:
            self._inherited = [r for r in self._inherited if r.component != report.component]
            self._epoch.context.tell(report, f"ahead/{report.shard}/{report.component}")

    def review(self) -> None:
        placement = self._epoch.view.placements.get(self._epoch.shard)
        if placement and placement.settled and placement.epoch == self._epoch.number:
            for report in self._inherited:
                self.tell(report)
