"""What follows when a machine's ranks have slowed: it is named, and they may move to a spare.

They move once they have wasted both `timeouts.lost` and what a restart would repeat. That is least
just after a checkpoint, so a mild straggler moves then, and a severe one sooner.
"""

from collections import defaultdict

from gridlink.cluster.diagnosis.stragglers import Straggler
from gridlink.cluster.policy.turn import Turn
from gridlink.wire.job import TaskRecord


def mind_stragglers(turn: Turn) -> None:
    record, facts = turn.record, turn.facts
    for component, by_machine in _slow_ranks(turn).items():
        # Ranks wait for each other in MPI, and that passes for computing.
        tested = [name for name in by_machine if _is_tested(turn, name)]
        if len(suspects := tested or [*by_machine]) > 1:
            continue
        if not tested and _is_slow_elsewhere(turn, component):
            continue
        task, rank, found = by_machine[machine := suspects[0]]
        if machine not in record.slow:
            record.slow.append(machine)
            turn.say(
                f"{machine} is slow: the steps of {component} rank {rank} take "
                f"{found.slowdown:.1f} times as long as before."
            )
        replay = (found.time - facts.view.restart_time(component)) * found.usual
        tries = record.tries[component]
        may_move = turn.spec(task).checkpoint_every and not tries.has_moved_for_speed
        is_due = task.state == "started" and found.wasted >= max(turn.run.lost, replay)
        if may_move and is_due and turn.can_leave(machine):
            tries.has_moved_for_speed = True
            turn.avoid(machine, f"{machine} has cost {found.wasted:.0f} s.")
            turn.say(f"Restarting {component}, to move its ranks from {machine}.")
            turn.restart(task)


def _is_tested(turn: Turn, machine: str) -> bool:
    terms = turn.record.terms
    share = terms.share if terms.share and terms.has_broker else turn.facts.machines[machine].share
    return share in turn.facts.slow_shares


def _is_slow_elsewhere(turn: Turn, component: str) -> bool:
    """Whether another share has a slow rank of it."""
    own = {*turn.ranks(turn.tasks_of(component))[component]}
    return any(name == component and rank not in own for name, rank in turn.facts.stragglers)


def _slow_ranks(turn: Turn) -> dict[str, dict[str, tuple[TaskRecord, int, Straggler]]]:
    """By component and machine, one of those that have slowed."""
    found: dict[str, dict[str, tuple[TaskRecord, int, Straggler]]] = defaultdict(dict)
    facts = turn.facts
    has_several = len(facts.machines) > 1 or turn.record.terms.share
    for task in turn.tasks_in("started") if facts.stragglers and has_several else ():
        if facts.exit(task) or facts.is_in_doubt(task):
            continue
        for rank, machine in enumerate(task.machines, task.rank or 0):
            if straggler := facts.stragglers.get((task.component, rank)):
                found[task.component].setdefault(machine, (task, rank, straggler))
    return found
