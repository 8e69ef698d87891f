"""What follows when a task crashes or hangs: a restart, a drop, a lost member or the job's end."""

import re
from collections.abc import Iterator
from typing import NamedTuple

from gridlink.cluster.policy import exits, machines, members
from gridlink.cluster.policy.diagnosis import Diagnosis, diagnose
from gridlink.cluster.policy.turn import Turn
from gridlink.wire import messages as m
from gridlink.wire.job import FAILED, NEXT_JOB, Crashed, Exit, TaskRecord, task_name
from gridlink.wire.records import NO_ROOM

CAUSE_PATIENCE = 3.0
"""Seconds to wait, after an error about a peer, for that peer's own exit."""
_CANNOT_RESTART = "It has outputs but no checkpoint_every, so it cannot restart."
_NEEDED_FOR_CUT = "It is optional, but this job ends at a cut, which needs its checkpoint."
_IF_SLOW = "If it is only slow, raise `timeouts.stalled`, or its own `stalled`."
_RUNNING = Exit(status=0)


class _Failure(NamedTuple):
    task: TaskRecord
    crash: Crashed
    ending: Exit
    found: Diagnosis
    needs_rewind: bool
    """It was turned away, through no fault of its own, until the run goes back."""


def mind_failures(turn: Turn) -> None:
    """A task's own failure is taken before those that followed from it."""
    if machines.may_explain_failures(turn):
        return
    failures = sorted(_failures(turn), key=lambda each: bool(each.ending.complaint))
    for failure in failures:
        if not failure.ending.complaint:
            turn.record.tries[failure.task.component].last = failure.crash
    for failure in failures:
        if failure.task.state == "started" and turn.record.outcome is None:
            _handle(turn, failure)


def _failures(turn: Turn) -> Iterator[_Failure]:
    facts = turn.facts
    if not facts.survey:
        return
    for task, faults in exits.judged(turn):
        if faults and (ending := facts.exit(task)):
            what, remedy = faults[rank := min(faults)]
            who = f"its rank {rank} " * (task.rank is None)
            text = f"gave the status {ending.status}, but {who}{what}"
            yield _failure(turn, task, ending, text, remedy)
    missing, hung = set(facts.survey.missing), facts.survey.hung
    for task in turn.record.tasks:
        if not (process := facts.process(task)) or facts.is_in_doubt(task):
            continue
        if process.exit and not process.exit.is_ok:
            yield _failure(turn, task, process.exit, process.exit.what)
        elif (missing or hung) and turn.spec(task).can_restart:
            keys = [(task.component, rank) for rank in turn.ranks([task])[task.component]]
            stuck = [key for key in keys if key in hung and hung[key].start == task.start]
            if not process.exit and (gone := [key[1] for key in keys if key in missing]):
                what = f"has not exited, though rank {gone[0]} has left the run"
                yield _failure(turn, task, _RUNNING, what, rank=gone[0])
            elif stuck and (task.is_awaited or not process.exit):
                who = f"has hung, since its rank {stuck[0][1]} " * (task.rank is None)
                what = who + hung[stuck[0]].what
                yield _failure(turn, task, _RUNNING, what, _IF_SLOW, stuck[0][1])


def _failure(
    turn: Turn, task: TaskRecord, ending: Exit, what: str, remedy: str = "", rank: int | None = None
) -> _Failure:
    assert turn.facts.survey
    found = diagnose(task.key, ending.errors, turn.facts.survey.status)
    is_refused = found.error == "ReplayMismatch" or ending.lacks_steps
    needs_rewind = turn.run.rewinds_by_itself and is_refused
    is_blameless = ending.complaint or ending.is_from_outside or ending.lacks_steps or needs_rewind
    manner = re.sub(r"\d+", "", what)
    signature = "" if is_blameless else f"{manner} {ending.status} {ending.last_line} {found.place}"
    index = 0 if task.rank is not None else found.rank if rank is None else rank
    machine = task.machines[index] if task.machines else ""
    if ending.is_unlaunched:  # No rank is at fault, and a controller's absence is no machine's.
        machine = next((each for each in ending.unreached if each in task.machines), "")
    crash = Crashed(task.key, task.start, what, remedy, signature, machine, turn.facts.now)
    return _Failure(task, crash, ending, found, needs_rewind)


def _handle(turn: Turn, failure: _Failure) -> None:
    task, crash, spec = failure.task, failure.crash, turn.spec(failure.task)
    if not spec.outputs and turn.facts.view.is_dropped(task.component):
        turn.say(f"{crash}. It was detached, so the run goes on without it.")
        turn.finish([task], "dropped")
    elif not (reason := _why_starved(turn, failure) or _why_not_again(turn, failure)):
        _try_again(turn, failure)
    elif failure.ending.is_unlaunched and spec.can_restart:
        turn.end(NEXT_JOB, f"srun could not reach a node to start {task_name(task.key)}.", crash)
    elif not spec.optional:
        _give_up(turn, failure, reason)
    elif _holds_up_cut(turn, task):
        _give_up(turn, failure, f"{reason} {_NEEDED_FOR_CUT}")
    else:
        _drop_optional(turn, failure)


