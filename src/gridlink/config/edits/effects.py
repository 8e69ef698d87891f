"""What an edit of the run file does to a stored run, and which edits are refused.

Some settings simply take the place of the stored ones. Any other edit changes what the brokers
keep, so `gridlink.edits` carries the run over.
"""

import filecmp
from collections.abc import Callable, Collection, Iterator
from os.path import basename, exists

from msgspec import UNSET
from msgspec.structs import replace

from gridlink.config.coupling import Coupling, couplings, inputs_of
from gridlink.config.description import differences
from gridlink.config.edits.earlier_fields import (
    LATER,
    Progress,
    refuse_misfits,
    with_scalars,
    with_versions,
)
from gridlink.config.edits.late_declarations import matched, with_gains, with_stored_vectors
from gridlink.config.inputs import refuse_unheeded
from gridlink.config.levels import axis_of, lie_apart
from gridlink.config.members import member_of, written_name
from gridlink.config.spec import (
    EDIT_MARKS,
    ComponentSpec,
    FieldSpec,
    GridSource,
    InputSpec,
    MergeSpec,
    OutputSpec,
    RunSpec,
)
from gridlink.config.units import clarifies
from gridlink.errors import ConfigError

_SOURCE = ("producer", "output", "reduce", "grid")
_MARKS = EDIT_MARKS | {"original": UNSET}
OF_ALL_FIELDS = ("normalize", "weights", "strays", "strays_within", "spread", "areas")
_NEW_NAME = "Add it under a new name, or begin a new run with run.begin."


def with_settings(stored: RunSpec, run: RunSpec) -> RunSpec:
    """The stored run, with those settings of `run` on which nothing that it keeps depends."""

    def field(old: FieldSpec, new: FieldSpec) -> FieldSpec:
        extensive = old.extensive if old.extensive or new.extensive else new.extensive
        return replace(old, valid=new.valid, extensive=extensive)

    def output(old: OutputSpec, new: OutputSpec) -> OutputSpec:
        return replace(old, fields=matched(field, old.fields, new.fields), end=run.end)

    def read(old: InputSpec, new: InputSpec) -> InputSpec:
        paths = {
            key: _moved(getattr(old, key), getattr(new, key)) for key in ("weights", "initial")
        }
        return replace(old, max_behind=new.max_behind, drops_strays=new.drops_strays, **paths)

    def merge(old: MergeSpec, new: MergeSpec) -> MergeSpec:
        return replace(old, initial=_moved(old.initial, new.initial))

    def component(old: ComponentSpec, new: ComponentSpec) -> ComponentSpec:
        return replace(
            old,
            command=new.command,
            starts_ranks=new.starts_ranks,
            replay=new.replay,
            lost_reads=new.lost_reads,
            het_group=new.het_group,
            cwd=new.cwd,
            env=new.env,
            detach_on_close=new.detach_on_close,
            optional=new.optional,
            ok_statuses=new.ok_statuses,
            stalled=new.stalled,
            grids=matched(_settled, old.grids, new.grids),
            outputs=matched(output, old.outputs, new.outputs),
            inputs=matched(read, old.inputs, new.inputs),
            merges=old.merges and matched(merge, old.merges, new.merges or {}),
        )

    storage = "memory", "durability", "disposable", "keep_checkpoints"
    settings = "lost", "stalled", "tls", "end", "min_members", "attributes", *storage
    updated = replace(stored, **{key: getattr(run, key) for key in settings})
    components = matched(component, stored.components, run.components)
    return replace(updated, components=components)


def _settled(old: GridSource, new: GridSource) -> GridSource:
    """With the options that settle what was once guessed. `join` still requires the same cells."""
    options = {k: v for k, v in new.options.items() if k in ("location", "format")} | old.options
    if options.get("angle") is True and "angle" not in new.options:
        del options["angle"]
    return GridSource(file=_moved(old.file, new.file), options=options)


def _moved(old: str, new: str) -> str:
    """The new path, if it is the same file in an experiment that has been moved or copied."""
    if old == new or basename(old) != basename(new):
        return old
    return new if not exists(old) or filecmp.cmp(old, new, shallow=False) else old


def other_edits(stored: RunSpec, run: RunSpec) -> list[str]:
    """Those that `with_settings` leaves out, in words."""
    updated = with_settings(stored, run)
    return differences(_unmarked(updated), _unmarked(with_stored_vectors(run, updated)))


