"""What an edit of the run file does to a stored run, and which edits are refused.

Some settings simply take the place of the stored ones. Any other edit changes what the brokers
keep, so the next job begins from a stored cut, as after a change of ranks.
"""

import filecmp
from collections.abc import Callable, Collection, Iterator
from os.path import basename, exists

from msgspec import UNSET
from msgspec.structs import replace

from gridlink.config.coupling import Coupling, couplings, inputs_of
from gridlink.config.description import differences
from gridlink.config.earlier_fields import (
    LATER,
    Progress,
    gains_reach_versions,
    refuse_misfits,
    with_scalars,
    with_versions,
)
from gridlink.config.inputs import refuse_unheeded
from gridlink.config.late_declarations import matched, with_gains, with_stored_vectors
from gridlink.config.levels import lie_apart
from gridlink.config.spec import (
    ComponentSpec,
    FieldSpec,
    InputSpec,
    MergeSpec,
    OutputSpec,
    RunSpec,
)
from gridlink.config.units import clarifies
from gridlink.errors import ConfigError

_TIMING = ("producer", "output", "every", "lag", "reduce", "grid")
OF_ALL_FIELDS = ("normalize", "weights", "strays", "strays_within", "areas")
_NEW_NAME = "Add it under a new name, or begin a new run with run.begin."
_GO_BACK = "Let it end a job at a checkpoint, or go back to one with `gridlink rewind`."


def with_settings(stored: RunSpec, run: RunSpec) -> RunSpec:
    """The stored run, with those settings of `run` on which nothing that it keeps depends."""

    def field(old: FieldSpec, new: FieldSpec) -> FieldSpec:
        return replace(old, valid=new.valid)

    def output(old: OutputSpec, new: OutputSpec) -> OutputSpec:
        return replace(old, fields=matched(field, old.fields, new.fields), end=run.end)

    def read(old: InputSpec, new: InputSpec) -> InputSpec:
        paths = {
            key: _moved(getattr(old, key), getattr(new, key)) for key in ("weights", "initial")
        }
        return replace(old, max_behind=new.max_behind, **paths)

    def merge(old: MergeSpec, new: MergeSpec) -> MergeSpec:
        return replace(old, initial=_moved(old.initial, new.initial))

    def component(old: ComponentSpec, new: ComponentSpec) -> ComponentSpec:
        files = {name: grid.file for name, grid in new.grids.items()}
        return replace(
            old,
            command=new.command,
            starts_ranks=new.starts_ranks,
            replay=new.replay,
            cwd=new.cwd,
            env=new.env,
            detach_on_close=new.detach_on_close,
            grids={
                n: replace(g, file=_moved(g.file, files.get(n, ""))) for n, g in old.grids.items()
            },
            outputs=matched(output, old.outputs, new.outputs),
            inputs=matched(read, old.inputs, new.inputs),
            merges=old.merges and matched(merge, old.merges, new.merges or {}),
        )

    storage = "memory", "durability", "disposable", "keep_checkpoints"
    settings = "lost", "stalled", "tls", "end", *storage
    updated = replace(stored, **{key: getattr(run, key) for key in settings})
    components = matched(component, stored.components, run.components)
    return with_gains(replace(updated, components=components), run)


def _moved(old: str, new: str) -> str:
    """The new path, if it is the same file in an experiment that has been moved or copied."""
    if old == new or basename(old) != basename(new):
        return old
    return new if not exists(old) or filecmp.cmp(old, new, shallow=False) else old


def other_edits(stored: RunSpec, run: RunSpec) -> list[str]:
    """Those that `with_settings` leaves out, in words."""
    updated = with_settings(stored, run)
    changes = differences(_unmarked(updated), _unmarked(with_stored_vectors(run, updated)))
    now = couplings(updated.components)
    for key, old in couplings(stored.components).items():
        if _budgeted(old) != _budgeted(now[key]):
            changes.append(f"the budget of {key} needs other sums")
        if gains_reach_versions(old, now[key]):
            changes.append(f"a gain holds for the earlier fields of {key} too")
    return changes


def _budgeted(coupling: Coupling) -> set[str]:
    """The fields of which a window also adds up the product with its budget's fraction."""
    if not (coupling.reduced and isinstance(coupling.input.budget, str)):
        return set()
    plain = {name for name, field in coupling.fields.items() if not field.extensive}
    return plain.difference(*coupling.vectors)


