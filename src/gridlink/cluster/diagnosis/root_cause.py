"""What lies at the end of a chain of waits: its state in words, its error, and when that is due."""

from dataclasses import dataclass, field
from math import inf
from typing import NamedTuple

from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.rank_registry import RankRegistry
from gridlink.config.coupling import Coupling
from gridlink.config.spec import own_program
from gridlink.wire.messages import Headway
from gridlink.wire.records import NO_ROOM, not_back, stalled_disks
from gridlink.wire.report import Failure, RankReport, WaitEdge
from gridlink.wire.status import CauseKind

Rank = tuple[str, int]
_GRACE = 3.0
_GRACE_A_SHARD = 0.025


class Waiter(NamedTuple):
    key: Rank
    poll: str = ""
    """The input that it polls, unless this stands for the call that the rank is blocked in."""


@dataclass(eq=False)
class Root:
    kind: CauseKind
    component: str
    rank: int
    time: int
    state: str
    """Completes "…, which"."""
    failure: Failure | None = None
    left: float = inf
    """Seconds until those who wait raise `failure`."""
    idle: float = 0.0
    waiters: list[Waiter] = field(default_factory=list)
    coupling: str = ""
    """The one that it holds up, if it is a rank."""
    in_transit: bool = False
    """Whether it is only an answer that has not come, from brokers that are up."""
    closed_life: int = 0
    """If it has closed short of the cut that a put waits for."""

    @property
    def due(self) -> bool:
        return self.left <= 0


@dataclass
class Findings:
    """All that one survey shows."""

    ranks: dict[Rank, RankReport]
    wait_edges: list[WaitEdge]
    unserved: dict[str, float]
    """For how long each shard has been without two working holders."""
    stalled: dict[str, float] = field(default_factory=dict)
    """For how long each has waited for its disks."""
    headway: dict[str, Headway] = field(default_factory=dict)
    workers_quiet: dict[str, float] = field(default_factory=dict)
    disk_errors: dict[str, str] = field(default_factory=dict)
    """By broker."""

    def quiet(self, shard: str) -> float:
        """Seconds since its holders' long work last advanced."""
        return self.headway[shard].quiet if shard in self.headway else inf


