"""A member of an ensemble that fails for good is given up, while `min_members` are left.

The decision is recorded first. The rewind that follows gives it its cut, and so forgets whatever
the member had put since then, right or wrong.
"""

import math
from collections import defaultdict

from gridlink.cluster.policy import exits
from gridlink.cluster.policy.facts import Rank
from gridlink.cluster.policy.turn import GiveUp, Turn
from gridlink.config.members import member_of, written_name
from gridlink.wire.job import FAILED, Crashed
from gridlink.wire.status import RankStatus, Status


def lose_member_or_end(turn: Turn, reason: str, crash: Crashed) -> None:
    """What follows from a task's own failure that no restart mends."""
    run, member = turn.run, member_of(crash.task[0])
    if member is None or member in turn.facts.view.run.lost_at or not run.min_members:
        return turn.end(FAILED, reason, crash)
    gone = {each.member for each in turn.facts.view.run.lost_members} | {member}
    gone |= {act.member for act in turn.acts if isinstance(act, GiveUp)}
    if (run.members or 0) - len(gone) < run.min_members:
        too_few = f"Without member {member}, fewer than min_members = {run.min_members} are left."
        return turn.end(FAILED, f"{reason} {too_few}".strip(), crash)
    cause = f"{crash}. {reason}".strip()
    turn.say(f"{cause} Giving up member {member}.")
    turn.acts.append(GiveUp(member, cause))
    turn.rewind()


def mind_early_closes(turn: Turn) -> None:
    """A member that stops short of another has failed, though it closed and gave 0.

    A reader of all members takes that close for the end, and so would leave the others unread.
    """
    survey = turn.facts.survey
    if not (turn.run.members and survey and turn.has_fresh_survey):
        return
    if not (early := _closed_early(turn, survey.status)):
        return
    sound = [task for task, faults in exits.judged(turn) if not faults]
    for task in [*turn.tasks_in("finished"), *sound]:
        for rank in turn.ranks([task])[task.component]:
            if put := early.get((task.component, rank)):
                who = f"its rank {rank} " * (task.rank is None)
                what = f"gave the status 0, but {who}had closed before {put}"
                reason = "Another member has made that put."
                return lose_member_or_end(turn, reason, Crashed(task.key, task.start, what))


def _closed_early(turn: Turn, status: Status) -> dict[Rank, str]:
    """For each such rank, the put that it lacks and that the same rank of another member has."""
    view, peers = turn.facts.view, defaultdict[tuple[str, str, int], list[RankStatus]](list)
    end = (view.run.job and view.run.job.end) or turn.run.end or math.inf
    read = {
        (each.producer, each.input.output)
        for each in view.couplings.values()
        if member_of(each.consumer) is None and not view.components[each.consumer].detached
    }
    for name, output in sorted(read):
        if member_of(name) is not None and not (view.is_lost(name) or view.specs[name].optional):
            for rank in status.ranks_of(name):
                peers[written_name(name), output, rank.rank].append(rank)
    found = {}
    for (_, output, _), ranks in peers.items():
        furthest = min(end, max(rank.outputs.get(output, 0) for rank in ranks))
        for rank in ranks:
            if rank.state == "closed" and (unput := rank.outputs.get(output, 0)) < furthest:
                found[rank.component, rank.rank] = f'its put of "{output}" at t={unput}'
    return found


def drop_lost_members(turn: Turn) -> None:
    """Their tasks stay dropped through restarts and later jobs, until a rewind brings them back."""
    run = turn.facts.view.run
    for each in run.lost_members if run.lost_at and turn.tasks_in("pending") else ():
        tasks = [t for t in turn.tasks_in("pending") if member_of(t.component) == each.member]
        if tasks and each.cut is not None:
            if turn.record.is_starting_over:
                turn.say(str(each))
            turn.finish(tasks, "dropped")
