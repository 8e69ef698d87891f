"""Whether a task whose command has given 0 has finished.

That status may be a pipe's, or a model's answer to its machine's shutdown. So a task has finished
only if each of its ranks has joined, and has itself ended well.
"""

from gridlink.cluster.outcomes import UNJOINED, Exits, Verdict
from gridlink.cluster.policy.turn import Turn
from gridlink.wire.job import Exit, TaskRecord, task_name

_OPTIONAL = "If the job can do without it, set `optional = true`."
LEAST_PATIENCE = 20.0
"""For a coordinator or a survey, as a rank that joins has."""

Faults = dict[int, tuple[str, str]]
"""By rank, why it has not finished, and the remedy if that was meant."""


def finish_tasks(turn: Turn) -> None:
    """It waits for the misled readers to be known, since an exit makes a reader's detach final."""
    if turn.has_fresh_survey:
        turn.finish([task for task, faults in judged(turn) if not faults])


def judged(turn: Turn) -> list[tuple[TaskRecord, Faults]]:
    """The tasks that have given 0, and of which no more is to be learnt."""
    facts, found = turn.facts, []
    exits = [(task, e) for task in turn.record.tasks if (e := facts.exit(task)) and e.is_ok]
    if not (exits and facts.survey):
        return []
    verdict = judge(turn, [task for task, _ in exits])
    for task, ending in exits:
        is_known = verdict.sure or ending.faults
        is_early = not is_known and facts.exit_age(task) < max(turn.run.lost, LEAST_PATIENCE)
        # Its daemon may have joined since the launcher looked, which the next report would show.
        is_early |= ending.has_daemons and facts.reported_at[task.key] is None
        if is_early or facts.is_in_doubt(task):
            continue
        faults = _faults(turn, task, ending, verdict.missing.get(task.component, {}))
        if {what for what, _ in faults.values()} != {UNJOINED} or not _is_awaited(turn, task):
            found.append((task, faults))
    return found


def judge(turn: Turn, tasks: list[TaskRecord]) -> Verdict:
    assert turn.facts.survey
    return turn.facts.survey.judge(Exits(turn.ranks(tasks), turn.record.terms.must_close))


def _faults(turn: Turn, task: TaskRecord, ending: Exit, missing: dict[int, str]) -> Faults:
    """By each rank's own note, or else by what its brokers have seen."""
    faults = {
        rank: (why, _OPTIONAL * (why == UNJOINED and _could_be_optional(turn, task.component)))
        for rank, why in missing.items()
        if task.rank in (None, rank) and not (why == UNJOINED and rank in ending.noted)
    }
    return faults | ending.faults


def _could_be_optional(turn: Turn, component: str) -> bool:
    needed = (spec for spec in turn.run.components.values() if not spec.optional)
    is_read = any(read.producer == component for spec in needed for read in spec.inputs.values())
    return not (is_read or component in turn.record.terms.must_close)


def _is_awaited(turn: Turn, task: TaskRecord) -> bool:
    """Whether a process that its command has left may be a rank that is still starting."""
    ending = turn.facts.exit(task)
    if not (ending and ending.has_daemons):
        return False
    if turn.facts.exit_age(task) >= turn.run.lost and not turn.at_work():
        return False
    if not task.is_awaited:
        task.is_awaited = True
        turn.say(f"Waiting for {task_name(task.key)} to join.")
    return True
