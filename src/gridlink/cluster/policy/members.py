"""A member of an ensemble that fails for good is given up, while `min_members` are left.

The decision is recorded first. The rewind that follows gives it its cut, and so forgets whatever
the member had put since then, right or wrong.
"""

from gridlink.cluster.policy.turn import GiveUp, Turn
from gridlink.config.members import member_of
from gridlink.wire.job import FAILED, Crashed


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


def drop_lost_members(turn: Turn) -> None:
    """Their tasks stay dropped through restarts and later jobs, until a rewind brings them back."""
    run = turn.facts.view.run
    for each in run.lost_members if run.lost_at and turn.tasks_in("pending") else ():
        tasks = [t for t in turn.tasks_in("pending") if member_of(t.component) == each.member]
        if tasks and each.cut is not None:
            if turn.record.is_starting_over:
                turn.say(str(each))
            turn.finish(tasks, "dropped")
