"""Agrees on the read from which an input goes by today's weights, if it began with others.

Shards that chose alone would give one read both. Each reports before it serves a read, and again to
each new coordinator, so only the outcome is stored. protocol/changeover.m is the model.
"""

import logging
from collections.abc import Callable, Collection, Container, Sequence

from msgspec.structs import replace

from gridlink.cluster.metadata import ClusterMetadata
from gridlink.config.coupling import Coupling
from gridlink.plan.vectors_and_totals import plan_name, todays_revision
from gridlink.upgrade.weights import first_revision
from gridlink.wire import messages as m
from gridlink.wire.records import Changeover, ComponentRecord

log = logging.getLogger(__name__)


def is_agreed(record: ComponentRecord, coupling: Coupling) -> bool:
    """A gained `vectors` or `extensive` makes another plan, which may need other cells."""
    if record.revision == todays_revision():
        return True
    return record.weights_of(coupling.name).plan == plan_name(coupling)


def are_all_agreed(view: ClusterMetadata) -> bool:
    """False too while a map is refused, and until the coordinator's records have come."""
    sealed = ((view.components[c.consumer], c) for c in view.couplings.values() if view.sealed(c))
    agreed = all(is_agreed(r, each) and not r.weights_of(each.name).refusal for r, each in sealed)
    return agreed and bool(view.run.identity.run)


def reads_by_revision(
    record: ComponentRecord, coupling: Coupling, rewinds: Sequence[int], stored: Container[int]
) -> dict[int, range]:
    """In order, for a shard with plans of the `stored` revisions. Some may serve no read."""
    starts = {first_revision(record, coupling.name, stored): 0}
    starts |= _starts(record.weights_of(coupling.name), coupling, rewinds)
    ends = [*starts.values(), m.ANY][1:]
    return {each: range(starts[each], end) for each, end in zip(starts, ends, strict=True)}


def _starts(agreed: Changeover, coupling: Coupling, rewinds: Sequence[int]) -> dict[int, int]:
    """No rank has made the reads after a rewind's cut, and a cut keeps the cells of all ranks."""
    latest = m.ANY
    for cut in rewinds[agreed.history :]:
        whole_from = min(agreed.whole_from, coupling.first_from(cut))
        latest = min(latest, max(coupling.first_after(cut), whole_from))
    return {revision: min(start, latest) for revision, start in sorted(agreed.starts.items())}


class Changeovers:
    def __init__(self, view: ClusterMetadata, publish: Callable[[str, object], None]) -> None:
        self._view, self._publish = view, publish
        self._reports: dict[tuple[str, int], dict[str, m.ReportWeights]] = {}
        """By coupling and fence, and then by shard."""

    def hear(self, report: m.ReportWeights) -> None:
        self._reports.setdefault((report.coupling, report.fence), {})[report.shard] = report
        self._consider(report.coupling, report.fence)

    def review(self) -> None:
        """The last shard that was awaited may have been lost."""
        for key, fence in list(self._reports):
            self._consider(key, fence)

    def _consider(self, key: str, fence: int) -> None:
        view, reports = self._view, self._reports.pop((key, fence))
        if (coupling := view.couplings.get(key)) is None or fence != view.run.fence:
            return
        record = view.components[coupling.consumer]
        last = record.weights_of(coupling.name)
        if is_agreed(record, coupling) or last.impasse_in(fence):
            return
        if not all(shard in reports or view.placements[shard].lost for shard in record.shards):
            self._reports[key, fence] = reports
            return
        weights = record.weights | {coupling.name: self._decide(coupling, last, reports.values())}
        self._publish(f"component/{coupling.consumer}", replace(record, weights=weights))

    def _decide(
        self, coupling: Coupling, last: Changeover, said: Collection[m.ReportWeights]
    ) -> Changeover:
        run, today = self._view.run, todays_revision()
        starts = _starts(last, coupling, run.rewinds)
        agreed_before = starts.pop(today, m.ANY)
        start = min(agreed_before, max([_first_new_read(coupling, said), *starts.values()]))
        refusal = max(each.refusal for each in said)
        for each in said:
            if each.unserved and (refusal or each.wanted < start):
                return replace(last, impasse=(run.fence, refusal or each.unserved))
        if any(each.differs for each in said) and not refusal:
            log.warning(
                "%s is planned again, and has corrected weights from its read at t=%d on.",
                coupling.key,
                max(start, coupling.first),
            )
        return Changeover(
            plan=plan_name(coupling),
            starts=starts | {today: start},
            history=run.history,
            refusal=refusal,
            whole_from=max(last.whole_from, *(each.whole_from for each in said)),
            verdict=last.verdict,
        )


def _first_new_read(coupling: Coupling, said: Collection[m.ReportWeights]) -> int:
    """The first that no rank has made with other weights, and whose cells were kept."""
    if not any(each.differs for each in said):
        made = 0
    elif not any(each.unserved for each in said):
        made = max(each.perhaps_made for each in said)
    else:  # All ranks go back to a checkpoint, if there is one, and can then agree on today's.
        made = 0 if coupling.checkpoint_every else max(e.made for e in said if e.differs)
    return max(made, *(each.kept_from for each in said))
