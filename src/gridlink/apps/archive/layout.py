"""The bytes of one archive file, and where each rank's belong.

The file is NetCDF's 64-bit offset format with one record. By that format's specification, it is
a header, the fixed variables, and then each record variable in the order of its definition,
big-endian and, for these types, without padding. Every rank can tell from the header where its
cells go, in the coordinates as in the fields, without opening a file that others write.
"""

from collections.abc import Callable, Collection, Iterator, Mapping
from copy import copy
from functools import partial
from typing import Any

import netCDF4
import numpy as np
import xxhash

from gridlink import Frame, Grid
from gridlink.apps.archive.bands import batches
from gridlink.apps.archive.coordinates import (
    FILL,
    Coordinates,
    Stations,
    coordinates_of,
    define_levels,
    define_members,
    define_time,
)
from gridlink.apps.archive.header import MOST_BYTES, Attributes, Header
from gridlink.apps.archive.level_names import axes_in
from gridlink.apps.archive.series import Record
from gridlink.apps.archive.target import Target
from gridlink.errors import ConfigError
from gridlink.geometry import Floats
from gridlink.spec import (
    LAYER_SHARE,
    Axis,
    Coupling,
    MergedCoupling,
    RunSpec,
    StackedCoupling,
    axis_of,
    describe_levels,
    duration_text,
    why_not_archived,
)

_METHODS = {"instant": "point", "mean": "mean", "sum": "sum", "min": "minimum", "max": "maximum"}
_STATISTICS = {"mean": "mean", "std": "standard_deviation"}
_FRACTION = np.dtype(">f4")
_NAME = b"?" * 256
"""Holds the place of the run's name. Machines may differ in that, but not in the header's size."""

_Measures = dict[str, Callable[[range], Floats]]
"""By variable, what gives its values in a band."""


