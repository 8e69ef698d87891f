"""The share of each target cell's area that the source's unmasked cells cover."""

from collections.abc import Mapping

import numpy as np
from msgspec import structs

from gridlink.config.coupling import Coupling
from gridlink.config.spec import FieldSpec, InputSpec, ReadField
from gridlink.grids.arrays import Floats
from gridlink.plan.cell_query import SourceCells, target_cells, target_shares
from gridlink.plan.field_groups import field_groups
from gridlink.plan.registration import Registration
from gridlink.plan.sources import Sources
from gridlink.plan.weighting import may_snap, weighting
from gridlink.regrid.weights import rounding_for


def plain(coupling: Coupling) -> Coupling:
    """Between the same grids, with one field and none of the settings that change weights."""
    read = coupling.input
    return structs.replace(
        coupling,
        output=structs.replace(coupling.output, fields={"x": FieldSpec()}, vectors=()),
        input=InputSpec(
            producer=read.producer,
            output=read.output,
            fields={"x": ReadField(source="x")},
            every=read.every,
            grid=read.grid,
            delivery="bundled",
        ),
    )


def coverage(
    coupling: Coupling,
    targets: Mapping[int, Registration],
    source_cells: Mapping[str, SourceCells],
    diameters: tuple[float, float],
) -> dict[int, Floats]:
    """For each rank and position, from the sources that the `plain` coupling asked for."""
    snaps, coupling = may_snap(coupling.input), plain(coupling)
    shares = target_shares(coupling, targets)
    target, places = target_cells(shares)
    cover = np.zeros(len(target))
    if source_cells:
        source, share = Sources(coupling, source_cells).cells, shares[min(shares)]
        (only,), rounding = field_groups(coupling), rounding_for(source, target, diameters) * snaps
        cover = weighting(coupling, only, source, target, share, rounding, of_area=True).cover
    return {rank: cover[own] for rank, own in places.items()}
