"""How far a stopped run has come, which is where its edits take effect."""

from collections.abc import Iterator

from gridlink.broker.state.shard_state import output_name
from gridlink.config.coupling import Coupling, couplings, inputs_of
from gridlink.config.cuts import cut_period, own_program
from gridlink.config.earlier_fields import Corrections, Progress, Reads
from gridlink.config.edits import is_same_input
from gridlink.config.late_declarations import with_gains
from gridlink.config.spec import RunSpec
from gridlink.config.times.periods import due_times, next_due, round_up
from gridlink.launch.edits.plans import corrected_methods, unplannable_fields
from gridlink.launch.edits.positions import needs_of, unfinished
from gridlink.launch.edits.stored_run import StoredRun
from gridlink.plan.vectors_and_totals import last_plan, lone_components, undeclared
from gridlink.wire.carryover import first_put


def progress(stored_run: StoredRun, run: RunSpec) -> Progress:
    """For the outputs of the edited `run`. The states are open."""
    view, unput, past, latest = stored_run.view, {}, set(), -1
    for name in run.components.keys() & view.spec.components.keys():
        spec, record, puts = view.specs[name], view.components[name], next_puts(stored_run, name)
        start = goes_on(stored_run, run, name)
        lost = _last_lost_puts(stored_run, name) if run.components[name].replay == "exact" else {}
        timeless = record.timeless or own_program(spec) == "stand-in"
        for output, entry in run.components[name].outputs.items():
            new = [first_put(entry, start)]
            last = max(puts.get(output, new)) - entry.every
            last = max(last, lost.get(output, last))
            unput[f"{name}.{output}"] = last + entry.every
            latest = latest if timeless else max(latest, last)
            if last >= max(record.checkpoint, run.begin) and not timeless:
                past.add(f"{name}.{output}")
        for member in stored_run.ranks_of(name) if spec.checkpoint_every else ():
            for input, cursor in member.cursors.items():
                coupling = view.couplings.get(f"{name}.{input}")
                if coupling and cursor.unread > coupling.first_after(record.checkpoint):
                    past.add(coupling.key)
        if spec.checkpoint_every and max(lost.values(), default=-1) >= record.checkpoint:
            past.update(f"{name}.{input}" for input in spec.inputs)  # Its cursors went back too.
    unput = {name: max(time, latest + 1) for name, time in unput.items()}
    period, cuts = cut_period(view.spec), list[int]()
    if period:
        oldest = min(view.cuts(), default=next_due(period, run.begin))
        due = due_times(period, oldest, max(unput.values(), default=0) + period)
        cuts = sorted({*view.cuts(), *due})  # Some may be of an earlier `checkpoint_every`.
    archivers = {name for name in run.components if is_archiver(stored_run, run, name)}
    refused = dict(_refused_fields(stored_run, run))
    former = frozenset(name for name, record in view.components.items() if record.archives)
    reads, end = dict(_reads(stored_run)), max(unput.values(), default=0)
    for key, coupling in couplings(view.spec.components).items():
        if not view.components[coupling.consumer].is_fed:  # It awaits no saved step.
            reads[key] = Reads(*[coupling.first_from(end)] * 3)
    return Progress(unput, past, reads, cuts, archivers, refused, former)


def _last_lost_puts(stored_run: StoredRun, component: str) -> dict[str, int]:
    """By output, of those that a power cut took. They may have been read, and will be replayed."""
    spec, found = stored_run.view.specs[component], {}
    untaken = len(stored_run.members(component)) < spec.ranks
    stands = untaken and not stored_run.unheeded_rewinds(component)
    carried = stored_run.carryover(component) if stands else None
    for output in spec.outputs:
        names = {output_name(component, rank, output) for rank in range(spec.ranks)}
        times = [*carried.streams[output].lost] if carried and output in carried.streams else []
        for state in stored_run.states.values():
            times += (time for name in names & state.lost.keys() for time in state.lost[name])
        if times:
            found[output] = max(times)
    return found


def is_archiver(stored_run: StoredRun, run: RunSpec, name: str) -> bool:
    """In the edited `run`. What a program said when it joined holds only for the same command."""
    view, spec = stored_run.view, run.components[name]
    same = name in view.spec.components and view.spec.components[name].command == spec.command
    return own_program(spec) == "archive" or (same and view.components[name].archives)


def _reads(stored_run: StoredRun) -> Iterator[tuple[str, Reads]]:
    view = stored_run.view
    for key, coupling in view.couplings.items():
        name, ranks = coupling.name, stored_run.ranks_of(coupling.consumer)
        if coupling.checkpoint_every:
            again = coupling.first_after(view.components[coupling.consumer].checkpoint)
            yield key, Reads(again, again, again)
        elif ranks := [member for member in ranks if name in member.cursors]:
            each = (
                (m.cursors[name].kept, unfinished(m, name), m.cursors[name].unread) for m in ranks
            )
            yield key, Reads(*map(min, zip(*each, strict=True)))