def _unmarked(run: RunSpec) -> RunSpec:
    """Without what earlier edits have left."""

    def read(spec: InputSpec) -> InputSpec:
        return replace(spec, first_read=UNSET, versions=UNSET, original=UNSET)

    run = _with_inputs(run, lambda _, __, spec: read(spec))
    return replace(run, history=UNSET, edits=UNSET, carryovers=UNSET)


def _with_inputs(run: RunSpec, change: Callable[[str, str, InputSpec], InputSpec]) -> RunSpec:
    components = {
        consumer: replace(spec, inputs={n: change(consumer, n, i) for n, i in spec.inputs.items()})
        for consumer, spec in run.components.items()
    }
    return replace(run, components=components)


def refuse_at_sight(stored: RunSpec, run: RunSpec, repeated: Collection[str] = ()) -> None:
    """Raises `ConfigError` for edits that would give saved steps another meaning."""
    refuse_unheeded(run.components, stored.components)
    before = with_settings(stored, run)
    if refusals := list(_refusals(before, with_stored_vectors(run, before), repeated)):
        raise ConfigError(" ".join(refusals[:3]))


def edited(stored: RunSpec, run: RunSpec, progress: Progress) -> RunSpec:
    """`run`, with the time at which each edit takes effect. Raises `ConfigError`."""
    refuse_at_sight(stored, run, progress.past_restart)
    before = with_settings(stored, run)
    run = _unmarked(with_stored_vectors(run, before))
    were, marked = couplings(stored.components), dict[str, InputSpec]()
    for consumer in run.components:
        olds = inputs_of(before.components, consumer) if consumer in before.components else {}
        for name, new in inputs_of(run.components, consumer).items():
            if (old := olds.get(name)) and type(old) is type(new):
                parts = dict(with_versions(old, new, progress, stored))
                for p in old.each_part():
                    parts[p.name] = with_scalars(parts[p.name], were[p.key].output, p.output)
            else:
                first = max(part.first_from(progress.unput_of(part)) for part in new.each_part())
                parts = {p.name: replace(p.input, first_read=first) for p in new.each_part()}
            marked |= {f"{consumer}.{part}": read for part, read in parts.items()}
    run = _with_inputs(run, lambda consumer, name, _: marked[f"{consumer}.{name}"])
    for key, new in couplings(run.components).items():
        if key in were:
            refuse_misfits(were[key], new)
            if key in progress.past_restart:
                _refuse_other_rounding(were[key], new)
    if mixed := _partly_turned(run) - _partly_turned(stored):
        raise ConfigError(
            f"Earlier frames of {min(mixed)} would have the gained vectors in only some parts. "
            f"Edit the fields now, and gain the vectors {LATER}"
        )
    return replace(run, history=stored.history)


def _partly_turned(run: RunSpec) -> set[str]:
    """The merges whose parts do not have the same vectors in every version."""
    return {
        whole.key
        for consumer in run.components
        for whole in inputs_of(run.components, consumer).values()
        if len({frozenset(part.with_all_versions().vectors) for part in whole.each_part()}) > 1
    }


def _refuse_other_rounding(old: Coupling, new: Coupling) -> None:
    """All the fields share weights that are rounded so that no full cover gives more than whole."""
    if new.input.normalize == "cell" and not new.input.weights and old.wholes != new.wholes:
        raise ConfigError(
            f"{new.key} gains or loses a field in % or the like, which would change the last bits "
            f"of its reads past its restart_time. {_GO_BACK}"
        )


def _refusals(stored: RunSpec, run: RunSpec, past_restart: Collection[str]) -> Iterator[str]:
    """Each names its key, and the way forward."""
    was, now = (_unmarked(replace(each, components={})) for each in (stored, run))
    for change in differences(was, now):
        yield f"run.{change}. Use a new --dir for a new run."
    for name, new in run.components.items():
        key, old = f"components.{name}", stored.components.get(name)
        if old is None:
            if new.outputs:
                yield f"{key} is new and has outputs. Begin a new run with run.begin."
            continue
        used = {each.grid for each in old.outputs.values()} | {i.grid for i in old.inputs.values()}
        for grid in used & old.grids.keys() & new.grids.keys():
            if old.grids[grid] != new.grids[grid]:
                which = f"grids.{grid}" if grid else "grid"
                yield f"{key}.{which} has changed. Use a new --dir for a new run."
        for output in old.outputs.keys() & new.outputs.keys():
            repeated = f"{name}.{output}" in past_restart
            pair = old.outputs[output], new.outputs[output]
            yield from _of_output(f"{key}.outputs.{output}", *pair, repeated)
        for input in old.inputs.keys() & new.inputs.keys():
            repeated = f"{name}.{input}" in past_restart
            reads = old.inputs[input], new.inputs[input]
            yield from _of_input(f"{key}.inputs.{input}", *reads, repeated)
        for input in new.inputs.keys() & {*(old.merges or ())}:
            yield f"{key}.inputs.{input} is no longer a merge, as its saved steps are. {_NEW_NAME}"
        for input in {n.partition(".")[0] for n in old.inputs} & {*(new.merges or ())}:
            repeated = any(each.startswith(f"{name}.{input}.") for each in past_restart)
            merges = (old.merges or {}).get(input), (new.merges or {})[input]
            yield from _of_merge(f"{key}.inputs.{input}", *merges, repeated)


