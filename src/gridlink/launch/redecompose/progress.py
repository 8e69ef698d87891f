"""How far a stopped run has come, which is where its edits take effect."""

from collections.abc import Iterator

from gridlink.cluster.rewinding import choose_cut
from gridlink.config.coupling import Coupling, couplings
from gridlink.config.cuts import cut_period, own_program
from gridlink.config.earlier_fields import Progress
from gridlink.config.edits import is_same_input
from gridlink.config.spec import RunSpec
from gridlink.launch.redecompose.stored_run import StoredRun
from gridlink.wire.carryover import COMPONENT_FILE, ComponentCarryover, first_put, load


def open_for(run: RunSpec, stored_run: StoredRun) -> None:
    """Open the states. If an inexact model would replay steps, the run goes back now.

    Those that only some of its ranks had put are not carried over, so nothing would notice later.
    """
    stored_run.open_states()
    past = progress(stored_run, stored_run.view.spec).past_restart
    inexact = {name: spec for name, spec in run.components.items() if spec.replay == "rewind"}
    records = stored_run.view.components
    lost = any(
        shard in records[name].shards and state.needs_rewind(inexact[name])
        for shard, state in stored_run.states.items()
        for name in inexact.keys() & records.keys()
    )
    if lost or any(f"{name}.{out}" in past for name, s in inexact.items() for out in s.outputs):
        stored_run.rewind(choose_cut(stored_run.view, None, stored_run.lacking_cuts()))


def progress(stored_run: StoredRun, run: RunSpec) -> Progress:
    """For the outputs of the edited `run`. The states are open."""
    view, unput, past, latest = stored_run.view, {}, set(), -1
    for name in run.components.keys() & view.spec.components.keys():
        spec, record, puts = view.specs[name], view.components[name], next_puts(stored_run, name)
        times = [member.time for member in stored_run.members(name).values() if member.time]
        nexts = [min(each) for each in puts.values()] or [min(times, default=0)]
        timeless = record.timeless or own_program(spec) == "stand-in"
        for output, entry in run.components[name].outputs.items():
            new = [first_put(spec, entry, record.checkpoint, nexts)]
            last = max(puts.get(output, new)) - entry.every
            unput[f"{name}.{output}"] = last + entry.every
            latest = latest if timeless else max(latest, last)
            if last >= max(record.checkpoint, run.begin) and not timeless:
                past.add(f"{name}.{output}")
        for member in stored_run.members(name).values() if spec.checkpoint_every else ():
            for input, cursor in member.cursors.items():
                coupling = view.couplings.get(f"{name}.{input}")
                if coupling and cursor.unread > coupling.first_after(record.checkpoint):
                    past.add(coupling.key)
    unput = {name: max(time, latest + 1) for name, time in unput.items()}
    reads, period, cuts = list(_reads(stored_run)), cut_period(view.spec), range(0)
    if period:
        oldest = min(view.cuts(), default=run.begin - run.begin % period + period)
        cuts = range(oldest, max(unput.values(), default=0) + period, period)
    return Progress(unput, past, {k: t for k, t, _ in reads}, {k: t for k, _, t in reads}, cuts)


def _reads(stored_run: StoredRun) -> Iterator[tuple[str, int, int]]:
    """For each input, the first read that its consumer may ask for, and the first that it must."""
    view = stored_run.view
    for key, coupling in view.couplings.items():
        members = stored_run.members(coupling.consumer).values()
        if coupling.checkpoint_every:
            again = coupling.first_after(view.components[coupling.consumer].checkpoint)
            yield key, again, again
        elif len(members) == view.specs[coupling.consumer].ranks:
            cursors = [member.cursors[coupling.name] for member in members]
            yield key, min(c.kept for c in cursors), min(c.unread for c in cursors)


def next_puts(stored_run: StoredRun, component: str) -> dict[str, list[int]]:
    """For each output, those of the ranks; or the carryover's, if it has yet to be taken."""
    view, members = stored_run.view, stored_run.members(component)
    spec, place = (
        view.specs[component],
        stored_run.folder.inheritance_dir / component / COMPONENT_FILE,
    )
    found = {name: [m.streams[name].next for m in members.values()] for name in spec.outputs}
    if len(members) == spec.ranks:
        return found
    carried = load(place, ComponentCarryover) if place.exists() else None
    for name, output in spec.outputs.items():
        time = view.spec.begin
        if carried:
            kept = carried.has_output(component, name, output)
            time = carried.streams[name].next if kept else carried.beginning_of(spec, output)
            time = min([time, *view.run.rewinds[carried.standing.history :]])
        found[name].append(time + -time % output.every)
    return found


def restart_time(stored_run: StoredRun, run: RunSpec, component: str) -> int:
    """Of a component that takes checkpoints, and is new or took none before."""
    old = couplings(stored_run.view.spec.components)
    puts = next_puts(stored_run, component) if component in stored_run.view.spec.components else {}
    times = [min(each) for each in puts.values()]
    for key, coupling in couplings(run.components).items() if not times else ():
        if coupling.consumer == component and is_same_input(old.get(key), coupling):
            times += _unread(stored_run, old[key])
        elif coupling.consumer == component:
            times.append(coupling.first)
    return min(times, default=run.begin)


def _unread(stored_run: StoredRun, coupling: Coupling) -> list[int]:
    """The ranks' first unread reads, and the carryover's, if some have yet to take it."""
    view, members = stored_run.view, stored_run.members(coupling.consumer)
    times = [member.cursors[coupling.name].unread for member in members.values()]
    place = stored_run.folder.inheritance_dir / coupling.consumer / COMPONENT_FILE
    if len(members) < view.specs[coupling.consumer].ranks and place.exists():
        standing = load(place, ComponentCarryover).standing
        if position := standing.cursors.get(coupling.name):
            cuts = view.run.rewinds[standing.history :]
            times.append(min([position[1], *map(coupling.first_after, cuts)]))
    return times
