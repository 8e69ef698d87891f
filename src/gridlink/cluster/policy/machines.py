"""What follows when a machine is missing: a wait, a move to another machine, or the next job.

A silence may pass, so it is waited out for as long as a restart would cost. That at most doubles
the price of a machine that is really dead. A broker that is moved keeps its name and its disk: see
`broker/storage/takeover.py`.
"""

from collections import Counter
from math import inf

from gridlink.cluster.policy.facts import AbsentBroker, MissingMachine
from gridlink.cluster.policy.turn import Replace, Turn
from gridlink.wire import messages as m
from gridlink.wire.job import NEXT_JOB, BrokerMove, TaskRecord

_SHORTEST_WAIT, LONGEST_WAIT = 0.1, 0.6
"""Shares of `timeouts.lost`. The longest ends before partners raise `PeerLost`."""
LEAST_RESPITE = 20.0
"""Seconds in which an heir must come, if `timeouts.lost` is shorter."""
_LOST = "the job has lost a node"
_MAY_LIVE = "may only be cut off, with the last copy of some steps"


def mind_machines(turn: Turn) -> None:
    losses, record = turn.facts.losses, turn.record
    if first := [name for name in losses.ending if turn.facts.machines[name].is_first]:
        return _leave(turn, f"the job's processes on {first[0]} have been told to end")
    record.named = [name for name in record.named if name in losses.missing]
    for name, machine in losses.missing.items():
        if machine.is_dead or not turn.facts.machines[name].is_restarting:
            _mind_ranks(turn, name, machine)
        if record.outcome:
            return None
    for broker in losses.absent:
        _mind_broker(turn, broker)
    pending = [] if record.is_starting_over else turn.tasks_in("pending")
    if pending and turn.facts.is_replayable():
        turn.restart(pending[0])  # Only the heirs' disks have shown that steps are lost.
    for task in turn.tasks_in("pending"):  # Another machine's loss may have stopped it.
        task.is_doomed |= not losses.missing.keys().isdisjoint(task.machines)
    return None


def may_explain_failures(turn: Turn) -> bool:
    """Whether a machine's trouble may explain any task's failure. That ends by `timeouts.lost`."""
    losses = turn.facts.losses
    troubled = (*losses.missing, *losses.ending)
    is_held_up = losses.holds_up_a_shard or turn.facts.shares.is_suspect
    return is_held_up or any(_tasks_on(turn, name) for name in troubled)


def _mind_ranks(turn: Turn, name: str, machine: MissingMachine) -> None:
    tasks, brokers = _tasks_on(turn, name), _brokers_on(turn, name)
    is_given_up = machine.is_dead or machine.silence >= turn.run.lost
    is_overdue = is_given_up or all(broker.is_overdue for broker in brokers)
    cost = 0.0 if is_overdue else _cost(turn, tasks, machine)
    if not (is_given_up or _has_waited(turn, machine.silence, cost)):
        return
    if not tasks:
        return _name(turn, name, "It ran no ranks")
    if not (is_given_up or machine.is_compared or all(t.state == "pending" for t in tasks)):
        return None
    why = _why_fixed(turn, tasks)
    if not (machine.is_dead or all(_can_move(turn, broker) for broker in brokers)):
        why = f"its broker {_MAY_LIVE}"
    elif not why and _find_heir(turn, name, may_double_up=is_overdue):
        return _restart(turn, tasks)
    else:
        _name(turn, name, "No spare can take its place")
    if is_given_up:
        why = why or "no other node has room for its ranks"
        _leave(turn, f"{_LOST}, {name}, that no spare can replace: {why}")


