"""Agrees on the read from which an input goes by today's weights, if it began with others.

Shards, or parts of a merge, that chose alone would give one read both. Each reports before it
serves a read, and again to each new coordinator, so only the outcome is stored.
protocol/changeover.m is the model.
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
    if record.revision >= todays_revision(coupling):
        return True
    return record.weights_of(coupling.name).plan == plan_name(coupling)


def are_all_agreed(view: ClusterMetadata) -> bool:
    """False too while a map is refused, and until the coordinator's records have come."""
    sealed = ((view.components[c.consumer], c) for c in view.couplings.values() if view.sealed(c))
    agreed = all(is_agreed(r, each) and not r.weights_of(each.name).refusal for r, each in sealed)
    return agreed and bool(view.run.identity.run)


def agreeing_with(view: ClusterMetadata, key: str) -> list[Coupling]:
    """The couplings that await one changeover: this one, and any other parts of its merge."""
    coupling, whole = view.couplings.get(key), key.split(".")[:2]
    if not coupling or is_agreed(record := view.components[coupling.consumer], coupling):
        return []
    parts = (each for each in view.couplings.values() if each.key.split(".")[:2] == whole)
    return [each for each in parts if not is_agreed(record, each)]


def reads_by_revision(
    record: ComponentRecord, coupling: Coupling, rewinds: Sequence[int], stored: Container[int]
) -> dict[int, range]:
    """In order, for a shard with plans of the `stored` revisions. Some may serve no read."""
    starts = {min(first_revision(record, coupling.name, stored), todays_revision(coupling)): 0}
    starts |= _starts(record.weights_of(coupling.name), coupling, rewinds)
    ends = [*starts.values(), m.ANY][1:]
    return {each: range(starts[each], end) for each, end in zip(starts, ends, strict=True)}


def _starts(agreed: Changeover, coupling: Coupling, rewinds: Sequence[int]) -> dict[int, int]:
    """No rank has made the reads after a rewind's cut, and a cut keeps the cells of all ranks."""
    latest = m.ANY
    for cut in () if m.ANY in agreed.starts.values() else rewinds[agreed.history :]:
        whole_from = min(agreed.whole_from, coupling.first_from(coupling.output.boundary(cut)))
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
        view, heard = self._view, self._reports
        if fence != view.run.fence or not (parts := agreeing_with(view, key)):
            heard.pop((key, fence), None)
            return
        record = view.components[consumer := parts[0].consumer]
        if all(
            shard in heard.get((part.key, fence), ()) or view.placements[shard].lost
            for part in parts
            for shard in record.shards
        ) and all((part.key, fence) in heard for part in parts):
            said = [each for part in parts for each in heard.pop((part.key, fence)).values()]
            if not record.weights_of(parts[0].name).impasse_in(fence):
                weights = record.weights | self._decide(record, parts, said)
                self._publish(f"component/{consumer}", replace(record, weights=weights))

    def _decide(
        self, record: ComponentRecord, parts: list[Coupling], said: list[m.ReportWeights]
    ) -> dict[str, Changeover]:
        run, found = self._view.run, {}
        today = {part.name: todays_revision(part) for part in parts}
        lasts = {part.name: record.weights_of(part.name) for part in parts}
        starts = {part.name: _starts(lasts[part.name], part, run.rewinds) for part in parts}
        agreed_before = min([each.pop(today[name], m.ANY) for name, each in starts.items()])
        earlier = (start for each in starts.values() for start in each.values())
        start = min(agreed_before, max([_first_new_read(parts[0], said), *earlier]))
        refusal = max(each.refusal for each in said)
        for each in said:
            if each.unserved and (refusal or each.lost_its_plan or each.wanted < start):
                impasse = run.fence, refusal or each.unserved
                return {name: replace(last, impasse=impasse) for name, last in lasts.items()}
        for part in parts:
            last, own = lasts[part.name], [each for each in said if each.coupling == part.key]
            if any(each.differs for each in own) and not refusal and start < m.ANY:
                log.warning(
                    "%s is planned again, and has corrected weights from its read at t=%d on.",
                    part.key,
                    max(start, part.first),
                )
            found[part.name] = Changeover(
                plan=plan_name(part),
                starts=starts[part.name] | {today[part.name]: start},
                history=run.history,
                refusal=max(each.refusal for each in own),
                whole_from=max(last.whole_from, *(each.whole_from for each in own)),
                verdict=last.verdict,
            )
        return found


def _first_new_read(coupling: Coupling, said: Collection[m.ReportWeights]) -> int:
    """The first that no rank has made with other weights, and whose cells were kept."""
    unserved = {each.shard for each in said if each.unserved}  # A get needs all parts' plans.
    if not (differing := [each for each in said if each.differs and each.shard not in unserved]):
        made = 0
    elif not unserved:
        made = max(each.perhaps_made for each in said)
    else:  # All ranks go back to a checkpoint, if there is one, and can then agree on today's.
        made = 0 if coupling.checkpoint_every else max(each.made for each in differing)
    return max(made, *(each.kept_from for each in said))
