"""What follows for a job of `--share` commands: a spare's task, a next job, or the run's end.

Each share has a record of its own. The rules that need all shares are applied a few times a second
by `judge`, so that a launcher's report costs the same however many machines there are.
"""

from gridlink.cluster.policy.facts import AbsentShare, Shares, SharesVerdict
from gridlink.cluster.policy.machines import LEAST_RESPITE, has_waited
from gridlink.cluster.policy.turn import Turn
from gridlink.config.spec import RunSpec
from gridlink.wire.job import NEXT_JOB, Outcome, Vacancy
from gridlink.wire.sockets import SILENCE

_TO_TUNNEL = SILENCE + 2.0
"""Seconds in which a broker that is cut off only from the coordinator comes by another way."""


def judge(run: RunSpec, shares: Shares) -> SharesVerdict:
    unfinished = [each for each in shares.absent if not each.is_done]
    is_idle = shares.idle_for is not None and shares.idle_for >= run.lost
    missed = [] if shares.is_awaiting_disks else [each for each in unfinished if each.is_missed]
    overdue = [each for each in (unfinished if is_idle else missed) if _is_lost(run, shares, each)]
    # Machines may be started one by one, so only a wait that has failed gives up on a late one.
    lost = [each for each in overdue if each.has_come or is_idle]
    return SharesVerdict(
        outcome=_next_job(lost[0]) if lost else None,
        outcome_if_failing=_next_job(overdue[0]) if overdue else None,
        is_suspect=any(each.has_come and each.silence > run.lost / 2 for each in missed),
        is_over=not unfinished and _are_ranks_done(run, shares),
        has_spare=shares.spares > len(shares.vacated),
    )


def vacancy(run: RunSpec, shares: Shares, spare: int, is_unused: bool) -> Vacancy | None:
    """What this spare is to take over. A lost machine comes before one that is sick or slow."""
    for each in shares.absent:
        is_trusted = each.has_come or shares.is_known_run or is_unused
        if is_trusted and shares.is_open_to(each.vacancy, spare) and _is_due(run, shares, each):
            return each.vacancy
    return next((each for each in shares.vacated if shares.is_open_to(each, spare)), None)


def mind_lost_shares(turn: Turn) -> None:
    """Ranks that started again would only wait for the lost machine once more."""
    verdict, record = turn.facts.shares, turn.record
    exits = (ending for task in record.tasks if (ending := turn.facts.exit(task)))
    is_failing = any(not each.is_ok for each in exits)
    is_failing |= any(task.start for task in turn.tasks_in("pending"))
    record.outcome = verdict.outcome or (verdict.outcome_if_failing if is_failing else None)


def vacate(turn: Turn) -> None:
    """All of a share's tasks leave a sick or slow machine together. Its broker stays."""
    record = turn.record
    if record.vacated_at is None:
        return
    if turn.facts.now > record.vacated_at + max(turn.run.lost / 2, LEAST_RESPITE):
        record.vacated_at = None
        return turn.say("No spare has come, so the ranks start here again.")
    for task in turn.tasks_in("started"):
        if task.state == "started" and not ((end := turn.facts.exit(task)) and end.is_ok):
            turn.restart(task)


def _is_due(run: RunSpec, shares: Shares, share: AbsentShare) -> bool:
    """Whether a spare should replace it now, and can."""
    specs = {name: run.components[name] for name in share.components}
    if not share.has_come:
        has_waited_enough = share.silence >= run.lost
    elif not all(spec.can_restart for spec in specs.values()):
        return False
    elif share.is_dead or share.silence >= run.lost:
        has_waited_enough = True
    else:
        goes_back = any(spec.restarts_at_cut for spec in specs.values())
        replayed = (seconds for name, seconds in share.replay.items() if goes_back or name in specs)
        cost = 0.0 if share.has_hung_up else max([*replayed, _TO_TUNNEL])
        silence = min(share.silence, shares.since_return)
        has_waited_enough = has_waited(run.lost, silence, cost, enough=_TO_TUNNEL)
        has_waited_enough &= share.is_compared
    return has_waited_enough and shares.loses_nothing(share.vacancy)


def _is_lost(run: RunSpec, shares: Shares, share: AbsentShare) -> bool:
    """A spare that is on its way, or is about to be called, is given its time."""
    if share.silence < run.lost or share.called_ago < max(run.lost, LEAST_RESPITE):
        return False
    may_be_called = shares.spares and (share.has_come or shares.is_known_run)
    return not (
        may_be_called and shares.is_open_to(share.vacancy, 0) and _is_due(run, shares, share)
    )


def _next_job(share: AbsentShare) -> Outcome:
    option = f"with --share {share.vacancy.share}"
    if not share.has_come:
        reason = f"The machine {option} has not come, and no spare has either."
        return Outcome(NEXT_JOB, reason, lost_machine=option)
    reason = (
        f"Machine {share.machine}, {option}, has not answered for {share.silence:.0f} s, and no "
        "spare has taken its place."
    )
    return Outcome(NEXT_JOB, reason, lost_machine=share.machine)


def _are_ranks_done(run: RunSpec, shares: Shares) -> bool:
    """A rank that the user has started, and that has gone without a close, may come back."""
    if shares.idle_for is None or (states := shares.unlaunched) is None:
        return False
    return states <= {"closed"} or (states <= {"closed", "lost"} and shares.quiet_for > run.lost)
