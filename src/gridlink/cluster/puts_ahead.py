"""How far each component's puts `ahead` are on two disks, as its shards' near holders report."""

from collections import defaultdict

from gridlink.cluster.metadata import ClusterMetadata
from gridlink.wire import messages as m


class PutsAhead:
    def __init__(self, view: ClusterMetadata) -> None:
        self._view = view
        self._reports: dict[str, dict[str, m.PutAhead]] = defaultdict(dict)
        """By component and shard. A deposed holder may repeat an old one."""

    def hear(self, report: m.PutAhead) -> None:
        known = self._reports[report.component]
        earlier = known.get(report.shard, report)
        known[report.shard] = max(report, earlier, key=lambda r: (r.history, r.ranks, r.through))

    def through(self, component: str) -> int | None:
        """Its `ComponentRecord.put_through`."""
        view = self._view
        spec, record = view.specs[component], view.components[component]
        is_awaited = view.spec.rewinds_by_itself and spec.checkpoint_every
        if not (is_awaited and any(output.ahead for output in spec.outputs.values())):
            return None
        through = record.checkpoint if record.put_through is None else record.put_through
        told = [each.through for each in self._whole(component)]
        return max(through, min(told)) if told and len(told) == len(record.shards) else through

    def has_closed_short(self, component: str, cut: int) -> bool:
        """Whether some of its ranks are known to have closed without a put for that cut."""
        return any(each.closed and each.through < cut for each in self._whole(component))

    def _whole(self, component: str) -> list[m.PutAhead]:
        """Those of this history that speak for all of their shard's ranks."""
        history, shards = self._view.run.history, self._view.components[component].shards
        reports = self._reports[component].values()
        return [r for r in reports if (r.history, r.ranks) == (history, shards.get(r.shard))]
