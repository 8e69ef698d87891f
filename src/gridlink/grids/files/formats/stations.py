"""The stations of a CF file whose featureType is timeSeries. They are points, and no cells."""

from collections.abc import Mapping

from gridlink.errors import ConfigError
from gridlink.grids.files.assemble import G, GridClass
from gridlink.grids.files.coordinates import bounds_of, is_coordinate
from gridlink.grids.files.netcdf import File, listing
from gridlink.grids.files.options import Options
from gridlink.grids.files.units import read_degrees

_OPTIONS = ("lon", "lat", "units")
_FEATURES = ("timeseries", "timeseriesprofile")


def recognises(file: File, options: Options) -> bool:
    """Stations that have bounds are cells, which the CF reader takes."""
    if options.format or file.text(None, "featureType").lower() not in _FEATURES:
        return False
    return not any(bounds_of(file, name) for name in _candidates(file, options.lon, "longitude"))


def read(cls: GridClass[G], file: File, options: Options, given: Mapping[str, object]) -> G:
    for name in sorted(given.keys() - _OPTIONS):
        raise file.error(f"the option {name} does not apply to stations.")
    lon, lat = _only(file, options.lon, "longitude"), _only(file, options.lat, "latitude")
    if file.dimensions(lon) != file.dimensions(lat) or len(file.shape(lon)) > 1:
        raise file.error(f'"{lon}" and "{lat}" must both have just the dimension of the stations.')
    degrees, _ = read_degrees(file, options, lon, lat)
    names = None
    for name in _identifiers(file)[:1]:
        names = [*map(str, file.integers(name).ravel())] if file.is_numeric(name) else None
        names = names or file.strings(name)
    try:
        return cls.points(*degrees, names=names)
    except ConfigError as error:
        raise file.error(str(error)) from None


def _identifiers(file: File) -> list[str]:
    return [name for name in file.names if file.text(name, "cf_role").lower() == "timeseries_id"]


def _candidates(file: File, chosen: str, axis: str) -> list[str]:
    """A station that drifts may also have a place for each time. Its nominal one is wanted."""
    if chosen:
        return [chosen]
    found = [
        name for name in file.names if file.is_numeric(name) and is_coordinate(file, name, axis)
    ]
    stations = {dimension for name in _identifiers(file) for dimension in file.dimensions(name)}
    nominal = [name for name in found if stations.issuperset(file.dimensions(name))]
    return nominal or [name for name in found if not any(map(file.is_time, file.dimensions(name)))]


def _only(file: File, chosen: str, axis: str) -> str:
    if len(found := _candidates(file, chosen, axis)) != 1:
        problem = f"each of {listing(found)} may be" if found else "no variable gives"
        raise file.error(f"{problem} the stations' {axis}. Name it with the options lon and lat.")
    return found[0]
