"""Which supervised ranks hang.

By default, only one that a get has long waited for does. A slow reader is waited for, since a
restart might lose the frame in its hands, unless its component has a limit of its own.
"""

from collections.abc import Iterable
from math import inf

from gridlink.cluster.diagnosis.root_cause import Findings, Rank, Root
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.rank_registry import RankRegistry
from gridlink.wire.report import SUSPENDED

_SOON = 1.0
_LOOKS = 4
"""Surveys within a component's own limit."""


class Hangs:
    def __init__(self, view: ClusterMetadata, registry: RankRegistry) -> None:
        self._view, self._registry = view, registry
        self._stood_since: dict[Rank, tuple[object, float]] = {}
        """How far each rank had come when it was last looked at, and since when."""
        self._hung: dict[Rank, tuple[int, float]] = {}
        """Its life, and the seconds for which it has stood still."""
        self._minded_at = 0.0

    def hung(self) -> dict[Rank, float]:
        return {
            (component, rank): seconds
            for (component, rank), (life, seconds) in self._hung.items()
            if life == self._registry.ranks(component).lives[rank]
            if not self._registry.is_replaced(component, rank, life)
        }

    def is_look_due(self, now: float) -> bool:
        """A rank with a limit of its own may hang while no wait causes a survey."""
        limits = [spec.stalled for spec in self._view.spec.components.values() if spec.stalled]
        return now >= self._minded_at + min(limits, default=inf) / _LOOKS

    def mind(self, roots: Iterable[Root], findings: Findings, now: float) -> None:
        """Note the hangs, and put off the error of those who wait for a rank that will restart.

        A debugger on any rank stops its whole component's clock, since MPI peers wait for it.
        """
        run, self._hung, self._minded_at = self._view.spec, {}, now
        debugged = {each.component for each in findings.ranks.values() if each.reason == SUSPENDED}
        awaiting: dict[Rank, list[Root]] = {key: [] for key in self._with_own_limit(findings)}
        for root in roots:
            key, spec = (root.component, root.rank), run.components.get(root.component)
            if spec and spec.command and root.kind == "computing" and root.failure:
                awaiting.setdefault(key, []).append(root)
            elif spec and spec.command and root.kind == "behind" and spec.stalled:
                awaiting.setdefault(key, [])
        self._stood_since = {
            key: each
            for key, each in self._stood_since.items()
            if key[0] not in debugged and (key in awaiting or not run.components[key[0]].stalled)
        }
        for key in sorted(awaiting.keys() & findings.ranks.keys()):
            report, spec = findings.ranks[key], run.components[key[0]]
            position = report.life, report.outputs, report.inputs
            before, since = self._stood_since.get(key, (None, now))
            if before != position or self._waits_for_brokers(key, findings):
                since = now
            self._stood_since[key] = position, since
            left = (spec.stalled or run.stalled) - min(report.idle, now - since)
            if left <= 0 and spec.can_restart:
                self._hung[key], left = (report.life, report.idle), _SOON
            for root in awaiting[key]:
                root.left = left

    def _with_own_limit(self, findings: Findings) -> list[Rank]:
        """Those at work. While one rank is in a call, its peers may be waiting for it in MPI."""
        view, reports = self._view, findings.ranks.values()
        waiting = {each.component for each in reports if each.waits}
        names = {n for n, spec in view.spec.components.items() if spec.stalled and spec.command}
        return [
            (each.component, each.rank)
            for each in reports
            if each.component in names and each.component not in waiting
            if each.joined and each.away == 0 and not each.closed
            for record in [view.components[each.component]]
            if not (record.detached or each.rank in {*record.detached_ranks, *record.detaching})
        ]

    def _waits_for_brokers(self, key: Rank, findings: Findings) -> bool:
        shard = self._registry.ranks(key[0]).shards[key[1]]
        return shard in findings.stalled or shard in findings.unserved

    def forget(self) -> None:
        self._hung = {}
