"""The bytes of one archive file, and where each rank's belong.

The file is NetCDF's 64-bit offset format with one record. By that format's specification, it is
a header, the fixed variables, and then each record variable in the order of its definition,
big-endian and, for these types, without padding. The library writes the first two once, in
memory. Every rank can then tell where its cells go without opening a file that others write.
"""

import math
import struct
from collections.abc import Iterator, Mapping
from typing import Any

import netCDF4
import numpy as np

from gridlink import Grid
from gridlink.apps.archive.coordinates import define_grid, define_levels, define_time
from gridlink.config.coupling import Coupling
from gridlink.config.quantities import duration_text
from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError

FILL = 9.969209968386869e36
"""NetCDF's default, which float32 holds exactly."""
MOST_BYTES = (1 << 32) - 4
"""Of one field in one file."""
_END_OF_TIME = struct.pack(">I4sII4sII", 4, b"axis", 2, 1, b"T", 6, 8)
"""In the header, the end of the first record variable's entry, up to its offset: its last
attribute (axis, of type char, length 1, "T"), its type (double) and its size."""
_METHODS = {"instant": "point", "mean": "mean", "sum": "sum", "min": "minimum", "max": "maximum"}


class Layout:
    def __init__(self, run: RunSpec, coupling: Coupling, grid: Grid, cells: range) -> None:
        self._cells = cells
        self._size = grid.size
        self._bounded = coupling.reduced
        self._dtypes = {
            name: np.dtype(coupling.output.fields[read.source].dtype).newbyteorder(">")
            for name, read in sorted(coupling.input.fields.items())
        }
        opening = _opening(run, coupling, grid)
        # The library may pad the image, so only the header can say where the record begins.
        begin = opening.index(_END_OF_TIME) + len(_END_OF_TIME)
        (self._record_at,) = struct.unpack_from(">Q", opening, begin)
        one_record = opening[:4] + struct.pack(">I", 1) + opening[8 : self._record_at]
        self._opening = one_record if cells.start == 0 else None

    def extents(
        self, begin: int, end: int, fields: Mapping[str, Any]
    ) -> Iterator[tuple[int, bytes]]:
        """This rank's bytes with their offsets, from a masked array of its cells for each field."""
        times = np.array([(begin + end) / 2, *([begin, end] if self._bounded else [])], ">f8")
        if self._opening:
            yield 0, self._opening
            yield self._record_at, times.tobytes()
        at = self._record_at + times.nbytes
        for name, dtype in self._dtypes.items():
            for level in np.atleast_2d(fields[name].filled(FILL).astype(dtype)):
                yield at + self._cells.start * dtype.itemsize, level.tobytes()
                at += self._size * dtype.itemsize


def _opening(run: RunSpec, coupling: Coupling, grid: Grid) -> bytes:
    """The whole of a file that has no record yet."""
    source = f"{coupling.producer}.{coupling.input.output}"
    with_no_record = netCDF4.Dataset("opening", "w", format="NETCDF3_64BIT_OFFSET", memory=1)
    try:
        with_no_record.setncatts(
            {
                "Conventions": "CF-1.8",
                "title": f"{source} of run {run.name}",
                "source": f"{source}, put every {duration_text(coupling.output.every)}",
                "history": "Written by gridlink archive",
            }
        )
        define_time(with_no_record, run, bounded=coupling.reduced)
        dimensions, attributes = define_grid(with_no_record, grid)
        for levels in sorted({spec.levels for spec in coupling.output.fields.values()} - {0}):
            define_levels(with_no_record, levels)
        for name in sorted(coupling.input.fields):
            _define_field(with_no_record, coupling, name, dimensions).setncatts(attributes)
    finally:
        content = with_no_record.close()
    return bytes(content)


def _define_field(
    file: netCDF4.Dataset, coupling: Coupling, name: str, dimensions: tuple[str, ...]
) -> "netCDF4.Variable[Any]":
    read = coupling.input.fields[name]
    spec = coupling.output.fields[read.source]
    if name in file.variables or name in file.dimensions:
        raise ConfigError(
            f'{coupling.key}: the archive uses the name "{name}" for a coordinate. Read the field '
            f'under another, as in fields.{name}_value = {{ from = "{read.source}" }}.'
        )
    if spec.levels:
        dimensions = (define_levels(file, spec.levels), *dimensions)
    size = math.prod(len(file.dimensions[each]) for each in dimensions)
    if size * np.dtype(spec.dtype).itemsize > MOST_BYTES:
        raise ConfigError(
            f'{coupling.key}: one step of "{name}" is over the 4 GiB that the archive\'s format '
            "holds. Archive it on a coarser grid, or put it as several fields."
        )
    variable = file.createVariable(name, spec.dtype, ("time", *dimensions), fill_value=FILL)
    over_area = " area: mean" if read.method.startswith("conservative") else ""
    attributes = {
        "standard_name": spec.standard_name,
        "long_name": spec.long_name or name,
        "units": spec.units,
        "cell_methods": f"time: {_METHODS[coupling.input.reduce]}{over_area}",
        "regridding": f"{read.method}, normalize = {coupling.input.normalize}"
        + (f", weighted by {read.weight_by}" if read.weight_by else ""),
    }
    variable.setncatts({key: text for key, text in attributes.items() if text})
    return variable
