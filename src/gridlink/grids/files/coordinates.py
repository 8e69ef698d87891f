"""Which variables of a CF file are the longitude and latitude of the wanted grid."""

import re
from dataclasses import dataclass, field

from gridlink.grids.files import nemo
from gridlink.grids.files.netcdf import File, listing
from gridlink.grids.files.options import Options
from gridlink.grids.files.units import spelling
from gridlink.grids.readings import replaceable

_BOUNDS_SUFFIXES = ("_bnds", "_bounds", "_vertices", "_b")

_SIGNS = {
    "longitude": (r"degrees?(e|east)", r"(nav_|x|geo)?(lon|long|longitude)s?|rlon"),
    "latitude": (r"degrees?(n|north)", r"(nav_|x|geo)?(lat|latitude)s?|rlat"),
}
"""The units and the names that give a coordinate away."""

_LISTED = {
    "longitude": r"(\w+_|geo|[a-z])?lon(g|gitude)?(_\w+|[a-z])?|glam[tuvf]",
    "latitude": r"(\w+_|geo|[a-z])?lat(itude)?(_\w+|[a-z])?|gphi[tuvf]",
}
"""Names that are enough if some variable lists them as its coordinates."""

_CURVILINEAR = r"geol(on|at)"
_TRIPOLAR_CAP = 65
"""The latitude from which nominal axes part from the truth."""


@dataclass
class Coordinates:
    lon: str
    lat: str
    dimensions: tuple[str, ...]
    """Those of the grid, rows first."""
    variables: list[str] = field(default_factory=list)
    """The data that lies on it."""


def space_dimensions(file: File, name: str) -> tuple[str, ...]:
    return tuple(d for d in file.dimensions(name) if not file.is_time(d))


def bounds_of(file: File, name: str) -> str:
    """The variable that holds a coordinate's bounds, or empty."""
    named = (file.text(name, "bounds"), file.text(name, "edges"))
    usual = (name + suffix for suffix in _BOUNDS_SUFFIXES)
    return next((other for other in (*named, *usual) if other in file and other != name), "")


@replaceable
def is_rotated(file: File, name: str) -> bool:
    standard, described = (file.text(name, key).lower() for key in ("standard_name", "long_name"))
    says_so = not standard and re.search(r"\brotated\b", described) and len(file.shape(name)) == 1
    is_labelled = standard.startswith("grid_l") and not _is_mislabelled(file, name)
    return is_labelled or name in ("rlon", "rlat") or bool(says_so)


def _is_mislabelled(file: File, name: str) -> bool:
    """ICON and others call their cells' true coordinates grid_longitude and grid_latitude.

    Rotated ones are in plain degrees, and something else in the file tends to speak of a rotation.
    """
    says_true = re.fullmatch(r"rad\w*|degrees?(e|east|n|north)", spelling(file, name))
    if not (says_true or re.fullmatch("[cev]l(on|at)", name)):
        return False
    labels = {
        file.text(other, "standard_name").lower()
        for other in file.names
        if file.dimensions(other) == file.dimensions(name)
    }
    hints = [file.text(n, key) for n in file.names for key in ("grid_mapping", "grid_mapping_name")]
    speaks_of_it = "rotated" in " ".join([*hints, file.text(name, "long_name")]).lower()
    return labels >= {"grid_longitude", "grid_latitude"} and not speaks_of_it


@replaceable
def refuse_nominal(file: File, grid: Coordinates) -> None:
    """Ocean models label a tripolar grid's axes in degrees, and keep its true coordinates apart."""
    listed = {name for v in grid.variables for name in file.text(v, "coordinates").split()}
    absent = [n for n in sorted(listed) if n not in file and re.match(_CURVILINEAR, n.lower())]
    is_nominal = "nominal" in file.text(grid.lat, "long_name").lower()
    if (absent or is_nominal) and (file.numbers(grid.lat) > _TRIPOLAR_CAP).any():
        cause = f"the data lies on {listing(absent)}, which the file lacks"
        raise file.error(
            f'"{grid.lon}" and "{grid.lat}" may not be true coordinates: '
            f"{cause if absent else 'they are called nominal'}. Use the model's grid file. "
            "Only if the grid has no tripolar cap, name them with the options lon and lat."
        )