def _refused_fields(stored_run: StoredRun, run: RunSpec) -> Iterator[tuple[str, Corrections]]:
    """Of each input that could not be planned, the refused fields that the edit mends or drops."""
    view, now = stored_run.view, couplings(run.components)
    gains = couplings(with_gains(view.spec, run).components)
    for key in view.couplings.keys() & now.keys():
        old, states = view.couplings[key], stored_run.states.values()
        planned = all(last_plan(s.schedules, old) for s in states if old.consumer in s.members)
        if view.sealed(old) and planned:
            continue
        same_output = (old.producer, old.input.output) == (now[key].producer, now[key].input.output)
        dropped = set[str]()
        if view.sealed(old):
            dropped = (_doubtful(old) & _doubtful(gains[key])) - _doubtful(now[key])
            dropped |= unplannable_fields(stored_run, old, now[key]) if same_output else set()
        methods = corrected_methods(stored_run, old, now[key]) if same_output else {}
        yield key, methods | dict.fromkeys(dropped)


def _doubtful(coupling: Coupling) -> set[str]:
    names = coupling.input.fields
    return {n for n in names if lone_components(coupling, [n]) or undeclared(coupling, [n])}


def next_puts(stored_run: StoredRun, component: str) -> dict[str, list[int]]:
    """For each output, those of the ranks; and last the carryover's, if it has yet to be taken."""
    view, members = stored_run.view, stored_run.members(component)
    spec = view.specs[component]
    found = {name: [m.streams[name].next for m in members.values()] for name in spec.outputs}
    if len(members) == spec.ranks:
        return found
    carried = stored_run.carryover(component)
    for name, output in spec.outputs.items():
        times = [view.spec.begin]
        if carried:
            kept = carried.has_output(component, name, output)
            time = carried.streams[name].next if kept else carried.beginning_of(spec, output)
            times = [carried.furthest.get(name, time), time] if kept else [time]
            times = [min([t, *view.run.rewinds[carried.standing.history :]]) for t in times]
        found[name] += [round_up(output.every, time) for time in times]
    return found


def goes_on(stored_run: StoredRun, run: RunSpec, component: str) -> int:
    """Where the new outputs of a component begin. Without checkpoints or puts, its reads say."""
    view, gains = stored_run.view, run.components[component].checkpoint_every
    if view.specs[component].checkpoint_every:
        return view.components[component].checkpoint
    if puts := next_puts(stored_run, component):
        return (
            restart_time(stored_run, view.spec, component)
            if gains
            else min(map(min, puts.values()))
        )
    inputs = [c for c in couplings(view.spec.components).values() if c.consumer == component]
    staying = [each for each in inputs if each.name in run.components[component].inputs]
    unread = [time for each in staying or inputs for time in _unread(stored_run, each, not gains)]
    # A rank with no sources need not read at all.
    times = [m.time for m in stored_run.members(component).values() if m.time and not gains]
    return max(min(unread, default=0), min(times, default=0))


def goes_on_together(stored_run: StoredRun, run: RunSpec, component: str) -> bool:
    """Whether a new output begins at one step for ranks that may have stopped at several."""
    new, puts = run.components[component].outputs, next_puts(stored_run, component)
    if stored_run.view.specs[component].checkpoint_every or new.keys() <= puts.keys():
        return False
    return not puts or any(min(times) < max(times) for times in puts.values())


def restart_time(stored_run: StoredRun, run: RunSpec, component: str) -> int:
    """Of a component that takes checkpoints, and is new or took none before.

    It may have stopped between two puts, and its reads then say where.
    """
    old = couplings(stored_run.view.spec.components)
    puts = next_puts(stored_run, component) if component in stored_run.view.spec.components else {}
    unread, firsts = [], []
    for key, coupling in couplings(run.components).items():
        if coupling.consumer == component and is_same_input(old.get(key), coupling):
            unread += _unread(stored_run, old[key])
        elif coupling.consumer == component:
            firsts.append(coupling.first)
    if not puts:
        return min(unread + firsts, default=run.begin)
    outputs = stored_run.view.specs[component].outputs
    last_put = max(min(times) - outputs[name].every for name, times in puts.items())
    return min([min(times) for times in puts.values()] + [t for t in unread if t > last_put])


def _unread(stored_run: StoredRun, coupling: Coupling, sourced: bool = False) -> list[int]:
    """The ranks' first unread reads, and the carryover's, if some have yet to take it.

    `sourced` leaves out the ranks with no sources, unless all have none.
    """
    view, members = stored_run.view, stored_run.members(coupling.consumer)
    name = coupling.name
    whole = inputs_of(view.spec.components, coupling.consumer)[name.partition(".")[0]]
    firsts = {c.name: c.first for c in view.couplings.values() if c.consumer == coupling.consumer}
    made = (
        c.unread > firsts.get(n, c.unread) for m in members.values() for n, c in m.cursors.items()
    )
    has_begun = any(made) or any(member.time for member in members.values()) or not members

    def place(unread: int, early: int) -> int:
        # An old shard has no note of these reads, and an edit may have added the file.
        if whole.input.initial and unread == whole.first and (early or not has_begun):
            return next((t for t in whole.initial_reads if t >= early), unread)
        return unread

    needs = needs_of(stored_run, coupling) if sourced else {}
    readers = [member for rank, member in members.items() if needs.get(rank, True)]
    cursors = (each.cursors[name] for each in readers or members.values() if name in each.cursors)
    times = [place(cursor.unread, cursor.early) for cursor in cursors]
    untaken = len(members) < view.specs[coupling.consumer].ranks
    if untaken and (carried := stored_run.carryover(coupling.consumer)):
        standing = carried.standing
        if position := standing.cursors.get(name):
            cuts = stored_run.unheeded_rewinds(coupling.consumer)
            unread = min([position[1], *map(coupling.first_after, cuts)])
            times.append(place(unread, min([standing.early.get(name, 0), *cuts])))
    return times
