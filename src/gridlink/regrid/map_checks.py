"""Whether a map's weights can be right for the run's grids, whatever the map says of its own."""

import re

import numpy as np

from gridlink.grids.arrays import dot, locate, sums
from gridlink.grids.cells import Cells
from gridlink.grids.files.netcdf import File
from gridlink.regrid.overlaps import TWICE, refuse_overlaps
from gridlink.regrid.rows import Rows
from gridlink.regrid.weights import weights

REMAKE = "Make the map again for these grids, with `gridlink weights` for example."
_OTHER_METHODS = "linear|bilin|cubic|nearest|patch|distance|invdist|gauss|delaunay"


def refuse_double_counts(file: File, rows: Rows, source: Cells, target: Cells) -> None:
    """A map is made from cells that overlap, or that repeat, as if each had a place of its own."""
    method, cover = file.text(None, "map_method").lower(), rows.sums()
    conserves = "conserv" in method
    if conserves or (cover > 1 + TWICE).any():
        refuse_overlaps(source, rows.sources, f"the source grid of {file.path}")
    if method.startswith("locally"):  # Its rows do not sum to the share that is covered.
        return
    is_repeat = source.repeats()[locate(source.index, rows.sources)[0]]
    suspects = np.flatnonzero(sums(rows.targets(), is_repeat.astype(float), len(rows)))
    if not len(suspects):
        return
    most = weights("conservative", source, target.take(suspects)).sums() if conserves else 1
    for row in suspects[cover[suspects] > most + TWICE][:1]:
        raise file.error(
            f"this map counts source cells twice, where they repeat in a halo or a fold: the "
            f"weights of target cell {target.index[row]} sum to {cover[row]:.3f}. {REMAKE}"
        )


def other_method(file: File) -> str:
    """The method that a map names, if it is one that does not conserve."""
    for key in ("map_method", "ESMF_regrid_method", "method"):  # The last is TempestRemap's.
        named = file.text(None, key)
        if re.search(_OTHER_METHODS, named.lower()) and "conserv" not in named.lower():
            return named
    return ""


def refuse_far_links(file: File, rows: Rows, source: Cells, target: Cells) -> None:
    """With no coordinates, only its weights show that a map is for another order of cells."""
    method = file.text(None, "map_method").lower()
    if "conserv" not in method and "linear" not in method:
        return  # Others may reach anywhere, as those that route rivers do.
    row, place = rows.targets(), locate(source.index, rows.sources)[0]
    apart = source.points()[place] - target.points()[row]
    reach = np.radians(source.diameters()[place] + target.diameters()[row])
    if "linear" in method:
        reach *= 2
    is_far = dot(apart, apart) > reach**2
    if 2 * is_far.sum() > len(is_far):
        at = is_far.argmax()
        raise file.error(
            f"this map has no coordinates, and mostly links cells that are far apart, such as "
            f"source cell {rows.sources[at]} and target cell {target.index[row[at]]}. It may be "
            f"for another order of cells. {REMAKE}"
        )
