"""The grids that a component first joined with, and so must again."""

from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from functools import cache, partial

from gridlink.client import admin
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.config.spec import ComponentSpec
from gridlink.errors import ConfigError, GridlinkError
from gridlink.grids.cells import Cells
from gridlink.grids.grid import Grid
from gridlink.plan import codec
from gridlink.plan.registration import Registration, as_owned, owned_cells
from gridlink.wire.carryover import COMPONENT_FILE, ComponentCarryover, RankCarryover, load
from gridlink.wire.folder import RunFolder

Grids = Mapping[str, Grid]


def stored_forms(
    folder: RunFolder, component: str, given: Grids, is_sound: Callable[[], bool]
) -> Iterator[Grids]:
    """What else to join with, for a rank that was refused. Its own mistakes need no broker."""
    from gridlink.upgrade.grids import readings

    digests = cache(partial(stored_digests, folder, component))
    is_whole = any(grid.has_copies for grid in given.values()) and has_joined(folder, component)
    for reading in readings(folder.manifest().has_unchecked_grids):
        if (kept := reading.as_begun(given, lambda each: each in digests(), is_whole)) != given:
            yield kept
    if given and is_sound() and (kept := _with_stored_bits(folder, component, given)) != given:
        yield kept


def _with_stored_bits(folder: RunFolder, component: str, given: Grids) -> Grids:
    """A model that computes its geometry gets other last bits on another kind of processor."""
    kept = dict(given)
    with suppress(GridlinkError):
        digests = stored_grids(folder, component)
        names = digests.keys() & given.keys()
        doubted = [n for n in names if given[n].held is not None or {given[n].digest} != digests[n]]
        cells = stored_cells(folder, component) if doubted else {}
        for name in cells.keys() & doubted:
            kept[name] = given[name].with_bits_of(cells[name], min(digests[name])) or given[name]
    return kept


def kept_grids(folder: RunFolder, component: str, given: Grids) -> Grids:
    """Each as the run has it, for a component that must know before it joins."""
    unchecked = folder.manifest().has_unchecked_grids
    if not any(unchecked or (g.read_from and not g.is_rectilinear) for g in given.values()):
        return given
    from gridlink.upgrade.grids import BY_THE_PROCESSOR, UNCHECKED

    digests, kept = stored_digests(folder, component), dict(given)
    for reading in [UNCHECKED] * unchecked + [BY_THE_PROCESSOR] if digests else ():
        others = {name: g for name, g in kept.items() if g.refusal or g.digest not in digests}
        kept |= reading.as_begun(others, digests.__contains__, has_joined=False)
    if refusal := max(each.refusal for each in kept.values()):
        raise ConfigError(refusal)
    return kept


def stored_digests(folder: RunFolder, component: str) -> set[str]:
    return set().union(*stored_grids(folder, component).values())


def stored_grids(
    folder: RunFolder, component: str, view: ClusterMetadata | None = None
) -> dict[str, set[str]]:
    """By name, the digests of the grids with which the component's ranks have joined."""
    if (carried := folder.inheritance_dir / component / COMPONENT_FILE).exists():
        return {name: {each} for name, each in load(carried, ComponentCarryover).digests.items()}
    view, found = view or _view(folder), dict[str, set[str]]()
    for shard in view.footprints.get(component, {}).values():
        for name, each in shard.grids.items():
            found.setdefault(name, set()).update(each.digests)
    return found


def has_joined(folder: RunFolder, component: str) -> bool:
    """Whether all its ranks have, so that each one's cells will be compared with stored ones."""
    if (folder.inheritance_dir / component / COMPONENT_FILE).exists():
        return True
    view = _view(folder)
    return view.components[component].registration == "sealed"


def stored_cells(folder: RunFolder, component: str) -> dict[str, Cells]:
    """By grid, the cells with which the component's ranks have joined. Empty until all have."""
    if not ((place := folder.inheritance_dir / component) / COMPONENT_FILE).exists():
        return joined_cells(folder, component)
    olds = (load(path, RankCarryover) for path in place.iterdir() if path.name.isdigit())
    return _cells_of([codec.decode(old.registration, Registration) for old in olds])


def joined_cells(folder: RunFolder, component: str, owned: bool = False) -> dict[str, Cells]:
    """Likewise, but only of joins since the last edit."""
    view = _view(folder)
    return _cells_of(admin.registrations(folder, view, component), owned)


def _view(folder: RunFolder) -> ClusterMetadata:
    return admin.browse(folder, max(20, folder.manifest().run.lost))


def _cells_of(ranks: list[Registration], owned: bool = False) -> dict[str, Cells]:
    names = ranks[0].grids if ranks else ()
    merged = owned_cells if owned else as_owned
    return {name: merged([rank.grids[name] for rank in ranks]) for name in names}


def carried_spec(folder: RunFolder, component: str) -> ComponentSpec | None:
    """What the component was before the last edit, while its ranks join with its carryover."""
    if not (carried := folder.inheritance_dir / component / COMPONENT_FILE).exists():
        return None
    before = load(carried, ComponentCarryover).components or folder.manifest().run.components
    return before.get(component)


def may_remask(folder: RunFolder, component: str) -> bool:
    carried = folder.inheritance_dir / component / COMPONENT_FILE
    return carried.exists() and load(carried, ComponentCarryover).remasks
