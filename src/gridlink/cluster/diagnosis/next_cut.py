"""Whom the run's next cut waits for. A producer that keeps too many cuts waits for it."""

from collections.abc import Mapping

from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.walks import Walk, filtered
from gridlink.config.cuts import cut_period
from gridlink.config.times.periods import next_due
from gridlink.wire.report import RankReport


def awaited_ranks(
    view: ClusterMetadata, reports: Mapping[tuple[str, int], RankReport]
) -> Walk[list[tuple[str, int]]]:
    """Those of the hindmost models that lack its checkpoint, or its put `ahead`."""
    names = view.checkpointing_names()
    reached = min((view.components[name].reached for name in names), default=0)
    cut = next_due(cut_period(view.spec), reached)

    def lacks(name: str, report: RankReport | None) -> bool:
        return (
            report is None
            or max([view.components[name].checkpoint, *report.checkpoints]) < cut
            or any(
                output.ahead and report.outputs.get(key, 0) < output.boundary(cut)
                for key, output in view.specs[name].outputs.items()
            )
        )

    def awaited(name: str) -> Walk[list[int]]:
        """If only ranks that have left lack it, the others must go on until it does without."""
        record, ranks = view.components[name], range(view.specs[name].ranks)
        left = set(record.left_at)
        for rank in {*record.detached_ranks, *record.detaching}:
            report = reports.get((name, rank)) if view.specs[name].may_lose_ranks else None
            if report and (report.closed or view.has_exited(name, rank, report.life)):
                left.add(rank)
        late = yield from filtered(lambda rank: lacks(name, reports.get((name, rank))), ranks)
        staying = [rank for rank in ranks if late and rank not in left]
        return [rank for rank in late if rank not in left] or staying or late

    found: list[tuple[str, int]] = []
    for name in names:
        if view.components[name].reached < cut:
            found += [(name, rank) for rank in (yield from awaited(name))]
    return found
