"""Which supervised ranks hang.

By default, only one whose partners would now get `PeerStalled` does. A slow reader is waited for,
since a restart might lose the frame in its hands, unless its component has a limit of its own.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from math import inf

from gridlink.cluster.diagnosis.root_cause import Findings, Rank, Root
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.policy.facts import Hang
from gridlink.cluster.rank_registry import RankRegistry
from gridlink.cluster.walks import Walk
from gridlink.wire.job import TaskRecord
from gridlink.wire.report import SUSPENDED

_SOON = 1.0
_LOOKS = 4
"""Surveys within a component's own limit."""


class Hangs:
    def __init__(self, view: ClusterMetadata, registry: RankRegistry) -> None:
        self._view, self._registry = view, registry
        self._stood_since: dict[Rank, tuple[object, float]] = {}
        """How far each rank had come when it was last looked at, and since when."""
        self._minded_at = 0.0
        self.found: dict[Rank, Hang] = {}

    def is_look_due(self, now: float) -> bool:
        """A rank with a limit of its own may hang while no wait causes a survey."""
        limits = [spec.stalled for spec in self._view.spec.components.values() if spec.stalled]
        return now >= self._minded_at + min(limits, default=inf) / _LOOKS

    def mind(
        self,
        roots: Collection[Root],
        findings: Findings,
        task_of: Callable[[Rank], TaskRecord | None],
        now: float,
    ) -> Walk[None]:
        """Note the hangs, and put off the error of those who wait for a rank that will restart.

        A debugger on any rank stops its whole component's clock, since MPI peers wait for it.
        """
        run, found, self._minded_at = self._view.spec, {}, now
        debugged = {each.component for each in findings.ranks.values() if each.reason == SUSPENDED}
        limits = {
            name: inf if name in debugged else spec.stalled or run.stalled
            for name, spec in run.components.items()
        }
        suspects = yield from self._suspects(roots, findings)
        held_up = yield from _held_up(roots, findings, limits)
        self._stood_since = {
            key: each
            for key, each in self._stood_since.items()
            if key[0] not in debugged and (key in suspects or not run.components[key[0]].stalled)
        }
        for key, own_roots in suspects.items():
            yield 1
            if not ((task := task_of(key)) and task.state in ("pending", "started")):
                continue
            spec, report = run.components[key[0]], findings.ranks.get(key)
            live = report if report and report.joined and report.away == 0 else None
            if not (live or spec.can_restart):
                continue
            position = task.start, live and (live.life, live.outputs, live.inputs)
            before, since = self._stood_since.get(key, (None, now))
            is_excused = (live and key[0] in held_up) or self._lacks_brokers(key, findings)
            if before != position or task.state == "pending" or is_excused:
                since = now
            self._stood_since[key] = position, since
            idle = min(now - since, live.idle if live else inf)
            own = spec.stalled or run.stalled
            left = (own if live else max(own, run.stalled)) - idle  # A start outlasts a step.
            if left <= 0 and spec.can_restart:
                what = "has made no call" if live else "has not joined"
                found[key], left = Hang(task.start, f"{what} for {idle:.0f} s"), _SOON
            for root in own_roots:
                root.left = left
        self.found = found

    def _suspects(self, roots: Iterable[Root], findings: Findings) -> Walk[dict[Rank, list[Root]]]:
        """Each with the waits that would end in `PeerStalled` on its account."""
        found: dict[Rank, list[Root]] = {}
        for key in self._with_own_limit(findings):
            found[key] = []
            yield 1
        for root in roots:
            key, spec = (root.component, root.rank), self._view.spec.components.get(root.component)
            stalls = root.failure is not None and root.failure.kind == "PeerStalled"
            if stalls and root.kind in ("computing", "absent", "lost"):
                found.setdefault(key, []).append(root)
            elif root.kind == "behind" and spec and spec.stalled:
                found.setdefault(key, [])
            yield 1
        return found

    def _with_own_limit(self, findings: Findings) -> Iterator[Rank]:
        """Those at work. While one rank is in a call, its peers may be waiting for it in MPI."""
        view, reports = self._view, findings.ranks.values()
        if not (names := {name for name, spec in view.spec.components.items() if spec.stalled}):
            return iter(())
        names -= {each.component for each in reports if each.wait or each.polls}
        return (
            (each.component, each.rank)
            for each in reports
            if each.component in names and each.joined and each.away == 0 and not each.closed
            for record in [view.components[each.component]]
            if not (record.detached or each.rank in {*record.detached_ranks, *record.detaching})
        )

    def _lacks_brokers(self, key: Rank, findings: Findings) -> bool:
        shard = self._registry.ranks(key[0]).shards[key[1]]
        return shard in findings.stalled or shard in findings.unserved


def _held_up(
    roots: Iterable[Root], findings: Findings, limits: Mapping[str, float]
) -> Walk[set[str]]:
    """The components whose idle ranks may be in MPI, behind a peer that has long been in a call.

    If such waits lead back to a component, only one with a longer limit excuses it.
    """
    awaited: dict[str, set[str]] = defaultdict(set)
    long_awaited: dict[str, set[str]] = defaultdict(set)
    for root in roots:
        cause = findings.ranks.get((root.component, root.rank))
        idle = cause.idle if cause and cause.away == 0 else inf
        for key, poll in root.waiters:
            if key[0] != root.component and key[0] in limits and root.component in limits:
                awaited[key[0]].add(root.component)
                wait = None if poll else findings.ranks[key].wait
                if wait and min(wait.seconds, idle) >= limits[key[0]] / 2:
                    long_awaited[key[0]].add(root.component)
            yield 1
    return {
        name
        for name, firsts in long_awaited.items()
        for other in _reached(awaited, firsts)
        if limits[other] > limits[name] or name not in _reached(awaited, [other])
    }


def _reached(edges: Mapping[str, set[str]], firsts: Iterable[str]) -> list[str]:
    found = [*firsts]
    for name in found:
        found += edges.get(name, set()).difference(found)
    return found
