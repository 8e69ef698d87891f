"""Reads before an input's first window, answered from its `initial` file."""

from typing import Any

import numpy as np

from gridlink.client.budgets import from_storage
from gridlink.client.frame import Frame
from gridlink.config.coupling import Coupling
from gridlink.grids.grid import Grid
from gridlink.plan.registration import Share
from gridlink.plan.weighting import budget_areas


def initial_frame(coupling: Coupling, grid: Grid, share: Share, t: int) -> Frame:
    """The file is on the consumer's grid. It has one record for all such reads, or one for each."""
    from gridlink.client.stored_field import GridCheck, StoredField
    from gridlink.grids.files.netcdf import open_file

    index, absent = share.cells.index[share.places], ~share.cells.mask[share.places]
    reads = coupling.first // coupling.input.every
    fields: dict[str, Any] = {}
    specs, check = {}, GridCheck(grid)
    for name, read in coupling.input.fields.items():
        spec = specs[name] = coupling.output.fields[read.source]
        with open_file(coupling.input.initial) as file:
            variable = read.source if name not in file and read.source in file else name
            stored = StoredField(file, variable, spec, check)
            if stored.records not in (1, reads):
                raise file.error(
                    f'"{variable}" has {stored.records} records, but {coupling.key} has {reads} '
                    "reads before its first window. Give one record, or one for each."
                )
        values = stored.read(t // coupling.input.every % stored.records, index)
        values = np.where(absent, np.nan, values).astype(spec.dtype)
        fields[name] = np.ma.MaskedArray(values, np.isnan(values))
    fractions = {name: (~values.mask).astype(np.float64) for name, values in fields.items()}
    budgets = from_storage(coupling, budget_areas(coupling, share), fields, fractions)
    return Frame(t, coupling.window(t), fields, fractions.__getitem__, budgets, specs)
