"""What the archiver's and the viewer's options ask for: a component or a guest, and a grid."""

import re
from collections.abc import Sequence
from typing import Any

import numpy as np

from gridlink import Grid
from gridlink.errors import ConfigError
from gridlink.geometry import Bools, Floats
from gridlink.spec import SCALARS, RunSpec, count_due, written_name
from gridlink.util.wording import shown, suggestion

MOST_CELLS = 1 << 28
_SIZE = re.compile(r"(\d{1,9})x(\d{1,9})")
Box = tuple[float, float, float, float]
"""West, east, south and north, in degrees. East is the larger."""
_GLOBE = 0.0, 360.0, -90.0, 90.0


def guest_inputs(
    run: RunSpec,
    sources: Sequence[str],
    fields: Sequence[str],
    usual: int,
    strays: str = "",
    **keys: str,
) -> dict[str, dict[str, Any]]:
    """An input, on a grid of its own name, for each source that has any of the fields.

    Without sources, every output is one. The `keys` are an input's, where empty means the default;
    that of `every` is the least multiple of the output's period that is `usual` or more.
    Only an input with totals on a grid takes `strays`.
    """
    outputs = {
        f"{written_name(producer)}.{written_name(name)}": output
        for producer, component in run.components.items()
        for name, output in component.outputs.items()
    }
    for source in sources:
        if source not in outputs:
            raise ConfigError(f"There is no output {shown(source)}. {suggestion(source, outputs)}")
    chosen = {source: outputs[source] for source in sources or outputs}
    known = [field for output in chosen.values() for field in output.fields]
    for field in fields:
        if field not in known:
            raise ConfigError(f"There is no field {shown(field)}. {suggestion(field, known)}")
    inputs: dict[str, dict[str, Any]] = {}
    names = [source.replace(".", "_") for source in chosen]
    for source, output in chosen.items():
        name = source.replace(".", "_")
        if names.count(name) > 1:  # As of ocean.ice_flux and ocean_ice.flux.
            name = source.replace(".", "__")
        if name in inputs:
            raise ConfigError(
                f"{inputs[name]['from']} and {source} would both be named {name}. Choose one "
                "with --from."
            )
        if wanted := [field for field in output.fields if field in fields or not fields]:
            every = count_due(output.every, 0, usual) * output.every
            inputs[name] = {"from": source, "fields": wanted, "grid": name, "every": every}
            inputs[name] |= {key: value for key, value in keys.items() if value}
            others = [field for field in wanted if not output.fields[field].extensive]
            if strays and others != wanted and output.grid != SCALARS:
                if others and strays == "nearest":
                    raise ConfigError(
                        f'--strays nearest would also move "{others[0]}" of {source}, which is no '
                        "total. Choose the totals with --fields, and leave the rest to another "
                        "guest."
                    )
                inputs[name]["strays"] = strays
    return inputs


def chosen_grid(size_or_file: str, region: str = "") -> Grid | None:
    """`360x180` over the globe or a region `WEST,EAST,SOUTH,NORTH`, or the grid in a file."""
    size = _SIZE.fullmatch(size_or_file)
    if not size:
        if region:
            raise ConfigError("--region needs the number of cells in it, as in --grid 400x300.")
        return Grid.from_file(size_or_file) if size_or_file else None
    columns, rows = int(size[1]), int(size[2])
    if not 0 < columns * rows <= MOST_CELLS:
        raise ConfigError(f"--grid {size_or_file} must have from 1 to {MOST_CELLS:,} cells.")
    return regular_grid(columns, rows, box_of(region))


def is_size(text: str) -> bool:
    return bool(_SIZE.fullmatch(text))


def box_of(region: str) -> Box:
    try:
        west, east, south, north = map(float, region.split(",")) if region else _GLOBE
    except ValueError:
        raise ConfigError(
            f"--region {shown(region)} is not WEST,EAST,SOUTH,NORTH in degrees, such as "
            "-30,45,30,72."
        ) from None
    east += 360 if east < west else 0
    return west, east, south, north


def same_edges(lon: Floats, lat: Floats, mask: Bools | None = None) -> Grid:
    """For edges that a component has joined with. Which way they run was settled then."""
    grid = Grid.rectilinear(lon, lat, mask)
    grid.refusal = ""
    return grid


def regular_grid(columns: int, rows: int, box: tuple[float, ...] = _GLOBE) -> Grid:
    west, east, south, north = box
    return Grid.rectilinear(
        np.linspace(west, east, columns + 1), np.linspace(south, north, rows + 1)
    )
