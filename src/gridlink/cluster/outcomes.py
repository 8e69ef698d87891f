"""Whether a launched rank has finished or is missing, which its task's status cannot say.

A pipe hides a crash behind the status 0, and a launcher may outlive its ranks. So the policy
asks here, and the answer rests on what the ranks' own brokers have seen.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from gridlink.cluster.diagnosis.collector import WaitCollector
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.rank_registry import RankRegistry
from gridlink.config.coupling import couplings
from gridlink.config.cuts import ending_at
from gridlink.config.times.periods import next_due
from gridlink.wire import messages as m
from gridlink.wire.status import RankStatus, Status

UNJOINED = "had not joined"
_ENDINGS = ("EndOfStream", "RunStopped")
"""A program may leave its `with` block by these, and has then done all that it can."""
_Times = dict[tuple[str, str], int]
"""By component and output."""


class Exits(NamedTuple):
    """The tasks of these ranks have given the status 0."""

    ranks: dict[str, list[int]]
    must_close: list[str]
    """The components whose programs cannot end well without a close."""


@dataclass
class Verdict:
    missing: dict[str, dict[int, str]] = field(default_factory=dict)
    """By component and rank, why it has not finished."""
    sure: bool = True
    """False if a later survey may show more."""
    reading: set[str] = field(default_factory=set)
    """The components of which one of these ranks has reads or a checkpoint left in this job."""


class Outcomes:
    def __init__(
        self, view: ClusterMetadata, registry: RankRegistry, collector: WaitCollector
    ) -> None:
        self._view, self._registry, self._collector = view, registry, collector
        self._limits: tuple[Status, _Times, _Times] | None = None

    def review(self) -> None:
        """A process that lives on has meant its close, unless a sibling's crash is the cause."""
        for component, ranks in self._registry.overdue_closes().items():
            self._collector.inquire(partial(self._confirm_closes, component, ranks))

    def _confirm_closes(self, component: str, ranks: dict[int, int], status: Status) -> None:
        own = filter(self._is_present, status.ranks_of(component))
        run = self._view.run
        if not (run.stopping or run.waking or any(r.state in ("lost", "absent") for r in own)):
            self._registry.confirm_closes(component, ranks)

    def verdict(self, request: Exits, status: Status) -> Verdict:
        view, verdict = self._view, Verdict()
        run = ending_at(view.spec, view.run.job.end if view.run.job else 0)
        wired = couplings(run.components).values()
        ends, saved = self._first_unputs(status)

        def unread(rank: RankStatus, limits: _Times = ends) -> dict[str, int]:
            """By input, its next read, if that is due in this job and its puts are before these."""
            found = {}
            for each in () if has_detached(rank) else wired:
                if each.consumer == rank.component:
                    time = max(rank.inputs.get(each.name, 0), each.first)
                    limit = limits.get((each.producer, each.input.output), m.ANY)
                    is_due = time < (run.end or m.ANY) and each.exists(time)
                    is_due = is_due and view.has_member(each, time)
                    if is_due and each.window(time)[1] < limit:
                        found[each.name] = rank.inputs.get(each.name, 0)
            return found

        def unput(rank: RankStatus) -> list[int]:
            outputs = run.components[rank.component].outputs
            return [t for name in outputs if (t := rank.outputs.get(name, 0)) < run.end]

        def has_detached(rank: RankStatus) -> bool:
            record = view.components[rank.component]
            return record.detached or rank.rank in record.detached_ranks | record.detaching.keys()

        def lacks_checkpoint(rank: RankStatus) -> bool:
            """At the run's very end, none is due after a close, or in a later job."""
            every = run.components[rank.component].checkpoint_every
            last = max(view.components[rank.component].checkpoint, run.begin)
            is_over = (rank.ended or rank.is_old) and run.end == view.spec.end
            return bool(every) and next_due(every, last) < run.end + (not is_over)

        def why_missing(rank: RankStatus) -> str:
            """For one that has joined. Its supervisor looks at the rank's own exit status."""
            outputs = run.components[rank.component].outputs
            if rank.state == "absent" and not rank.pid and not self._is_lost(rank):
                verdict.sure = False
                return "cannot be shown to have finished, since its brokers do not answer"
            if rank.state in ("absent", "closed") or rank.parting in _ENDINGS:
                return ""
            verdict.sure &= rank.state == "lost"  # Or its last words may be on their way.
            reads = not has_detached(rank)
            inputs = [c for c in wired if reads and c.consumer == rank.component]
            harmless = ["", "GeneratorExit", *["StepReleased"] * (not reads)]
            has_read_all = inputs and not (unread(rank) or outputs) and rank.parting != "SystemExit"
            if not (rank.parting in harmless or has_read_all):
                return f"had left on {rank.parting}"
            if rank.component in request.must_close:
                return "had not ended its coupling"
            # A program may leave a stream alone, which then falls behind its last call.
            left, now = [*unread(rank).values(), *unput(rank)], (rank.time or 0) + bool(outputs)
            has_ended_none = len(left) == len(inputs) + len(outputs)
            is_short = run.end and left and (has_ended_none or max(left) >= now)
            return f"had neither closed its link nor reached t={run.end}" if is_short else ""

        def must_join(rank: RankStatus) -> bool:
            """Every rank must, unless an earlier life has finished all the work that there is."""
            spec, record = run.components[rank.component], view.components[rank.component]
            if view.is_dropped(rank.component):
                return False
            if not rank.life:
                return bool(spec.outputs or (spec.inputs and not record.detached))
            if not rank.replaced:
                return False
            if not self._registry.has_finished(rank.component, rank.rank):
                return True
            puts_on = spec.outputs and len(unput(rank)) == len(spec.outputs)
            is_unsaved = lacks_checkpoint(rank) and bool(spec.outputs or not has_detached(rank))
            return bool(puts_on or is_unsaved or unread(rank, ends if run.end else saved))

        named = (rank for each in request.ranks.items() for rank in status.ranks_of(*each))
        for rank in () if view.run.stopping else named:
            name = rank.component
            if self._registry.has_left(name, rank.rank):
                continue
            if why := why_missing(rank) if self._is_present(rank) else UNJOINED * must_join(rank):
                verdict.missing.setdefault(name, {})[rank.rank] = why
            takes_part = run.components[name].inputs and not view.components[name].detached
            if takes_part and (unread(rank) or lacks_checkpoint(rank)):
                verdict.reading.add(name)
        return verdict

    def _first_unputs(self, status: Status) -> tuple[_Times, _Times]:
        """Among the ranks that have ended, and among all. Each share's launcher needs the same."""
        if not (self._limits and self._limits[0] is status):
            ended = (rank for rank in status.ranks if rank.ended)
            self._limits = status, _first_unput(ended), _first_unput(status.ranks)
        return self._limits[1:]

    def _is_present(self, rank: RankStatus) -> bool:
        """Whether its task's present start has joined. One that finds its work done need not."""
        is_supervised = self._view.components[rank.component].supervised(self._view.run)
        return bool(is_supervised and rank.life) and not rank.replaced

    def _is_lost(self, rank: RankStatus) -> bool:
        """Then the run goes back, or fails, whatever the rank has done."""
        shard = self._registry.ranks(rank.component).shards[rank.rank]
        return bool(self._view.placements[shard].lost)


def _first_unput(ranks: Iterable[RankStatus]) -> _Times:
    found: _Times = {}
    for rank in ranks:
        for name, time in rank.outputs.items():
            found[rank.component, name] = min(time, found.get((rank.component, name), time))
    return found
