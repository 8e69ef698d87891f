"""A run or recording keeps its first grids, which an earlier release may have made."""

import logging
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import NamedTuple

from gridlink.client import admin
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.config.spec import ComponentSpec
from gridlink.errors import ConfigError
from gridlink.grids.cells import Cells
from gridlink.grids.grid import Grid
from gridlink.plan import codec
from gridlink.plan.registration import Registration, as_owned
from gridlink.wire.carryover import COMPONENT_FILE, ComponentCarryover, RankCarryover, load
from gridlink.wire.folder import RunFolder

log = logging.getLogger(__name__)
Grids = Mapping[str, Grid]


def kept_grids(folder: RunFolder, component: str, rank: int, grids: Grids) -> Grids:
    """Each as the run has it, for a component that needs to know before it joins."""
    if not (grids and folder.manifest().begun_by_0_3):
        return grids
    kept = as_begun(grids, stored_digests(folder, component).__contains__)
    tell(component, rank, grids, kept)
    return kept


def stored_digests(folder: RunFolder, component: str) -> set[str]:
    return set().union(*stored_grids(folder, component).values())


def stored_grids(folder: RunFolder, component: str) -> dict[str, set[str]]:
    """By name, the digests of the grids with which the component's ranks have joined."""
    if (carried := folder.inheritance_dir / component / COMPONENT_FILE).exists():
        return {name: {each} for name, each in load(carried, ComponentCarryover).digests.items()}
    view, found = _view(folder), dict[str, set[str]]()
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


def joined_cells(folder: RunFolder, component: str) -> dict[str, Cells]:
    """Likewise, but only of joins since the last edit."""
    view = _view(folder)
    return _cells_of(admin.registrations(folder, view, component))


def _view(folder: RunFolder) -> ClusterMetadata:
    return admin.browse(folder, max(20, folder.manifest().run.lost))


def _cells_of(ranks: list[Registration]) -> dict[str, Cells]:
    names = ranks[0].grids if ranks else ()
    return {name: as_owned([rank.grids[name] for rank in ranks]) for name in names}


def carried_spec(folder: RunFolder, component: str) -> ComponentSpec | None:
    """What the component was before the last edit, while its ranks join with its carryover."""
    if not (carried := folder.inheritance_dir / component / COMPONENT_FILE).exists():
        return None
    before = load(carried, ComponentCarryover).components or folder.manifest().run.components
    return before.get(component)


class CarriedSteps(NamedTuple):
    unput: dict[str, int]
    """By output, the next put."""
    unread: dict[str, list[int]]
    """By input, the next reads of its ranks. The first is that of the slowest with sources."""
    whole_from: dict[str, int]
    """By the key of each input that it feeds, the first read that is kept for all its cells."""
    cut: int | None = None
    """To which a rewind has since gone back. The rest is as it was before that."""


def carried_steps(folder: RunFolder, component: str) -> CarriedSteps:
    """Empty unless the component has a carryover."""
    steps = CarriedSteps({}, {}, {})
    if not (file := folder.inheritance_dir / component / COMPONENT_FILE).exists():
        return steps
    carried = load(file, ComponentCarryover)
    if cuts := _view(folder).run.rewinds[carried.standing.history :]:
        steps = steps._replace(cut=min(cuts))
    for cursors in (carried.standing.cursors, *(own.cursors for own in carried.own.values())):
        for name, (_, unread, _) in cursors.items():
            steps.unread.setdefault(name, []).append(unread)
    for name, stream in carried.streams.items():
        steps.unput[name] = stream.next
        for key, feed in stream.feeds.items():
            steps.whole_from[key] = max(feed.floor, feed.whole_from)
    return steps


def changed_since_0_4(grids: Grids) -> bool:
    with suppress(ConfigError):
        return any(g.earlier("0.4.0").differs_from(g) or g.refusal for g in grids.values())
    return False


def as_begun(grids: Grids, is_stored: Callable[[str], bool], release: str = "0.3.0") -> Grids:
    """Raises the refusal of a grid that the run was not begun on."""
    kept = dict(grids)
    for name, grid in grids.items():
        with suppress(ConfigError):
            earlier = grid.earlier(release)
            if (grid.refusal or earlier.differs_from(grid)) and is_stored(earlier.digest):
                kept[name] = earlier
        if kept[name].refusal:
            raise ConfigError(grid.refusal)
    return kept


def tell(component: str, rank: int, given: Grids, kept: Grids, release: str = "0.3.0") -> None:
    changed = [grid for name, grid in given.items() if kept[name] is not grid]
    if any(rank == 0 or grid.held is not None for grid in changed):
        refusal = max(grid.refusal for grid in changed)
        log.warning(
            "%s goes on with its grid as Gridlink %s made it. A new run would %s",
            component,
            release,
            f"refuse it: {refusal}" if refusal else "correct its cells, angles or mask.",
        )
