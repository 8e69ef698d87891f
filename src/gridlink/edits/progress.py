"""How far a stopped run has come, which is where its edits take effect."""

from collections.abc import Iterator

from gridlink.config.coupling import Coupling, couplings
from gridlink.config.cuts import cut_period
from gridlink.config.edits.earlier_fields import Corrections, Progress, Reads
from gridlink.config.edits.late_declarations import with_gains
from gridlink.config.times.periods import due_times, round_up
from gridlink.edits.level import Level
from gridlink.edits.plans import corrected_methods, unplannable_fields
from gridlink.plan.vectors_and_totals import last_plan, lone_components, undeclared
from gridlink.wire.carryover import first_put


def next_put(level: Level, component: str, output: str) -> int:
    """In the edited run."""
    new = level.run.components[component].outputs[output]
    start = level.goes_on.get(component, level.time)
    if (unput := level.puts.get(component, {}).get(output)) is None:
        return first_put(new, start)
    period = level.stored_run.view.specs[component].outputs[output].every
    return round_up(new.every, max(unput - period + 1, min(start, unput)))


def progress(level: Level) -> Progress:
    stored_run, run = level.stored_run, level.run
    view, unput, latest = stored_run.view, {}, -1
    for name, spec in run.components.items():
        for output in spec.outputs:
            unput[key := f"{name}.{output}"] = next_put(level, name, output)
            if output in level.puts.get(name, ()):
                nexts = [level.puts[name][output]]
                if not view.specs[name].checkpoint_every:  # Its unread ranks may stay ahead.
                    nexts += (each.streams[output].next for each in stored_run.ranks(name).values())
                old = view.specs[name].outputs[output]
                last = max(nexts) - old.every
                unput[key] = max(unput[key], round_up(spec.outputs[output].every, last + 1))
                if not level.is_timeless(name):  # A model has yet to come to a put that is `ahead`.
                    latest = max(latest, last - old.every if old.ahead else last)
    unput = {name: max(time, latest + 1) for name, time in unput.items()}
    reads, end = dict(level.reads), max(unput.values(), default=0)
    for key, coupling in couplings(view.spec.components).items():
        is_over = not view.has_member(coupling, reads[key].oldest if key in reads else end)
        if is_over or not view.components[coupling.consumer].is_fed:  # It awaits no saved step.
            reads[key] = Reads(*[coupling.first_from(end)] * 3)
    period = cut_period(run)
    cuts = [level.time, *due_times(period, level.time, end + period)] if period else []
    former = frozenset(name for name, record in view.components.items() if record.archives)
    return Progress(unput, reads, cuts, level.archivers, dict(_refused_fields(level)), former)


def _refused_fields(level: Level) -> Iterator[tuple[str, Corrections]]:
    """Of each input that could not be planned, the refused fields that the edit mends or drops."""
    stored_run, run = level.stored_run, level.run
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
