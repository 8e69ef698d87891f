from gridlink.grids.arrays import Floats, Ints

def polygons(
    subjects: Floats,
    subject_corners: int,
    subjects_rounded: bytes,
    subject: Ints,
    windows: Floats,
    window_corners: int,
    windows_rounded: bytes,
    window: Ints,
    moments: bool,
    rounding: float,
    /,
) -> bytes: ...
def lattice(
    polygons: Floats,
    corners: int,
    measures: Floats,
    west: Floats,
    east: Floats,
    lat: Floats,
    moments: bool,
    /,
) -> bytes: ...
def boxes(
    polygons: Floats, corners: int, measures: Floats, boxes: Floats, first: int, moments: bool, /
) -> bytes: ...
