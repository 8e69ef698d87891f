"""Whether data is what the run file says it is, by its units and its CF standard name."""

import math
import re
from collections import Counter
from collections.abc import Callable

from gridlink.config.expressions import operands, parse
from gridlink.config.spec import FieldSpec, RunSpec, Vectors
from gridlink.config.units import same_units

_ALIASES = {
    "air_pressure_at_sea_level": "air_pressure_at_mean_sea_level",
    "grid_eastward_wind": "x_wind",
    "grid_northward_wind": "y_wind",
    "sea_surface_height": "sea_surface_height_above_mean_sea_level",
    "sea_surface_height_above_sea_level": "sea_surface_height_above_mean_sea_level",
    "surface_downwelling_longwave_flux": "surface_downwelling_longwave_flux_in_air",
    "surface_downwelling_shortwave_flux": "surface_downwelling_shortwave_flux_in_air",
    "surface_upwelling_longwave_flux": "surface_upwelling_longwave_flux_in_air",
    "surface_upwelling_shortwave_flux": "surface_upwelling_shortwave_flux_in_air",
    "unknown": "",  # as converters of GRIB write
}
_DIRECTIONS = {"x": "x", "y": "y", "eastward": "x", "northward": "y"}
_BEARINGS = {"direction", "azimuth", "course", "orientation"}
_OPPOSITES = [
    ({"upward", "upwelling", "outgoing", "out"}, {"downward", "downwelling", "incoming", "into"}),
    ({"eastward"}, {"westward"}),
    ({"northward"}, {"southward"}),
]


def disagreement(spec: FieldSpec, units: str, standard_name: str) -> str:
    """The end of a sentence about data with these labels; empty if they fit or are absent."""
    if units and spec.units and not same_units(units, spec.units):
        return f'is in "{units}", but the run file says "{spec.units}"'
    names = {_quantity(standard_name), _quantity(spec.standard_name)} - {""}
    if len(names) > 1:
        return f'is "{standard_name}", but the run file\'s standard_name is "{spec.standard_name}"'
    return ""


def full_turn(standard_name: str, units: str) -> float:
    """In its units, if it is an angle round the compass; else 0. Its spread or error is none."""
    words, units = set(re.split("[_ ]", standard_name.lower())), units.strip().lower()
    if not words & _BEARINGS or words & {"spread", "error", "tendency", "rate"}:
        return 0
    if re.match(r"(arc_?|angular_)?deg|°", units):
        return 360
    return math.tau if units in ("rad", "radian", "radians") else 0


def are_opposite(one: str, other: str) -> bool:
    """Whether two standard names count their quantities in opposite directions."""
    ours, theirs = set(_words(one)), set(_words(other))
    ours, theirs = ours - theirs, theirs - ours
    if "channel" in ours | theirs:  # What goes out along a river comes into the sea.
        return False
    return any(ours & a and theirs & b for pair in _OPPOSITES for a, b in (pair, pair[::-1]))


def component_of(standard_name: str) -> str:
    """Of a vector: "x" or "y" along the grid's axes, "eastward" or "northward". Else empty."""
    return next((word for word in _words(standard_name) if word in _DIRECTIONS), "")


def put_vectors(run: RunSpec, component: str, output: str) -> Vectors:
    """The pairs of an output's fields that it, or any input, takes for a vector."""
    pairs = [*run.components[component].outputs[output].vectors]
    for read in (read for spec in run.components.values() for read in spec.inputs.values()):
        if (read.producer, read.output) == (component, output):
            for pair in (*read.vectors, *(read.gained_vectors or ())):
                x, y = (read.fields[name] for name in pair)
                if not (x.derived or y.derived):
                    pairs.append((x.source, y.source))
    return tuple(dict.fromkeys(pairs))


def vectors_in_expressions(
    run: RunSpec, component: str, output: str, is_component: Callable[[str], bool]
) -> list[tuple[str, ...]]:
    """For each vector that an input computes, the output's fields that give it its direction.

    One component uses them more often than the other, unlike a density or the parts of a speed.
    Where there are none, as in a rotation, they are those that say that they are components.
    """
    fields = run.components[component].outputs[output].fields
    found = []
    for read in (read for spec in run.components.values() for read in spec.inputs.values()):
        if (read.producer, read.output) == (component, output):
            for pair in (*read.vectors, *(read.gained_vectors or ())):
                x, y = (read.fields[name] for name in pair)
                if x.derived or y.derived:
                    ours, theirs = (
                        Counter(operands(parse(one.source, fields) if one.derived else one.source))
                        for one in (x, y)
                    )
                    uneven = [name for name in ours | theirs if ours[name] != theirs[name]]
                    found.append(tuple(sorted(uneven or filter(is_component, ours))))
    return found


def _words(standard_name: str) -> list[str]:
    name = re.sub(r"\s+", " ", standard_name.strip().lower())
    return [word for word in _ALIASES.get(name, name).split("_") if word]


def _quantity(standard_name: str) -> str:
    """The same for `sea_water_x_velocity` and `eastward_sea_water_velocity`: the grid decides."""
    words = _words(standard_name)
    if component_of(standard_name):
        words = sorted(_DIRECTIONS.get(word, word) for word in words)
    return "_".join(words)
