"""The grids on which a stand-in only reads. It throws those reads away, so any may do that fits."""

from collections.abc import Collection, Mapping
from contextlib import suppress

from gridlink.config.spec import SCALARS, ComponentSpec
from gridlink.errors import ConfigError
from gridlink.grids.arrays import Ints
from gridlink.grids.cells import Cells
from gridlink.grids.files.netcdf import open_file
from gridlink.grids.grid import Grid
from gridlink.plan.registration import scalar_grid
from gridlink.plan.registration_set import grid_around
from gridlink.regrid.map_grids import check_grid, side_of


def with_input_grids(
    spec: ComponentSpec,
    written: Mapping[str, Grid],
    narrowed: Collection[str],
    begun: Mapping[str, Cells],
    digests: Mapping[str, set[str]],
) -> tuple[dict[str, Grid], dict[str, Ints]]:
    """All its grids, and the cells of any that the model which began the run had only in part."""
    grids, parts = dict(written), {}
    read = {entry.grid for entry in spec.inputs.values()}
    for name in (read & spec.grids.keys()) - grids.keys():
        grids[name] = Grid.from_file(spec.grids[name].file, **spec.grids[name].options)
    lender = next((n for n in (*spec.grids, *grids) if n in grids and n not in narrowed), None)
    spare = scalar_grid() if lender is None else grids[lender]
    for name in read - grids.keys():
        if name == SCALARS:
            grids[name] = scalar_grid()
        elif name not in begun.keys() & digests.keys():
            grids[name] = _fitting_its_maps(spec, name, spare)
        elif lender is not None and digests[name] == digests.get(lender):
            grids[name] = spare  # So its mask widens with that one's.
        else:
            grids[name] = grid_around(begun[name])
            grids[name].digest, grids[name].refusal = min(digests[name]), ""
            if not begun[name].is_whole:
                parts[name] = begun[name].index
    return grids, parts


def _fitting_its_maps(spec: ComponentSpec, name: str, spare: Grid) -> Grid:
    """A map is checked against the grid, which only the model's code may have had."""
    for entry in spec.inputs.values():
        if entry.grid == name and entry.weights and not _fits(entry.weights, spare):
            with suppress(ConfigError):  # The map may lack its cells. The planner then says so.
                return Grid.from_file(entry.weights, format="map", grid="target")
    return spare


def _fits(weights: str, grid: Grid) -> bool:
    """Its size does not tell, since a model's U points are as many as its T points."""
    with suppress(ConfigError), open_file(weights) as file:
        check_grid(file, side_of(file, "target"), grid.cells())
        return True
    return False
