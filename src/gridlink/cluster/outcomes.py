"""Whether a launched rank has finished or is missing, which its task's status cannot say.

A pipe hides a crash behind the status 0, and a launcher may outlive its ranks. So a supervisor
asks here, and the answer rests on what the ranks' own brokers have seen.
"""

from collections.abc import Callable
from functools import partial

from gridlink.cluster.diagnosis.collector import WaitCollector
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.rank_registry import RankRegistry
from gridlink.config.command_status import forgives, has_pipe, is_only_python
from gridlink.config.coupling import Coupling, couplings
from gridlink.config.cuts import ending_at
from gridlink.config.times.periods import next_due
from gridlink.wire import messages as m
from gridlink.wire.status import RankStatus, Status

UNJOINED = "had not joined, though it had steps left"
_ENDINGS = ("EndOfStream", "RunStopped")
"""A program may leave its `with` block by these, and has then done all that it can."""


class Outcomes:
    def __init__(
        self, view: ClusterMetadata, registry: RankRegistry, collector: WaitCollector
    ) -> None:
        self._view, self._registry, self._collector = view, registry, collector

    def judge(self, request: m.JudgeExits, send: Callable[[m.Reply], None]) -> None:
        for component, lives in request.meant.items():
            self._registry.note_meant_closes(component, lives)
        if not request.ranks:
            return send(m.ExitVerdict(request.ticket, {}))
        self._collector.inquire(lambda status: send(self._verdict(request, status)))

    def review(self) -> None:
        """A process that lives on has meant its close, unless a sibling's crash is the cause."""
        for component, ranks in self._registry.overdue_closes().items():
            self._collector.inquire(partial(self._confirm_closes, component, ranks))

    def _confirm_closes(self, component: str, ranks: dict[int, int], status: Status) -> None:
        own = (r for r in status.ranks if r.component == component and self._is_present(r))
        run = self._view.run
        if not (run.stopping or run.waking or any(r.state in ("lost", "absent") for r in own)):
            self._registry.confirm_closes(component, ranks)

    def _verdict(self, request: m.JudgeExits, status: Status) -> m.ExitVerdict:
        view, verdict = self._view, m.ExitVerdict(request.ticket, {})
        named = {name: set(ranks) for name, ranks in request.ranks.items()}
        run = ending_at(view.spec, view.run.job.end if view.run.job else 0)
        wired = couplings(run.components).values()
        ends: dict[tuple[str, str], int] = {}
        for rank in status.ranks:
            for name, unput in rank.outputs.items() if rank.ended else ():
                ends[rank.component, name] = min(unput, ends.get((rank.component, name), unput))

        def can_read(rank: RankStatus, coupling: Coupling, past_end: bool = False) -> bool:
            unread = max(rank.inputs.get(coupling.name, 0), coupling.first)
            end = ends.get((coupling.producer, coupling.input.output), m.ANY)
            due_at = coupling.window(unread)[1] if past_end else unread
            is_due = due_at < (run.end or m.ANY) and coupling.exists(unread)
            return is_due and coupling.window(unread)[1] < end

        def lacks_checkpoint(rank: RankStatus) -> bool:
            """At the run's very end, none is due after a close, or in a later job."""
            every = run.components[rank.component].checkpoint_every
            last = max(view.components[rank.component].checkpoint, run.begin)
            is_over = (rank.ended or rank.is_old) and run.end == view.spec.end
            return bool(every) and next_due(every, last) < run.end + (not is_over)

        def why_missing(rank: RankStatus) -> str:
            record, outputs = (
                view.components[rank.component],
                run.components[rank.component].outputs,
            )
            if rank.state == "absent" and not rank.pid and not self._is_lost(rank):
                verdict.sure = False
                return "cannot be shown to have finished, since its brokers do not answer"
            if rank.state == "absent" or rank.parting in _ENDINGS:
                return ""
            has_detached = rank.rank in record.detached_ranks or rank.rank in record.detaching
            reads = not (record.detached or has_detached)
            inputs = [c for c in wired if reads and c.consumer == rank.component]
            unread = [rank.inputs.get(c.name, 0) for c in inputs if can_read(rank, c)]
            unput = [t for name in outputs if (t := rank.outputs.get(name, 0)) < run.end]
            has_steps_left = unread or unput or (outputs and not run.end)
            suspicion = request.suspects.get(rank.component, {}).get(rank.rank, "")
            if rank.state == "closed":
                have_all_exited = len(named[rank.component]) == run.components[rank.component].ranks
                is_unsaved = have_all_exited and lacks_checkpoint(rank)
                return suspicion if has_steps_left or is_unsaved else ""
            verdict.sure &= rank.state == "lost"  # Or its last words may be on their way.
            harmless = ["", "GeneratorExit", *["StepReleased"] * (not reads)]
            has_read_all = inputs and not (unread or outputs) and rank.parting != "SystemExit"
            if not (rank.parting in harmless or has_read_all):
                return f"had left on {rank.parting}"
            if rank.component in request.must_close:
                return "had not ended its coupling"
            # A program may leave a stream alone, which then falls behind its last call.
            left, now = unread + unput, (rank.time or 0) + bool(outputs)
            has_ended_none = len(left) == len(inputs) + len(outputs)
            is_short = run.end and left and (has_ended_none or max(left) >= now)
            if is_short:
                return f"had neither closed its link nor reached t={run.end}"
            is_unsaved = lacks_checkpoint(rank)
            may_read_on = any(can_read(rank, c, past_end=True) for c in inputs)
            return suspicion if has_steps_left or is_unsaved or may_read_on else ""

        def must_join(rank: RankStatus) -> bool:
            """One that finds its work done need not."""
            spec, record = run.components[rank.component], view.components[rank.component]
            if is_only_python(spec.command) or forgives(spec.command):
                return False
            if record.detached or rank.rank in record.detached_ranks:
                return False
            if not rank.life:
                return bool(spec.inputs or spec.outputs)
            reads = [can_read(rank, c) for c in wired if c.consumer == rank.component]
            was_cut_short = not (run.end or rank.is_old or rank.ended)
            puts = [was_cut_short or rank.outputs.get(name, 0) < run.end for name in spec.outputs]
            return rank.replaced and ({*reads, *puts} == {True} or lacks_checkpoint(rank))

        for rank in () if view.run.stopping else status.ranks:
            if rank.rank not in named.get(rank.component, ()):
                continue
            why, spec = "", run.components[rank.component]
            if self._is_present(rank):
                why = why_missing(rank)
            elif must_join(rank):
                if has_pipe(spec.command) or (rank.life and spec.checkpoint_every and spec.outputs):
                    why = UNJOINED
                else:  # Its script may have left it to start in the background.
                    verdict.awaited.setdefault(rank.component, []).append(rank.rank)
            if why:
                verdict.missing.setdefault(rank.component, {})[rank.rank] = why
        return verdict

    def _is_present(self, rank: RankStatus) -> bool:
        """Whether its task's present start has joined. One that finds its work done need not."""
        is_supervised = self._view.components[rank.component].supervised(self._view.run)
        return bool(is_supervised and rank.life) and not rank.replaced

    def _is_lost(self, rank: RankStatus) -> bool:
        """Then the run goes back, or fails, whatever the rank has done."""
        shard = self._registry.ranks(rank.component).shards[rank.rank]
        return bool(self._view.placements[shard].lost)