class Survey:
    """The coordinates and the data variables of a file."""

    def __init__(self, file: File) -> None:
        self.file = file
        numeric = [name for name in file.names if file.is_numeric(name) and file.shape(name)]
        bounds = {bounds_of(file, name) for name in numeric}
        self.dimensions = {n: space_dimensions(file, n) for n in numeric if n not in bounds}
        described = {c for name in numeric for c in file.text(name, "coordinates").split()}
        self._listed = frozenset(described)
        self.lons = [name for name in self.dimensions if self._is(name, "longitude")]
        self.lats = [name for name in self.dimensions if self._is(name, "latitude")]
        described.update(self.lons, self.lats, *map(file.dimensions, numeric))
        self.data = [name for name in self.dimensions if name not in described]

    def pair(self, lon: str, lat: str) -> Coordinates | None:
        """The grid that two variables span, if they span one."""
        x, y = space_dimensions(self.file, lon), space_dimensions(self.file, lat)
        if len(x) == len(y) == 1 and x != y:
            return Coordinates(lon, lat, y + x)
        if x and sorted(x) == sorted(y) and len(set(x)) == len(x):
            return Coordinates(lon, lat, x)
        return None

    def grids_of(self, variable: str | None) -> list[Coordinates]:
        """The grids that a variable may lie on; for None, all those that the coordinates span."""
        if variable and (own := nemo.coordinates_of(self.file, variable)):
            return list(filter(None, [self.pair(*own)]))
        lons, lats = (self._candidates(names, variable) for names in (self.lons, self.lats))
        if len(lons) * len(lats) > (10_000 if variable is None else 100):
            raise self.file.error("there are too many coordinates. Give the options lon and lat.")
        pairs = [pair for lon in lons for lat in lats if (pair := self.pair(lon, lat))]
        pairs = [p for p in pairs if is_rotated(self.file, p.lon) == is_rotated(self.file, p.lat)]
        # Next to two-dimensional coordinates, axes in degrees are only nominal.
        rank = max((len(self.dimensions[pair.lon]) for pair in pairs), default=0)
        return [pair for pair in pairs if len(self.dimensions[pair.lon]) == rank]

    def choose(self, options: Options) -> Coordinates:
        """The one grid that the file and the options mean."""
        file = self.file
        if options.lon:
            chosen = self.pair(options.lon, options.lat)
            if chosen is None:
                raise file.error(f'"{options.lon}" and "{options.lat}" do not span a grid.')
            spanned = set(chosen.dimensions)
            chosen.variables = [
                name
                for name in ([options.variable] if options.variable else self.data)
                if spanned <= set(file.dimensions(name)) and name not in (chosen.lon, chosen.lat)
            ]
            return chosen

        used: dict[tuple[str, str], Coordinates] = {}
        mask = options.mask if isinstance(options.mask, str) and not options.mask_file else ""
        wanted = options.variable or (mask if nemo.is_staggered(file, mask) else "")
        for name in [wanted] if wanted else self.data:
            for grid in self.grids_of(name) if wanted or not nemo.is_staggered(file, name) else ():
                used.setdefault((grid.lon, grid.lat), grid).variables.append(name)
        grids = list(used.values()) if used or wanted else self.grids_of(None)
        if len(grids) == 1:
            return grids[0]
        if not grids:
            if file.groups and not self.lons:
                raise file.error(
                    f"groups such as {listing(file.groups, 1)} are not read. Copy the grid's group "
                    "to the top of a file, with `ncks -g GROUP -G : IN OUT`."
                )
            subject = f' for "{options.variable}"' if options.variable else ""
            raise file.error(
                f"found no longitude and latitude{subject}, and no grid in another known format. "
                'Name the centres of the cells, never their corners, with lon = "NAME", '
                f'lat = "NAME", out of {listing(file.names, 16)}.'
            )
        return _unstaggered(grids) or self._refuse(grids)

    def _refuse(self, grids: list[Coordinates]) -> Coordinates:
        choices = "; ".join(
            f'lon = "{grid.lon}", lat = "{grid.lat}"'
            + (f" (for {listing(grid.variables, 2)})" if grid.variables else "")
            for grid in grids[:6]
        )
        raise self.file.error(
            f'there are {len(grids)} grids: {choices}. Choose one with variable = "NAME", or with '
            "lon and lat."
        )

    def _candidates(self, names: list[str], variable: str | None) -> list[str]:
        if variable is None:
            return names
        spanned = set(self.file.dimensions(variable))
        names = [name for name in names if set(self.dimensions[name]) <= spanned]
        listed = self.file.text(variable, "coordinates").split()
        true = [name for name in names if name in listed and not is_rotated(self.file, name)]
        return true or names

    def _is(self, name: str, kind: str) -> bool:
        is_listed = name in self._listed
        return bool(self.dimensions[name]) and is_coordinate(self.file, name, kind, is_listed)


def is_coordinate(file: File, name: str, kind: str, is_listed: bool = False) -> bool:
    """Whether a variable is a "longitude" or a "latitude". Some other may list it as one."""
    units, names = _SIGNS[kind]
    standard = file.text(name, "standard_name").lower()
    if standard.startswith("projection_"):
        return False
    if standard.endswith(("longitude", "latitude")):
        return standard.endswith(kind)
    stated = spelling(file, name)
    if is_listed and re.fullmatch(r"|deg(rees?)?|rad(ians?)?", stated):
        names = "|".join([names, *listed_names(kind)])
    return bool(re.fullmatch(units, stated) or re.fullmatch(names, name.lower()))


@replaceable
def listed_names(kind: str) -> list[str]:
    """Further names of a longitude or latitude, if some variable lists it as a coordinate."""
    return [_LISTED[kind]]


def _unstaggered(grids: list[Coordinates]) -> Coordinates | None:
    """Of an Arakawa C grid's three, the cells: they share one dimension with each set of faces."""
    if len(grids) != 3 or len({grid.dimensions for grid in grids}) != 3:
        return None
    for grid in grids:
        faces = [other for other in grids if other is not grid]
        shared = [set(grid.dimensions) & set(other.dimensions) for other in faces]
        is_hub = [len(names) for names in shared] == [1, 1] and shared[0] != shared[1]
        if is_hub and all(len(grid.variables) >= len(other.variables) > 0 for other in faces):
            return grid
    return None