def _mind_broker(turn: Turn, broker: AbsentBroker) -> None:
    """A shard follows its broker's name, so ranks that have moved find theirs beside them again."""
    facts, home, move = turn.facts, _home(turn, broker), _move(turn, broker)
    is_late = broker.silence >= turn.run.lost
    is_due = broker.is_dead or is_late or _has_waited(turn, broker.silence, 0)
    is_due &= not (facts.machines[home].is_first or facts.machines[home].is_restarting)
    if is_due and (not move or home in facts.losses.missing) and _can_move(turn, broker):
        heir = turn.heir_of(home)
        if not (home in facts.losses.missing and _answers(turn, heir)) or _tasks_on(turn, home):
            others = _emptiest_first(turn) if broker.is_needed else []
            heir = others[0] if len(others) > 1 else ""
        if heir:
            return _move_broker(turn, broker, heir)
    is_starting = move and facts.now < move.at + max(turn.run.lost, LEAST_RESPITE)
    if broker.is_needed and is_late and not is_starting:
        why = "" if _can_move(turn, broker) else f": it {_MAY_LIVE}"
        _leave(turn, f"{_LOST}, {broker.machine}, whose broker has not been replaced{why}")


def _move_broker(turn: Turn, broker: AbsentBroker, heir: str) -> None:
    name = broker.card.name
    turn.record.broker_moves[name] = BrokerMove(name, broker.card.life, heir, turn.facts.now)
    turn.acts.append(Replace(name, turn.record.id))
    if not broker.loses_nothing:  # It may still acknowledge puts, so no present rank may go on.
        _end_lives(turn, _rewinding(turn))
        turn.rewind()


def _has_waited(turn: Turn, silence: float, cost: float) -> bool:
    """After an outage of the network, machines return one by one. Each return counts anew."""
    return has_waited(turn.run.lost, min(silence, turn.facts.losses.since_return), cost)


def has_waited(lost: float, silence: float, cost: float, enough: float = inf) -> bool:
    """However long `lost` is, a restart that costs nothing waits no longer than `enough`."""
    return silence >= min(max(cost, min(_SHORTEST_WAIT * lost, enough)), LONGEST_WAIT * lost)


def _cost(turn: Turn, tasks: list[TaskRecord], machine: MissingMachine) -> float:
    """The seconds of work that a restart of these tasks would have to repeat."""
    if any(turn.spec(task).restarts_at_cut for task in tasks):
        tasks = turn.record.tasks
    started = (task for task in tasks if task.state == "started")
    names = {task.component for task in started if turn.spec(task).checkpoint_every}
    return max((machine.replay.get(name, 0.0) for name in names), default=0.0)


def _why_fixed(turn: Turn, tasks: list[TaskRecord]) -> str:
    """Why these tasks cannot begin again on other machines, if they cannot."""
    for task in tasks:
        if not turn.spec(task).can_restart:
            return f"{task.component} has no checkpoint_every"
    return "" if all(task.machines for task in tasks) else "Slurm places the ranks"


def _can_move(turn: Turn, broker: AbsentBroker) -> bool:
    return broker.loses_nothing or (broker.is_overdue and bool(_rewinding(turn)))


def _rewinding(turn: Turn) -> list[TaskRecord]:
    """The tasks whose restart rewinds the whole run."""
    return [task for task in turn.record.tasks if turn.spec(task).restarts_at_cut]


def _find_heir(turn: Turn, name: str, may_double_up: bool) -> bool:
    """Ranks that double up slow the whole job, so a machine is waited for longer before they do."""
    record, machines = turn.record, turn.facts.machines
    heir: str | None = turn.heir_of(name)
    if not (heir and _answers(turn, heir)):
        heir = turn.spare_for(name) or _last_resort(turn, name)
    if heir:
        turn.say(f"{name} is lost. {heir} takes its place.")
    elif may_double_up and (heir := _with_memory_for(turn, name)):
        turn.say(f"{name} is lost, and no spare is left. Its ranks double up on {heir}.")
    else:
        return False
    for task in record.tasks:
        if task.state != "started":
            task.machines = [each if each == name else turn.heir_of(each) for each in task.machines]
    record.heirs.pop(heir, None)
    record.heirs[name] = heir
    record.named = [each for each in machines if each == name or each in record.named]
    return True