def _unmarked(run: RunSpec) -> RunSpec:
    """Without what earlier edits have left."""
    marks = "history", "edits", "carryovers", "edited_at", "earlier", "remasked"
    run = with_inputs(run, lambda _, __, read: replace(read, **_MARKS))
    return replace(run, **dict.fromkeys(marks, UNSET))


def with_inputs(run: RunSpec, change: Callable[[str, str, InputSpec], InputSpec]) -> RunSpec:
    components = {
        consumer: replace(spec, inputs={n: change(consumer, n, i) for n, i in spec.inputs.items()})
        for consumer, spec in run.components.items()
    }
    return replace(run, components=components)


def refuse_at_sight(stored: RunSpec, run: RunSpec, remasks: bool = False) -> None:
    """Raises `ConfigError` for edits that would give saved steps another meaning."""
    refuse_unheeded(run.components, stored.components)
    before = with_gains(with_settings(stored, run), run)
    if refusals := list(_refusals(before, with_stored_vectors(run, before), remasks)):
        raise ConfigError(" ".join(refusals[:3]))


def edited(stored: RunSpec, run: RunSpec, progress: Progress) -> RunSpec:
    """`run`, with the time from which each input has its fields. Raises `ConfigError`."""
    before = with_gains(with_settings(stored, run), run)
    run = _unmarked(with_stored_vectors(run, before))
    were, marked = couplings(stored.components), dict[str, InputSpec]()
    for consumer in run.components:
        olds = inputs_of(before.components, consumer) if consumer in before.components else {}
        for name, new in inputs_of(run.components, consumer).items():
            if (old := olds.get(name)) and has_same_sources(old, new):
                parts = dict(with_versions(old, new, progress, stored))
                for p in old.each_part():
                    parts[p.name] = with_scalars(parts[p.name], were[p.key].output, p.output)
            else:
                first = max(part.first_from(progress.unput_of(part)) for part in new.each_part())
                parts = {p.name: replace(p.input, first_read=first) for p in new.each_part()}
            marked |= {f"{consumer}.{part}": read for part, read in parts.items()}
    run = with_inputs(run, lambda consumer, name, _: marked[f"{consumer}.{name}"])
    for key, new in couplings(run.components).items():
        if new.input.versions:
            refuse_misfits(were[key], new)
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


def _refusals(stored: RunSpec, run: RunSpec, remasks: bool) -> Iterator[str]:
    """Each names its key, and the way forward."""
    was, now = (_unmarked(replace(each, components={})) for each in (stored, run))
    for change in differences(was, now):
        yield f"run.{change}. Use a new --dir for a new run."
    yield from _of_members("components", stored.components, run.components)
    for name, new in run.components.items():
        key, old = f"components.{name}", stored.components.get(name)
        if old is None:
            continue
        yield from _of_members(f"{key}.outputs", old.outputs, new.outputs)
        used = {each.grid for each in old.outputs.values()} | {i.grid for i in old.inputs.values()}
        for grid in used & old.grids.keys() & new.grids.keys():
            if old.grids[grid] != new.grids[grid] and not remasks:
                which = f"grids.{grid}" if grid else "grid"
                yield f"{key}.{which} has changed. Only its mask can, with --remask."
        for output in old.outputs.keys() & new.outputs.keys():
            pair = old.outputs[output], new.outputs[output]
            yield from _of_output(f"{key}.outputs.{output}", *pair)
    yield from _of_reads_between_puts(stored, run)
    yield from _of_other_levels(stored, run)


def _of_other_levels(stored: RunSpec, run: RunSpec) -> Iterator[str]:
    """A name keeps its levels, since archives and recordings go on under it."""
    were, are = (couplings(each.components, all_versions=False) for each in (stored, run))
    for old, new in ((were[key], each) for key, each in are.items() if key in were):
        for name in sorted(old.input.fields.keys() & new.input.fields.keys()):
            was, now = old.input.fields[name], new.input.fields[name]
            axes = axis_of(was.sent(old.output)), axis_of(now.sent(new.output))
            if (was.levels or now.levels) and axes[0] != axes[1]:
                yield (
                    f"components.{new.consumer}.inputs.{new.name}.fields.{name} has other levels. "
                    f'Read those under a new name, with from = "{now.source}".'
                )


def _of_members(key: str, old: Collection[str], new: Collection[str]) -> Iterator[str]:
    """`old` and `new` are the names of components, or of one component's outputs."""
    were, are = ({written_name(n): member_of(n) is None for n in names} for names in (old, new))
    for name in (name for name in are if were.get(name, are[name]) != are[name]):
        yield f"{key}.{name}.per_member has changed. {_NEW_NAME}"