class Layout:
    def __init__(
        self,
        run: RunSpec,
        target: Target,
        plain: Grid | None = None,
        levels: Mapping[Axis, str] | None = None,
    ) -> None:
        """Files on a `plain` grid go on with a series that was begun without fractions."""
        coupling = target.coupling
        if reason := max(why_not_archived(part.input) for part in coupling.each_part()):
            raise ConfigError(f"{coupling.key}: {reason}")
        self.size = target.grid.size
        self._bounded = coupling.reduced
        self._plain = plain
        self._dtypes = {
            name: np.dtype(spec.dtype).newbyteorder(">")
            for name, spec in sorted(coupling.fields.items())
        }
        self._levels = {name: spec.planes for name, spec in coupling.fields.items()}
        """Each member's count."""
        self.most_variables = 2 * len(self._dtypes) + 10
        levels = levels or axes_in(coupling)
        title = run.name.encode()[: len(_NAME)].decode(errors="ignore").encode()
        self._coordinates = coordinates_of(plain or target.grid, mark_unknown=not plain)
        image, self._measures = _image(run, target, self._coordinates, bool(plain), levels)
        at = image.index(_NAME) + 3
        self._after_name = 4 * ((at + len(_NAME)) // 4 - (at + len(run.name.encode())) // 4)
        self._image = image.replace(_NAME, title.ljust(len(_NAME), b"\0"), 1)
        self._lay_out({})
        for name in (n for n, each in self._header.variables.items() if each.size > MOST_BYTES):
            raise ConfigError(
                f'{coupling.key}: one step of "{name}" is over the 4 GiB that the archive\'s '
                "format holds. Archive it on a coarser grid, or put it as several fields."
            )

    def with_logbook(self, logbook: Attributes) -> "Layout":
        """A copy whose files have these global attributes too."""
        (layout := copy(self))._lay_out(logbook)
        return layout

    def _lay_out(self, logbook: Attributes) -> None:
        self._header = Header(self._image, self._coordinates.lengths, logbook)
        self.record_at = self._header.variables["time"].at
        self.padding = self._after_name + self._header.growth
        """By how much the header is longer than with only the name, and no logbook."""

    def form(self, record_at: int) -> str:
        """The same for files that have each value at the same place."""
        shape = record_at, self._dtypes, sorted(self._levels.items())
        return xxhash.xxh3_64_hexdigest(repr(shape).encode())

    def opening(self, cells: range) -> Iterator[tuple[int, bytes]]:
        """These cells' part of all that comes before the record. The first has the header."""
        variables = self._header.variables
        if 0 in cells:
            yield 0, self._header.text
            yield from ((each.at, each.content) for each in variables.values() if each.content)
        for some in batches(cells):
            measures = {name: of(some) for name, of in self._measures.items()}
            for name, values in (self._coordinates.values(some) | measures).items():
                content = values.astype(">f8" if values.dtype.kind == "f" else values.dtype)
                yield variables[name].at + some.start * content[:1].nbytes, content.tobytes()

    def blank(self, names: Collection[str], cells: range) -> Iterator[tuple[int, bytes]]:
        """The bytes that make these fields missing in any band."""
        at = self.record_at + (24 if self._bounded else 8)
        for name, dtype in self._dtypes.items():
            for kind, value in [(dtype, FILL), *([] if self._plain else [(_FRACTION, 0)])]:
                for _ in range(self._levels[name]):
                    if name in names:
                        content = np.full(len(cells), value, kind).tobytes()
                        yield at + cells.start * kind.itemsize, content
                    at += self.size * kind.itemsize

    def fits(self, record: Record) -> bool:
        """Whether it has every field and fraction."""
        sizes = {name: self.size * levels for name, levels in self._levels.items()}
        sizes |= {f"{name}_fraction": size for name, size in sizes.items()}
        return all(name in record and record[name].size == size for name, size in sizes.items())

    def frame(self, t: int, record: Record, cells: range) -> Frame:
        """What was written into these cells."""

        def part(name: str) -> Any:
            return record[name].reshape(-1, self.size)[:, cells.start : cells.stop]

        fields = {name: np.ma.masked_equal(part(name), FILL) for name in self._dtypes}
        return Frame(t, (t, t), fields, lambda name: part(f"{name}_fraction"))

    def extents(
        self, begin: int, end: int, frame: Frame, cells: range
    ) -> Iterator[tuple[int, bytes]]:
        """The record's bytes of some of this rank's cells, with their offsets."""
        times = np.array([(begin + end) / 2, *([begin, end] if self._bounded else [])], ">f8")
        if 0 in cells:
            yield self.record_at, times.tobytes()
        at = self.record_at + times.nbytes
        for name, dtype in self._dtypes.items():
            variables = [frame[name].filled(FILL).astype(dtype)]
            if not self._plain:
                variables.append(frame.fraction(name).astype(_FRACTION))
            for level in (
                level for each in variables for level in each.reshape(self._levels[name], -1)
            ):
                yield at + cells.start * level.itemsize, level.tobytes()
                at += self.size * level.itemsize


def _image(
    run: RunSpec,
    target: Target,
    coordinates: Coordinates | Stations,
    is_plain: bool,
    levels: Mapping[Axis, str],
) -> tuple[bytes, _Measures]:
    """The whole of a file that has one cell and no record.

    Its length does not depend on `extensive`, which a run with stored drafts may gain.
    """
    coupling = target.coupling
    parts = coupling.parts.values() if isinstance(coupling, MergedCoupling) else [coupling]
    source = " and ".join(each.source for each in parts)
    specs = coupling.fields
    totals = sum(bool(spec.extensive) for spec in specs.values())
    totals -= sum(read.per_area for read in coupling.input.fields.values())
    shortened = 4 * totals * (coupling.input.reduce == "mean")  # by "area: sum", in words of 4
    file = netCDF4.Dataset("opening", "w", format="NETCDF3_64BIT_OFFSET", memory=1)
    try:
        file.setncatts(
            {
                "Conventions": "CF-1.8",
                "title": f"{source} of run {_NAME.decode()}",
                "source": f"{source}, put every {duration_text(coupling.output.every)}",
                "history": "Written by gridlink archive" + " " * shortened,
            }
        )
        if target.grid.is_of_points:
            file.featureType = "timeSeries"
        define_time(file, run, bounded=coupling.reduced)
        dimensions, ties = tuple(coordinates.lengths), coordinates.define(file)
        for axis in axes_in(coupling):
            define_levels(file, levels[axis], axis)
        if isinstance(coupling, StackedCoupling):
            define_members(file, len(coupling.parts))
        names, measures = {}, _Measures()
        if not is_plain:
            if not target.grid.is_of_points:
                ties, measures = _define_measures(file, target, dimensions, ties)
            names = target.names()
        for name in sorted(coupling.input.fields):
            across = (
                (levels[axis_of(specs[name])], *dimensions) if specs[name].levels else dimensions
            )
            across = ("member", *across) if specs[name].members else across
            field = _define_field(file, coupling, name, across, names.get(name, {}))
            field.setncatts(ties)
            if not is_plain:
                fraction = _define_fraction(file, coupling, field)
                fraction.setncatts(ties)
                also = ties.get("ancillary_variables", "")
                field.ancillary_variables = f"{fraction.name} {also}".strip()
    finally:
        content = file.close()
    return bytes(content), measures


def _unused(name: str, file: netCDF4.Dataset, coupling: Coupling) -> str:
    while name in coupling.input.fields or name in file.variables:
        name += "_"
    return name


def _define_measures(
    file: netCDF4.Dataset, target: Target, dimensions: tuple[str, ...], ties: dict[str, str]
) -> tuple[dict[str, str], _Measures]:
    """The cells' areas and any angle. Gives `ties` too, with those to these variables."""
    measures: _Measures = {}

    def define(name: str, values: Callable[[range], Floats], **attributes: str) -> str:
        variable = file.createVariable(_unused(name, file, target.coupling), "f8", dimensions)
        variable.setncatts(attributes | ties)
        measures[variable.name] = values
        return variable.name

    radius = target.radius(target.coupling.input.areas)
    area = define(
        "cell_area",
        partial(target.area, target.coupling.input.areas),
        standard_name="cell_area",
        units="m2",
        comment=f"On a sphere of radius {radius:.0f} m. 0 for a copy of another cell.",
    )
    ties = ties | {"cell_measures": f"area: {area}"}  # CDO needs it on the angle too.
    if target.has_angle():
        standard_name = "angle_of_rotation_from_east_to_x"
        name = define("angle", target.angle, standard_name=standard_name, units="degree")
        ties |= {"ancillary_variables": name}
    return ties, measures


def _define_fraction(
    file: netCDF4.Dataset, coupling: Coupling, field: "netCDF4.Variable[Any]"
) -> "netCDF4.Variable[Any]":
    name = _unused(f"{field.name}_fraction", file, coupling)
    variable = file.createVariable(name, "f4", field.dimensions)
    long_name = f"share of the cell and of the time for which {field.name} was valid"
    variable.setncatts({"long_name": long_name, "units": "1"})
    return variable


def _define_field(
    file: netCDF4.Dataset,
    coupling: Coupling,
    name: str,
    dimensions: tuple[str, ...],
    renamed: dict[str, str],
) -> "netCDF4.Variable[Any]":
    read = coupling.input.fields[name]
    spec = read.sent(coupling.output)
    if name in file.variables or name in file.dimensions:
        raise ConfigError(
            f'{coupling.key}: the archive uses the name "{name}" for a coordinate. Read the field '
            f'under another, as in fields.{name}_value = {{ from = "{read.source}" }}.'
        )
    variable = file.createVariable(name, spec.dtype, ("time", *dimensions), fill_value=FILL)
    over_area = " area: mean" if read.method.startswith("conservative") else ""
    if spec.extensive and not read.per_area:
        over_area = " area: sum"
    if "station" in dimensions:
        over_area = ""
    levels = (each for each in dimensions if each.startswith("level_"))
    over_layer = f"{next(levels)}: mean " if read.weight == LAYER_SHARE else ""
    over_time = f"time: {_METHODS[coupling.input.reduce]}"
    over_members = f" realization: {_STATISTICS[read.across]}" if read.across else ""
    on_levels = describe_levels(read.levels) if read.levels else ""
    attributes = {
        "standard_name": "" if read.per_area else spec.standard_name,
        "long_name": spec.long_name or name,
        "units": read.conversion.units if read.conversion else spec.units,
        "comment": read.source if read.derived else on_levels,
        "cell_methods": over_layer + over_time + over_area + over_members,
        "regridding": f"{read.method}, normalize = {coupling.input.normalize}"
        + (f", weighted by {read.weight_by}" if read.weight_by else ""),
    }
    variable.setncatts({key: text for key, text in (attributes | renamed).items() if text})
    return variable
