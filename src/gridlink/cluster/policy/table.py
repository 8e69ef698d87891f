"""The policy's table: the rules in their order, and those that begin and start a job's tasks."""

from collections.abc import Callable, Collection
from itertools import groupby

from gridlink.cluster.policy import exits, failures, machines, members, shares, stragglers
from gridlink.cluster.policy.facts import Facts
from gridlink.cluster.policy.turn import Act, Turn
from gridlink.cluster.resuming import say_resumed
from gridlink.cluster.rewinding import time_text
from gridlink.wire.job import FAILED, NEXT_JOB, ComponentTries, JobRecord, Report, TaskRecord
from gridlink.wire.records import POWER_CUT


def first_record(report: Report, earlier: JobRecord | None = None) -> JobRecord:
    """If the records were lost in mid-job, the launcher's processes count as earlier starts.

    A spare keeps the count of the failures that it was called for, or one bug would use up all.
    """
    starts = {each.task: each.start for each in report.processes}
    tasks = [TaskRecord(*key, homes, start=starts.get(key, 0)) for key, homes in report.homes]
    tries = {task.component: ComponentTries() for task in tasks}
    if report.terms.is_heir and earlier and earlier.vacated_at is not None:
        tries |= earlier.tries
        for task, old in zip(tasks, earlier.tasks, strict=False):
            task.restarts = old.restarts
    return JobRecord(id=report.job, terms=report.terms, tasks=tasks, tries=tries)


def decide(record: JobRecord, facts: Facts) -> list[Act]:
    """Bring the record up to date, and give what must be committed with it."""
    turn = Turn(record, facts)
    for rule in RULES:
        if record.outcome is None:
            rule(turn)
    return turn.acts


def is_done(record: JobRecord, facts: Facts) -> bool:
    """Whether every task has finished or was dropped, but for a viewer that outlives the job."""
    return record.rewind_from is None and all(
        task.state in ("finished", "dropped") or bool((each := facts.process(task)) and each.stays)
        for task in record.tasks
    )


def follow_fence(turn: Turn) -> None:
    """A job's beginning, a rewind and a power cut each start every task that has not left."""
    record, run = turn.record, turn.facts.view.run
    if record.fence == run.fence:
        return
    record.restarts, needs_rewind = _restart_counts(turn), False
    if record.fence and run.history > record.history:
        is_asked = record.rewind_from is not None
        why = "The run recovers together. Rewound" if is_asked else "The run was rewound"
        turn.say(f"{why} to {time_text(run.rewinds[-1])}. Every component starts again.")
        record.rewind_from = None
    elif record.fence and not record.is_starting_over:
        launched = {name: spec for name, spec in turn.run.components.items() if spec.command}
        if not all(spec.can_restart for spec in launched.values()):
            return turn.end(FAILED, error=POWER_CUT)
        _begin_after_loss(turn, launched)
        needs_rewind = turn.run.rewinds_by_itself
    elif not record.fence and record.terms.is_heir:
        for name in record.tries:
            if turn.run.components[name].checkpoint_every:
                turn.recall(name)
    record.is_starting_over = bool(record.fence) or not record.terms.is_heir
    record.fence, record.history = run.fence, run.history
    turn.stop(record.tasks, job=record.is_starting_over)
    if needs_rewind:
        turn.rewind()


def _begin_after_loss(turn: Turn, launched: Collection[str]) -> None:
    """The first share to hear of it recalls the others: one that has finished sees no crash."""
    view = turn.facts.view
    fenced = [name for name in launched if not view.components[name].supervised(view.run)]
    for name in fenced:
        turn.recall(name)
    why = "All the brokers stopped at once" if fenced else "Both copies of some steps are lost"
    turn.say(f"{why}. Every component starts again from its checkpoint.")


def _restart_counts(turn: Turn) -> dict[str, int]:
    names = turn.record.tries if turn.record.terms.share else ()
    return {name: turn.facts.view.components[name].restarts for name in names}


def follow_restarts(turn: Turn) -> None:
    """A share restarts its ranks of a component that another share has recalled."""
    for name, count in _restart_counts(turn).items():
        if count > turn.record.restarts[name]:
            turn.record.restarts[name] = count
            turn.say(f"Restarting {name}, whose ranks on another machine start again.")
            turn.stop(turn.tasks_of(name))
            turn.go_back(turn.run.components[name].restarts_at_cut)


