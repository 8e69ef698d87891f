"""Agrees on the read from which an input goes by today's weights, if it began with others.

Shards, or parts of a merge, that chose alone would give one read both. Each reports before it
serves a read, and again to each new coordinator, so only the outcome is stored.
protocol/changeover.m is the model.

The read from which means are bounded is agreed with the same reports, by the same rule: it is the
first that no rank may have made. The plan is the same on both sides of it.

Before either, the shards of an input that may lose a total agree that it loses none.
"""

import logging
from collections.abc import Callable, Collection, Container, Sequence

from msgspec.structs import replace

from gridlink.cluster.metadata import ClusterMetadata
from gridlink.config.coupling import Coupling
from gridlink.plan.losses.question import may_lose
from gridlink.plan.vectors_and_totals import (
    bounded_revision,
    has_bounds,
    plan_name,
    todays_revision,
)
from gridlink.upgrade.weights import first_revision
from gridlink.wire import messages as m
from gridlink.wire.records import Changeover, ComponentRecord

log = logging.getLogger(__name__)


def is_agreed(record: ComponentRecord, coupling: Coupling) -> bool:
    """A gained `vectors` or `extensive` makes another plan, which may need other cells."""
    if record.revision >= todays_revision(coupling):
        return True
    return record.weights_of(coupling.name).plan == plan_name(coupling)


def awaits_bounds(record: ComponentRecord, coupling: Coupling) -> bool:
    """Whether its shards have yet to agree on its `first_bounded` read."""
    is_earlier = record.revision < bounded_revision() and has_bounds(coupling)
    return is_earlier and bounded_revision() not in record.weights_of(coupling.name).starts


def is_settled(record: ComponentRecord, coupling: Coupling) -> bool:
    """Whether it is known how each of its reads is made."""
    return is_agreed(record, coupling) and not awaits_bounds(record, coupling)


def first_bounded(record: ComponentRecord, coupling: Coupling, rewinds: Sequence[int]) -> int:
    """Of a settled input. Its earlier reads keep the round-off of an earlier release."""
    return _starts(record.weights_of(coupling.name), coupling, rewinds).get(bounded_revision(), 0)


def awaits_search(record: ComponentRecord, coupling: Coupling) -> bool:
    """Whether the input's shards have yet to agree that it loses nothing at a coast."""
    is_done = record.weights_of(coupling.name).strays_checked
    return may_lose(coupling) and is_done != plan_name(coupling)


def are_all_agreed(view: ClusterMetadata) -> bool:
    """False too while a map is refused, and until the coordinator's records have come."""
    sealed = ((view.components[c.consumer], c) for c in view.couplings.values() if view.sealed(c))
    agreed = all(is_agreed(r, each) and not r.weights_of(each.name).refusal for r, each in sealed)
    return agreed and bool(view.run.identity.run)


def agreeing_with(view: ClusterMetadata, key: str) -> list[Coupling]:
    """The couplings that await one changeover: this one, and any other parts of its merge."""
    coupling, whole = view.couplings.get(key), key.split(".")[:2]
    if not coupling or is_settled(record := view.components[coupling.consumer], coupling):
        return []
    parts = (each for each in view.couplings.values() if each.key.split(".")[:2] == whole)
    return [each for each in parts if not is_settled(record, each)]


def reads_by_revision(
    record: ComponentRecord, coupling: Coupling, rewinds: Sequence[int], stored: Container[int]
) -> dict[int, range]:
    """In order, for a shard with plans of the `stored` revisions. Some may serve no read."""
    starts = {min(first_revision(record, coupling.name, stored), todays_revision(coupling)): 0}
    starts |= _starts(record.weights_of(coupling.name), coupling, rewinds)
    starts = {each: start for each, start in starts.items() if each <= todays_revision(coupling)}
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
        self._searches: dict[tuple[str, int], dict[str, str]] = {}
        """Likewise, why each shard would have the input state `strays`, or "" if it would not."""

    def hear(self, report: m.ReportWeights) -> None:
        if report.strays is not None:
            searches = self._searches.setdefault((report.coupling, report.fence), {})
            searches[report.shard] = report.strays
            return self._conclude_search(report.coupling, report.fence)
        self._reports.setdefault((report.coupling, report.fence), {})[report.shard] = report
        self._consider(report.coupling, report.fence)

    def review(self) -> None:
        """The last shard that was awaited may have been lost."""
        for key, fence in list(self._reports):
            self._consider(key, fence)
        for key, fence in list(self._searches):
            self._conclude_search(key, fence)

    def _conclude_search(self, key: str, fence: int) -> None:
        """A refusal lasts for one job, since the next one's run file may state `strays`."""
        view, said = self._view, self._searches[key, fence]
        coupling = view.couplings.get(key) if fence == view.run.fence else None
        if not (coupling and awaits_search(record := view.components[coupling.consumer], coupling)):
            del self._searches[key, fence]
        elif all(shard in said or view.placements[shard].lost for shard in record.shards):
            del self._searches[key, fence]
            if (last := record.weights_of(coupling.name)).impasse_in(fence):
                return
            if refusal := max(said.values()):
                last = replace(last, impasse=(fence, refusal))
            else:
                last = replace(last, strays_checked=plan_name(coupling))
            weights = record.weights | {coupling.name: last}
            self._publish(f"component/{coupling.consumer}", replace(record, weights=weights))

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
                self._publish(f"component/{consumer}", self._settled(record, parts, said))

    def _settled(
        self, record: ComponentRecord, parts: list[Coupling], said: list[m.ReportWeights]
    ) -> ComponentRecord:
        """With the changeover of the weights, if there is one, and then that of the bounds."""
        run, replanned = self._view.run, [part for part in parts if not is_agreed(record, part)]
        if keys := {part.key for part in replanned}:
            decided = self._decide(record, replanned, [e for e in said if e.coupling in keys])
            record = replace(record, weights=record.weights | decided)
            if impasse := next(
                filter(None, (e.impasse_in(run.fence) for e in decided.values())), ""
            ):
                stuck = {
                    part.name: replace(record.weights_of(part.name), impasse=(run.fence, impasse))
                    for part in parts
                }
                return replace(record, weights=record.weights | stuck)
        differs = any(each.has_sums for each in said)
        made, found = max(each.perhaps_made for each in said) if differs else 0, {}
        for part in (part for part in parts if awaits_bounds(record, part)):
            starts = _starts(last := record.weights_of(part.name), part, run.rewinds)
            starts[bounded_revision()] = made
            found[part.name] = replace(last, starts=starts, history=run.history)
        return replace(record, weights=record.weights | found)

    def _decide(
        self, record: ComponentRecord, parts: list[Coupling], said: list[m.ReportWeights]
    ) -> dict[str, Changeover]:
        run, found = self._view.run, {}
        today = {part.name: todays_revision(part) for part in parts}
        lasts = {part.name: record.weights_of(part.name) for part in parts}
        starts = {part.name: _starts(lasts[part.name], part, run.rewinds) for part in parts}
        agreed_before = min([each.pop(today[name], m.ANY) for name, each in starts.items()])
        earlier = (at for name, each in starts.items() for r, at in each.items() if r < today[name])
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
                strays_checked=last.strays_checked,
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
