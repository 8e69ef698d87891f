from gridlink.grids.arrays import Floats
from gridlink.regrid.sparse_operator import Index

def add(
    values: Floats,
    counts: Floats | None,
    starts: Index,
    neighbours: Index,
    gradient: Floats,
    corners: Floats,
    sources: Index,
    offsets: Floats,
    out: Floats,
    steps: int,
    /,
) -> None: ...
