"""The units of coordinates and areas, as files spell them or leave them out."""

import re

import numpy as np

from gridlink.config.spec import EARTH_RADIUS
from gridlink.grids.arrays import Bools, Floats
from gridlink.grids.files.netcdf import File
from gridlink.grids.files.options import Options
from gridlink.grids.files.outline import LonLat
from gridlink.grids.readings import replaceable

_POLE_ROUNDING = 1e-3
"""Degrees by which a rounded latitude may pass a pole."""

_FAR = 1080
"""No longitude is larger."""

_SQUARE = r"(?:(?:square|sq)({0})s?|({0})s?(?:2|squared))"


def spelling(file: File, name: str) -> str:
    """A variable's units in lower case, with letters and digits only."""
    return re.sub(r"[^a-z0-9°]", "", file.text(name, "units").lower().replace("²", "2"))


@replaceable
def refuse_west_and_south(file: File, name: str) -> None:
    if re.fullmatch(r"deg(rees?)?(w|west|south)|degreess", spelling(file, name)):
        raise file.error(
            f'"{name}" is in "{file.text(name, "units")}". Convert it to degrees east or north.'
        )


def angle_units(file: File, options: Options, *names: str) -> str:
    """Degrees or radians, from the first of the variables to say; empty if none does."""
    if options.units:
        return options.units
    for name in names:
        units = spelling(file, name)
        refuse_west_and_south(file, name)
        if re.match(r"(decimal|arc)?deg|°", units):
            return "degrees"
        if units.startswith("rad"):
            return "radians"
        if units not in ("", "1", "none", "unitless", "unknown"):
            raise file.error(
                f'"{name}" has units "{file.text(name, "units")}", but Gridlink needs longitudes '
                'and latitudes. If the attribute is wrong, give units = "degrees" or "radians".'
            )
    return ""


def in_degrees(
    file: File, options: Options, names: tuple[str, str], values: LonLat, default: str = ""
) -> tuple[LonLat, str]:
    """Coordinates in degrees, and the units that they were in.

    `default` is for variables with no units. Without it, the values must rule out radians.
    """
    lon, lat = values
    stated = [angle_units(file, options, name) for name in names]
    units = stated[0] or stated[1] or default
    if all(stated) and stated[0] != stated[1]:
        raise file.error(
            f'"{names[0]}" is in {stated[0]} but "{names[1]}" in {stated[1]}. '
            'Give units = "degrees" or "radians".'
        )
    if not units:
        if not ((abs(lat) > 1.6).any() or (abs(lon) > 4 * np.pi).any()):
            raise file.error(
                f'"{names[0]}" and "{names[1]}" have no units, and their values could be either. '
                'Give units = "degrees" or "radians".'
            )
        units = "degrees"
    if units == "radians":
        lon, lat = np.degrees(lon), np.degrees(lat)
    return (lon, lat), units


def read_degrees(
    file: File, options: Options, lon: str, lat: str, default: str = ""
) -> tuple[LonLat, str]:
    """`in_degrees` for two whole variables of one shape."""
    if file.shape(lon) != file.shape(lat):
        raise file.error(f'"{lon}" has shape {file.shape(lon)} but "{lat}" {file.shape(lat)}.')
    return in_degrees(file, options, (lon, lat), (file.numbers(lon), file.numbers(lat)), default)


def on_sphere(lon: Floats, lat: Floats) -> Bools:
    """Which points are neither missing nor impossible."""
    return (abs(lat) <= 90 + _POLE_ROUNDING) & (abs(lon) <= _FAR)


def all_on_sphere(lon: Floats, lat: Floats) -> bool:
    """Whether every point is, needing no clipping either. Faster than asking of each."""
    return bool(
        np.all(np.abs([lon.min(), lon.max(), lat.min(), lat.max()]) <= [_FAR, _FAR, 90, 90])
    )


def steradians(file: File, options: Options, name: str, area: Floats) -> Floats | None:
    """The values of an area variable on the unit sphere, or None if its units are not an area's."""
    radius = options.radius or EARTH_RADIUS
    units = spelling(file, name)
    if units in ("", "1", "none", "unitless"):
        return area if np.nansum(area) < 8 * np.pi else area / radius**2
    if units in ("sr", "steradian", "steradians"):
        return area
    for pattern, length in (
        ("rad|radian", 1.0),
        ("deg|degree", np.pi / 180),
        ("m|meter|metre", 1 / radius),
        ("km|kilometer|kilometre", 1e3 / radius),
        ("cm|centimeter|centimetre", 1e-2 / radius),
    ):
        if re.fullmatch(_SQUARE.format(pattern), units):
            return area * length**2
    return None