class RootCauseClassifier:
    def __init__(self, view: ClusterMetadata, registry: RankRegistry, findings: Findings) -> None:
        self._view, self._registry, self._findings = view, registry, findings
        self._ranks, self._unserved = findings.ranks, findings.unserved
        self.stalled = {s: t for s, t in findings.stalled.items() if s not in self._unserved}
        self._at_work: set[str] | None = None
        self._unread: dict[str, bool] = {}
        self.grace = min(view.spec.lost / 2, _GRACE + _GRACE_A_SHARD * len(view.placements))
        """For how long brokers that are not known to have failed count as only slow."""

    def rank(self, key: Rank, coupling: Coupling, puts: bool, time: int, waited: float) -> Root:
        """A rank that waits for nobody, and holds up a put or a get."""
        spec, report = self._view.spec, self._ranks.get(key)
        shard = self._registry.ranks(key[0]).shards[key[1]]
        if shard in self._unserved and (report is None or not report.away):
            return self.unreachable(key, shard, time)
        if report is None or not report.joined:
            state = "has not joined"
            is_open = self._view.components[key[0]].registration == "open"
            if is_open and key[0] == coupling.producer and key[0] in (spec.carryovers or ()):
                state += " since the run was edited, as it must for its saved steps to be read"
            return _failing("absent", key, time, state, "PeerStalled", inf)
        where = f"process {report.pid} on {report.host}"
        if puts and (report.closed or report.wait) and (why := report.unplanned.get(coupling.name)):
            state = f'has no plan for "{coupling.name}": {why.text.rstrip(".")}'
            return _failing("brokers", key, time, state, why.kind, 0)
        if report.closed:
            return self._closed(key, coupling, puts, time, waited)
        if report.away != 0:
            return self._departed(key, report, time, where)
        if shard in self.stalled and not puts:
            return self.disks(key, shard, time)
        if report.reason:
            where += f": {report.reason}"
        if not puts:
            time = report.outputs.get(coupling.input.output, time)
            state = f'is alive ({where}) but has not put "{coupling.input.output}" at t={time}'
            if failing := self._failing_disk(shard):
                state += f", while {failing}"
            left = spec.stalled - report.idle
            root = _failing("computing", key, time, state, "PeerStalled", left)
            root.idle = report.idle
            return root
        unread, count = report.inputs.get(coupling.name, 0), coupling.input.max_behind
        state = f'is {count} read{"s" * (count > 1)} of "{coupling.name}" behind, at t={unread}'
        if coupling.held_from(unread) > time:
            state = "is two intervals overdue with its checkpoint"
        return Root("behind", *key, unread, f"{state} ({where})")

    def unvouched(self, key: Rank, coupling: Coupling, time: int, waited: float) -> Root:
        """A rank that waits for nobody, while its peers' new puts are withheld until it vouches."""
        root, report = self.rank(key, coupling, False, time, waited), self._ranks.get(key)
        state, error, left = root.state, root.failure.kind if root.failure else "", root.left
        if report and root.kind == "computing":
            reason = f": {report.reason}" if report.reason else ""
            state = f"is alive (process {report.pid} on {report.host}{reason})"
        elif report and root.kind == "closed":
            error, left = "PeerLost", self._view.spec.lost - min(waited, report.away or report.idle)
        elif root.due:  # It has left on an error that says more.
            return root
        state += (
            f', and has yet to vouch for its puts of "{coupling.input.output}" from t={time}. '
            f"{key[0]} has restarted, so its ranks' new puts are served only once the others have "
            "repeated their saved ones, or have gone on past them, as by asking next_time(output) "
            "before a get"
        )
        found = _failing(root.kind, key, time, state, error, left)
        found.idle = root.idle
        return found

    def short_of_cut(self, key: Rank, coupling: Coupling, time: int, waited: float) -> Root:
        """A rank that waits for nobody, while a put waits for the run's next cut."""
        report = self._ranks.get(key)
        if report and report.closed and not report.is_old:
            return Root("closed", *key, time, "has closed", closed_life=report.life)
        if report and report.joined and not report.closed and report.away == 0:
            where = f"process {report.pid} on {report.host}"
            return Root("behind", *key, time, f"has yet to come to the run's next cut ({where})")
        return self.rank(key, coupling, True, time, waited)

    def _closed(self, key: Rank, coupling: Coupling, puts: bool, time: int, waited: float) -> Root:
        """A get will soon have the end of the stream, and a put will soon pass a guest."""
        if not puts or self._view.is_guest(key[0]):
            return Root("closed", *key, time, "has closed")
        checkpoint = self._view.components[key[0]].checkpoint
        overdue = coupling.checkpoint_every and coupling.overdue_from(checkpoint) <= time
        state = (
            f'{NO_ROOM} of "{coupling.name}" for it. If it is done for good, give `gridlink detach '
            f"{key[0]}`, call link.detach(), or set its detach_on_close"
        )
        if overdue and self._is_at_work(key[0]):
            state = "has closed, though no checkpoint of its component can be complete without it"
        spec, report = self._view.spec, self._ranks[key]
        # A new job may have begun, in which it is yet to join.
        may_pass = report.is_old or self._registry.is_leaving(*key, report.life)
        error, most = ("PeerStalled", spec.stalled) if may_pass else ("PeerLost", spec.lost)
        left = most - min(waited, report.away or report.idle)
        if self._is_an_unread_stand_in(coupling.producer):
            left = 0
        return _failing("closed", key, time, state, error, left)

    def _is_an_unread_stand_in(self, producer: str) -> bool:
        """Whether all its readers have exited well. It ends its job on the put's error."""
        view = self._view
        if producer not in self._unread:
            readers = {c.consumer for c in view.couplings.values() if c.producer == producer}
            self._unread[producer] = own_program(view.specs[producer]) == "stand-in" and all(
                view.has_exited(name, rank, life)
                for name in readers
                for rank, life in enumerate(self._registry.ranks(name).lives)
            )
        return self._unread[producer]

    def left_to_join(self, component: str, waited: float) -> float:
        """A guest none of whose ranks has been heard of for `lost` has died as it attached."""
        spec = self._view.spec
        if not self._view.is_guest(component) or self._is_at_work(component):
            return spec.stalled - waited
        ranks = range(self._view.specs[component].ranks)
        reports = (self._ranks.get((component, rank)) for rank in ranks)
        away = min([waited, *(report.away or report.idle for report in reports if report)])
        return min(spec.stalled - waited, spec.lost - away)

    def _is_at_work(self, component: str) -> bool:
        if self._at_work is None:
            reports = self._ranks.values()
            self._at_work = {r.component for r in reports if r.away == 0 and not r.closed}
        return component in self._at_work

    def unreachable(self, key: Rank, shard: str, time: int) -> Root:
        if why := self._view.placements[shard].lost:
            return _failing("brokers", key, time, f"has lost its steps: {why}", "DataLost", 0)
        placement, lost = self._view.placements[shard], self._view.spec.lost
        unserved, quiet = self._unserved.get(shard, -inf), self._findings.quiet(shard)
        left = self.left(unserved, quiet, lost)
        if quiet < min(unserved, lost / 2) and placement.holders:
            return self.advancing(key, time, self._findings.headway[shard].work, left)
        if placement.awaits:
            state = f"cannot go on: {not_back(placement.awaits)}"
            return _failing("brokers", key, time, state, "PeerLost", left)
        starting = not placement.complete or placement.complete_in < self._view.run.generation
        if starting and lost - left < self.grace:
            return Root("absent", *key, time, "is joining, and is being given its two brokers")
        names = self._names(shard) or "there are fewer than two"
        state = f"cannot be reached through its brokers ({names})"
        if failing := self._failing_disk(shard):
            state = f"cannot go on, since {failing}"
        return _failing("brokers", key, time, state, "PeerLost", left)

    def left(self, waited: float, quiet: float, allowed: float) -> float:
        """Only time without progress counts against `allowed`. `stalled` caps the whole wait."""
        return min(allowed - min(waited, quiet), max(allowed, self._view.spec.stalled) - waited)

    def advancing(self, key: Rank, time: int, work: str, left: float) -> Root:
        return _failing("brokers", key, time, f"is held up while {work}", "PeerStalled", left)

    def disks(self, key: Rank, shard: str, time: int) -> Root:
        state = f"is held up by {stalled_disks(self._view.placements[shard])}"
        left = self._view.spec.stalled - self.stalled[shard]
        return _failing("brokers", key, time, state, "PeerStalled", left)

    def slow(self, key: Rank, shard: str, time: int) -> Root:
        """Nothing is known to be wrong with the shard, but its answer has not come."""
        state = f"has brokers ({self._names(shard)}) that are slow to answer"
        return Root("computing", *key, time, state)

    def _failing_disk(self, shard: str) -> str:
        """One of its holders', or any broker's if it has none."""
        errors = self._findings.disk_errors
        names = [holder.name for holder in self._view.placements[shard].holders] or sorted(errors)
        failing = (name for name in names if errors.get(name))
        return next((f"the disk of broker {name} fails ({errors[name]})" for name in failing), "")

    def _names(self, shard: str) -> str:
        return " and ".join(holder.name for holder in self._view.placements[shard].holders)

    def _departed(self, key: Rank, report: RankReport, time: int, where: str) -> Root:
        away = report.idle if report.away is None else report.away
        if self._registry.is_restarting(*key, report.life):
            state = f"is being restarted by its supervisor (it was {where})"
            return _failing("lost", key, time, state, "PeerStalled", self._view.spec.stalled - away)
        left = self._view.spec.lost - away
        cause = report.exit_cause
        # A rank says that at each failed wait, and may live on. A guest would be dropped for it.
        trusted = not self._view.is_guest(key[0])
        if trusted and cause and cause.component and not self._recovered(cause, key):
            state = f"left because of {cause.kind}: {cause.text.rstrip('.')}"
            return Root("lost", *key, time, state, cause, 0)
        how = f"left on {cause.kind}: {cause.text.rstrip('.')}" if cause else "is gone"
        return _failing("lost", key, time, f"has no process ({where} {how})", "PeerLost", left)

    def _recovered(self, cause: Failure, key: Rank) -> bool:
        """Whether the rank on whose account another left has since come back."""
        report = self._ranks.get((cause.component or "", cause.rank or 0))
        back = bool(report and report.away == 0 and report.idle < (self._ranks[key].away or 0))
        return back and cause.kind in ("PeerLost", "PeerStalled", "EndOfStream")


def _failing(kind: CauseKind, key: Rank, time: int, state: str, error: str, left: float) -> Root:
    text = f"it waits for {key[0]} rank {key[1]}, which {state}."
    if error == "PeerStalled":
        text += " If it is only slow, raise timeouts.stalled."
    return Root(kind, *key, time, state, Failure(error, text, *key, time), left)
