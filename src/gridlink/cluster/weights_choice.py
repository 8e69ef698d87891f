"""Chooses, for one job and all the shards of an input, between 0.4.0's weights and today's.

Shards that chose alone would give one read both. Each reports before its first read of the job, and
again to each new coordinator, so only the verdict is stored.
"""

from collections.abc import Callable

from msgspec.structs import replace

from gridlink.cluster.metadata import ClusterMetadata
from gridlink.wire import messages as m
from gridlink.wire.records import WeightsChoice


class WeightsChooser:
    def __init__(self, view: ClusterMetadata, publish: Callable[[str, object], None]) -> None:
        self._view, self._publish = view, publish
        self._reports: dict[tuple[str, int], dict[str, m.ReportWeights]] = {}
        """By coupling and fence, and then by shard."""

    def hear(self, report: m.ReportWeights) -> None:
        view, fence = self._view, self._view.run.fence
        coupling = view.couplings.get(report.coupling)
        if coupling is None or report.fence != fence:
            return
        record = view.components[coupling.consumer]
        last = record.weights_of(coupling.name)
        if last.verdict_in(fence) != "open":
            return
        reports = self._reports.setdefault((report.coupling, fence), {})
        reports[report.shard] = report
        choice = WeightsChoice(fence, "open", last.whole_from)
        if all(shard in reports or view.placements[shard].lost for shard in record.shards):
            said = self._reports.pop((report.coupling, fence)).values()
            half_made = len({read for each in said for read in each.unread}) > 1
            keeps = any(each.lacks_cells or (each.differs and half_made) for each in said)
            whole_from = max(last.whole_from, *(each.whole_from for each in said))
            choice = WeightsChoice(fence, "kept" if keeps else "replaced", whole_from)
        if choice != last:
            weights = record.weights | {coupling.name: choice}
            self._publish(f"component/{coupling.consumer}", replace(record, weights=weights))