def tell_where_outputs_resume(turn: Turn) -> None:
    """Once after each unclean end, when every shard is back."""
    view = turn.facts.view
    if turn.record.resumed_in < view.run.generation and (times := turn.facts.resumed()):
        turn.record.resumed_in = view.run.generation
        turn.say(say_resumed(times))


def follow_checkpoints(turn: Turn) -> None:
    """A component's failures are forgotten once a restart would begin later than before."""
    if not turn.facts.survey:  # Nothing has failed, so the record is spared a write.
        return
    view = turn.facts.view
    times = {name: view.restart_time(name) for name in turn.run.components}
    for name, tries in turn.record.tries.items():
        reached = max(times.values()) if turn.run.rewinds_by_itself else times[name]
        if reached > tries.checkpoint:
            tries.checkpoint, tries.crashes = reached, []
            for task in turn.tasks_of(name):
                task.restarts = 0


def recall_misled_readers(turn: Turn) -> None:
    """A reader may have taken the close of a rank that now restarts for the end of its input."""
    record, survey = turn.record, turn.facts.survey
    if record.is_starting_over or not (survey and turn.has_fresh_survey):
        return
    restarting = turn.ranks(task for task in turn.tasks_in("pending") if turn.spec(task).outputs)
    for producer, ranks in restarting.items():
        tries = record.tries[producer]
        ends = turn.false_ends({(producer, *each) for each in tries.cleared.items()})
        readers = {each.consumer: None for each in ends.misled(survey.status, producer, ranks)}
        tries.cleared = {rank: life for _, rank, life in sorted(ends.seen)}
        for reader in readers:
            spec, tasks = turn.run.components[reader], turn.tasks_of(reader)
            if not (spec.command and spec.can_restart):
                reason = (
                    f"It had closed its link, which {reader} may have taken for the end, and "
                    f"{reader} cannot start again in this job."
                )
                cause = "" if tries.last else f"{producer} must restart. "
                return turn.end(FAILED, cause + reason, tries.last)
            is_restarting = tasks and all(task.state == "pending" for task in tasks)
            if not (is_restarting and (spec.checkpoint_every or not record.terms.share)):
                turn.say_misled(reader, producer)
                turn.recall(reader)
                turn.stop(tasks)


def mind_time_limit(turn: Turn) -> None:
    """Work past the last cut that fits would only be done again, by the next job."""
    facts, tasks = turn.facts, turn.tasks_in("pending", "started")
    is_too_long = facts.time_left is not None and 0 < facts.time_left < facts.next_cut_needs
    can_resume = not turn.record.terms.must_close and all(turn.spec(t).can_restart for t in tasks)
    if is_too_long and can_resume and turn.at_work():
        cut = time_text(facts.view.last_cut())
        turn.end(NEXT_JOB, f"Stopping at {cut}, since the next cut would not fit the time limit.")


def start_pending(turn: Turn) -> None:
    """A component's tasks start together, once their last processes are gone.

    After a rewind all components do, since a process that is still starting would join anew.
    """
    record, facts = turn.record, turn.facts
    if record.rewind_from is not None or not (record.is_starting_over or turn.has_fresh_survey):
        return
    if facts.losses.holds_up_a_shard or facts.shares.is_suspect or record.vacated_at is not None:
        return
    pending = turn.tasks_in("pending")
    for task in pending:
        task.machines = [*map(turn.heir_of, task.machines)]

    def is_held(task: TaskRecord) -> bool:
        is_paused = facts.now < record.tries[task.component].not_before
        return is_paused or task.key in facts.processes or facts.is_in_doubt(task)

    for _, group in groupby(pending, lambda task: record.is_starting_over or task.component):
        if not any(map(is_held, tasks := list(group))):
            turn.start(tasks)
    record.is_starting_over &= bool(turn.tasks_in("pending"))


RULES: tuple[Callable[[Turn], None], ...] = (
    follow_fence,
    follow_restarts,
    tell_where_outputs_resume,
    follow_checkpoints,
    machines.mind_machines,
    shares.mind_lost_shares,
    recall_misled_readers,
    members.mind_early_closes,
    failures.mind_failures,
    exits.finish_tasks,
    mind_time_limit,
    stragglers.mind_stragglers,
    shares.vacate,
    members.drop_lost_members,
    start_pending,
)