def _last_resort(turn: Turn, name: str) -> str | None:
    """A machine whose ranks have moved away, since it was missing, sick or slow."""
    seats = _seats(turn)
    free = (each for each in _emptiest_first(turn) if not seats[each])
    return next((each for each in free if turn.has_room(each, name)), None)


def _with_memory_for(turn: Turn, name: str) -> str | None:
    machines, planned = turn.facts.machines, turn.record.planned_memory
    others, moving = _emptiest_first(turn), machines[name].memory
    for heir in others if len(others) > 1 else ():
        if (
            moving
            and (there := machines[heir].memory)
            and machines[heir].kind == machines[name].kind
        ):
            need = max(moving.used, planned.get(name, 0)) + max(there.used, planned.get(heir, 0))
            if need <= there.limit:
                planned[heir] = need
                return heir
    return None


def _restart(turn: Turn, tasks: list[TaskRecord]) -> None:
    """The machine is at fault, so this counts as no task's restart."""
    _end_lives(turn, tasks)
    for task in tasks:
        task.is_doomed = True
        if task.state == "started":
            turn.say(f"Restarting {task.component}, which had ranks on that machine.")
            turn.restart(task)


def _end_lives(turn: Turn, tasks: list[TaskRecord]) -> None:
    """A rank that is only cut off must not help to complete a checkpoint while new ones join."""
    for name in dict.fromkeys(task.component for task in tasks):
        act = m.Restart(0, name, turn.facts.view.components[name].restarts, "", "")
        if act not in turn.acts:
            turn.acts.append(act)


def _leave(turn: Turn, reason: str) -> None:
    struck = [task for name in turn.facts.losses.missing for task in _tasks_on(turn, name)]
    _end_lives(turn, struck)
    for task in struck:
        task.is_doomed = True
    turn.end(NEXT_JOB, f"Stopping since {reason}.")


def _name(turn: Turn, name: str, fate: str) -> None:
    if name not in turn.record.named:
        turn.record.named.append(name)
        turn.say(f"{name} does not answer. {fate}.")


def _tasks_on(turn: Turn, name: str) -> list[TaskRecord]:
    """Those that run there, or are about to. An unplaced task may be anywhere."""
    tasks = turn.tasks_in("pending", "started")
    return [task for task in tasks if not task.machines or name in _homes(turn, task)]


def _homes(turn: Turn, task: TaskRecord) -> list[str]:
    return task.machines if task.state == "started" else [*map(turn.heir_of, task.machines)]


def _seats(turn: Turn) -> Counter[str]:
    """How many ranks each machine has, or is to get when they next start."""
    seats: Counter[str] = Counter()
    for task in turn.record.tasks:
        seats += Counter(_homes(turn, task)) | Counter(map(turn.heir_of, task.machines))
    return seats


def _emptiest_first(turn: Turn) -> list[str]:
    machines, seats = turn.facts.machines, _seats(turn)
    guests = Counter(move.machine for move in turn.record.broker_moves.values())
    present = [name for name in machines if _answers(turn, name)]
    return sorted(present, key=lambda name: (seats[name], machines[name].is_first, guests[name]))


def _answers(turn: Turn, name: str) -> bool:
    return not turn.facts.losses.troubles(name)


def _brokers_on(turn: Turn, name: str) -> list[AbsentBroker]:
    return [broker for broker in turn.facts.losses.absent if _home(turn, broker) == name]


def _move(turn: Turn, broker: AbsentBroker) -> BrokerMove | None:
    """The move of this very life, whose heir has yet to serve."""
    move = turn.record.broker_moves.get(broker.card.name)
    return move if move and move.life == broker.card.life else None


def _home(turn: Turn, broker: AbsentBroker) -> str:
    return move.machine if (move := _move(turn, broker)) else broker.machine