def _of_merge(key: str, old: MergeSpec | None, new: MergeSpec, repeated: bool) -> Iterator[str]:
    if old is None or (old.parts, old.initial) != (new.parts, new.initial):
        yield f"{key} has other parts to merge, or another initial file. {_NEW_NAME}"
    elif repeated and old != new:
        yield f"{key}: its rest or fill would change reads past its restart_time. {_GO_BACK}"


def _another_meaning(key: str, old: object, new: object) -> str:
    changes = "; ".join(differences(old, new, key))
    return f"{changes}, which would give saved steps another meaning. {_NEW_NAME}"


def _of_output(key: str, old: OutputSpec, new: OutputSpec, repeated: bool) -> Iterator[str]:
    for setting in ("every", "grid"):
        if getattr(old, setting) != getattr(new, setting):
            yield _another_meaning(f"{key}.{setting}", getattr(old, setting), getattr(new, setting))
    for name in old.fields.keys() & new.fields.keys():
        labels = {k: getattr(old.fields[name], k) for k in ("standard_name", "long_name")}
        if clarifies(old.fields[name].units, new.fields[name].units):
            labels["units"] = old.fields[name].units
        if old.fields[name] != (now := replace(new.fields[name], **labels)):
            yield _another_meaning(f"{key}.fields.{name}", old.fields[name], now)
    for pair in {*old.vectors} - {*new.vectors}:
        if new.fields.keys() >= {*pair} and not lie_apart(*(old.fields[name] for name in pair)):
            yield f"{key}.vectors has lost {list(pair)}, which saved steps have. {_NEW_NAME}"
    if repeated and old.fields.keys() != new.fields.keys():
        yield f"{key}.fields has changed, and it has steps past its restart_time. {_GO_BACK}"


def _of_input(key: str, old: InputSpec, new: InputSpec, repeated: bool) -> Iterator[str]:
    for setting in _TIMING + (OF_ALL_FIELDS if repeated else ()):
        if getattr(old, setting) == getattr(new, setting):
            continue
        if setting in _TIMING:
            named = "from" if setting in ("producer", "output") else setting
            yield _another_meaning(f"{key}.{named}", getattr(old, setting), getattr(new, setting))
        else:
            yield f"{key}.{setting} would change reads past its restart_time. {_GO_BACK}"


def needs_more(old: InputSpec, new: InputSpec) -> bool:
    """Whether the edit may make reads of saved steps need other cells, or other sums of them.

    An edit of the fields does not, since those steps keep the old ones. A merge's `fill` is apart.
    """
    keys = ["weights", "strays", "strays_within"] + ["budget"] * bool(new.budget)
    keys += ["fill"] * (new.merge_begins is not UNSET)
    return any(getattr(old, key) != getattr(new, key) for key in keys)


def changes_values(old: RunSpec, new: RunSpec, coupling: Coupling) -> bool:
    """Whether an input that both runs have gives other values for the saved steps."""
    was, now = old.components[coupling.consumer], new.components[coupling.consumer]
    merge, reads = coupling.name.partition(".")[0], (was.inputs[coupling.name], coupling.input)
    if (was.merges or {}).get(merge) != (now.merges or {}).get(merge):
        return True
    return any(getattr(reads[0], key) != getattr(reads[1], key) for key in OF_ALL_FIELDS)


def is_same_input(old: Coupling | None, new: Coupling) -> bool:
    """Whether it is the one that had its key before, and was not removed and added again."""
    keys = *_TIMING, "first_read"
    return old is not None and all(getattr(old.input, k) == getattr(new.input, k) for k in keys)