def _of_reads_between_puts(stored: RunSpec, run: RunSpec) -> Iterator[str]:
    were, are = (couplings(_unmarked(each).components) for each in (stored, run))
    for old, new in ((were[key], each) for key, each in are.items() if key in were):
        key = f"components.{new.consumer}.inputs.{new.name}"
        if (old.input.read_every or new.input.read_every) and old.input != new.input:
            yield (
                f"{key} has changed, and with `between` a read would mix steps from before and "
                f"after the edit. {_NEW_NAME}"
            )
        elif old.output.ahead and not (has_same_sources(old, new) and has_same_times(old, new)):
            yield (
                f"{key} cannot change its source or times, since {old.producer}.{old.input.output} "
                f"is put ahead for an input with `between`. {_NEW_NAME}"
            )


def _another_meaning(key: str, old: object, new: object) -> str:
    changes = "; ".join(differences(old, new, key))
    return f"{changes}, which would give saved steps another meaning. {_NEW_NAME}"


def _of_output(key: str, old: OutputSpec, new: OutputSpec) -> Iterator[str]:
    if old.ahead != new.ahead:
        yield (
            f"{key} is now put ahead, for an input with `between` or by its own `ahead`. That "
            f"changes what cuts keep. {_NEW_NAME}"
        )
    elif old.ahead and old.every != new.every:
        yield _another_meaning(f"{key}.every", old.every, new.every)
    if old.grid != new.grid:
        yield _another_meaning(f"{key}.grid", old.grid, new.grid)
    for name in old.fields.keys() & new.fields.keys():
        labels = {k: getattr(old.fields[name], k) for k in ("standard_name", "long_name")}
        if clarifies(old.fields[name].units, new.fields[name].units):
            labels["units"] = old.fields[name].units
        if old.fields[name] != (now := replace(new.fields[name], **labels)):
            yield _another_meaning(f"{key}.fields.{name}", old.fields[name], now)
    for pair in {*old.vectors} - {*new.vectors}:
        if new.fields.keys() >= {*pair} and not lie_apart(*(old.fields[name] for name in pair)):
            yield f"{key}.vectors has lost {list(pair)}, which saved steps have. {_NEW_NAME}"


def needs_more(old: InputSpec, new: InputSpec) -> bool:
    """Whether the edit may make reads of saved steps need other cells, or other sums of them.

    An edit of the fields does not, since those steps keep the old ones. A merge's `fill` is apart.
    """
    keys = ["weights", "strays", "strays_within", "spread"] + ["budget"] * bool(new.budget)
    keys += ["fill"] * (new.merge_begins is not UNSET)
    return any(getattr(old, key) != getattr(new, key) for key in keys)


def keeps_its_reads(stored: RunSpec, run: RunSpec, consumer: str, input: str) -> bool:
    """Whether the edit changes at most which fields the input has, and how they travel."""
    runs = with_settings(stored, run), with_stored_vectors(run, stored)
    old, new = (inputs_of(_unmarked(each).components, consumer)[input] for each in runs)
    if not (has_same_sources(old, new) and has_same_times(old, new)):
        return False
    names = old.input.fields.keys() & new.input.fields.keys()

    def meaning(whole: Coupling) -> Iterator[object]:
        yield getattr(whole, "merge", None)
        for part in whole.each_part():
            delivery = part.input.delivery if part.input.budget else "auto"  # It chooses sources.
            yield replace(part.input, fields={}, delivery=delivery), part.vectors
            yield {n: (part.input.fields[n], each) for n, each in part.fields.items() if n in names}

    return [*meaning(old)] == [*meaning(new)]


def has_same_sources(old: Coupling, new: Coupling) -> bool:
    """Whether the new input can go on with the old one's saved steps."""
    were, are = (
        {part.name: [getattr(part.input, key) for key in _SOURCE] for part in each.each_part()}
        for each in (old, new)
    )
    return were == are


def has_same_times(old: Coupling, new: Coupling) -> bool:
    were, are = (
        {p.name: (p.input.every, p.input.lag, p.output.every) for p in each.each_part()}
        for each in (old, new)
    )
    return were == are


def is_same_input(old: Coupling | None, new: Coupling) -> bool:
    """Whether it is the one that had its key before, and was not removed and added again."""
    keys = *_SOURCE, "every", "lag", "first_read"
    return old is not None and all(getattr(old.input, k) == getattr(new.input, k) for k in keys)