def _why_starved(turn: Turn, failure: _Failure) -> str:
    """Why a restart is useless, if it failed in a wait and one of its producers is given up."""
    producers = {read.producer for read in turn.spec(failure.task).inputs.values()}
    gone = [task.key for task in turn.tasks_in("dropped") if task.component in producers]
    gone = [key for key in gone if not turn.facts.view.is_lost(key[0])]
    is_starved = gone and failure.ending.complaint
    return f"A restart would wait for {task_name(gone[0])} again." if is_starved else ""


def _why_not_again(turn: Turn, failure: _Failure) -> str:
    """A model is blamed only once it has failed alike after a pause, and on a spare if any."""
    task, crash, ending, found, needs_rewind = failure
    if not turn.spec(task).can_restart:
        return _CANNOT_RESTART
    if found.error and not (found.doubtful or needs_rewind):
        return f"A restart would meet the same {found.error}."
    if ending.refused == task.component and not needs_rewind:
        return "A restart would meet the same DataLost."
    if NO_ROOM in ending.complaint:
        return "A restart would wait for the same consumer."
    if task.restarts >= turn.record.terms.restarts:
        return _restarted(task)
    if not ending.is_unlaunched and (same := _alike(turn, crash)):
        has_paused = turn.facts.now >= same[0].at + _pause(turn)
        has_moved = any(each.machine != crash.machine for each in same)
        if has_paused and (has_moved or not turn.can_leave(crash.machine)):
            return "It had been restarted, and crashed at the same step in the same way."
    return ""


def _alike(turn: Turn, crash: Crashed) -> list[Crashed]:
    earlier = turn.record.tries[crash.task[0]].crashes if crash.signature else []
    return [
        each for each in earlier if (each.task, each.signature) == (crash.task, crash.signature)
    ]


def _pause(turn: Turn) -> float:
    """On one machine the user is near, and would rather hear of a bug at once.

    A share reports only its own machine, but is one of several.
    """
    is_alone = len(turn.facts.machines) <= 1 and not turn.record.terms.share
    return 0.0 if is_alone else turn.run.lost / 2


def _restarted(task: TaskRecord) -> str:
    return f"It had been restarted {task.restarts} time{'' if task.restarts == 1 else 's'}."


def _try_again(turn: Turn, failure: _Failure) -> None:
    task, crash, ending = failure.task, failure.crash, failure.ending
    tries, group = turn.record.tries[task.component], turn.restart_group(task)
    for each in group:
        each.restarts += 1
    what = "it" if len(group) == 1 else f"all of {task.component}"
    turn.say(f"{crash}. Restarting {what} ({task.restarts} of {turn.record.terms.restarts}).")
    if not (ending.complaint or ending.lacks_steps or failure.needs_rewind):
        if same := _alike(turn, crash):
            tries.not_before = same[0].at + _pause(turn)
        if same or any(each.machine == crash.machine for each in tries.crashes):
            turn.avoid(crash.machine, f"Ranks keep failing on {crash.machine}.")
        tries.crashes.append(crash)
    turn.restart(task, failure.needs_rewind)


def _holds_up_cut(turn: Turn, task: TaskRecord) -> bool:
    """Whether it is a producer that lacks the checkpoint at which this job is to end."""
    spec, view = turn.spec(task), turn.facts.view
    end = view.run.job.end if view.run.job and spec.outputs and spec.checkpoint_every else 0
    return view.components[task.component].checkpoint < end


def _drop_optional(turn: Turn, failure: _Failure) -> None:
    """If it has reads left, only a detach keeps its producers going."""
    name = failure.task.component
    turn.say(f"{failure.crash}. It is optional, so the run goes on without it.")
    detach = m.Detach(0, name)
    if detach not in turn.acts and name in exits.judge(turn, [failure.task]).reading:
        turn.acts.append(detach)
        turn.say(f"{name} is detached: no more steps are kept for it, in any job.")
    turn.finish([failure.task], "dropped")


def _give_up(turn: Turn, failure: _Failure, reason: str) -> None:
    """End the job or lose a member, and name the root cause.

    A next job may mend a wait that no crash explains.
    """
    complaint = failure.ending.complaint
    if not complaint:
        reason = f"{reason} {failure.ending.advice}".strip()
        if failure.found.error == "Deadlock":  # All who wait get it, so it blames no member.
            return turn.end(FAILED, reason, failure.crash)
        return members.lose_member_or_end(turn, reason, failure.crash)
    named = [
        tries.last
        for name, tries in turn.record.tries.items()
        if tries.last and re.search(rf"(?<![\w-]){re.escape(name)}(?![\w-])", complaint)
    ]
    if cause := max(named, key=lambda each: each.at, default=None):
        task = next(each for each in turn.record.tasks if each.key == cause.task)
        turn.end(
            FAILED, _restarted(task) if turn.spec(task).can_restart else _CANNOT_RESTART, cause
        )
    elif turn.facts.exit_age(failure.task) >= CAUSE_PATIENCE or not turn.at_work():
        may_pass = complaint.startswith(("PeerLost", "PeerStalled")) and NO_ROOM not in complaint
        may_pass &= len(turn.facts.machines) > 1 and turn.spec(failure.task).can_restart
        reason = f"It was waiting for another: {complaint}\n"
        turn.end(NEXT_JOB if may_pass else FAILED, reason, failure.crash)
