"""Directions in degrees, of which a plain mean makes 180 from 350 and 10."""

from typing import Any

import numpy as np

from gridlink.geometry import Floats
from gridlink.spec import SCALARS, RunSpec, is_bearing

_Inputs = dict[str, dict[str, Any]]


def with_bearings_apart(
    run: RunSpec, inputs: _Inputs, is_regridded: bool, monthly: bool
) -> _Inputs:
    """A guest's inputs of means, and one more for the directions that each would blend.

    That has snapshots, or for the sake of monthly means every put.
    """
    found: _Inputs = {}
    for name, read in inputs.items():
        producer, _, output_name = read["from"].partition(".")
        output = run.components[producer].outputs[output_name]
        specs = {field: output.fields[field] for field in read["fields"]}
        bearings = [f for f, spec in specs.items() if is_bearing(spec.standard_name, spec.units)]
        method = {"method": "nearest"} if is_regridded and output.grid != SCALARS else {}
        if not bearings or (read["every"] == output.every and not method):
            found[name] = read
            continue
        if others := [field for field in specs if field not in bearings]:
            found[name] = read | {"fields": others}
        times = {"every": output.every} if monthly else {"reduce": "instant"}
        found[f"{name}__directions"] = read | {"fields": bearings} | times | method
    return found


@np.errstate(invalid="ignore")  # An unmasked infinity is data.
def components(bearings: Floats) -> Floats:
    angles = np.radians(bearings)
    return np.stack([np.sin(angles), np.cos(angles)])


def mean_bearing(vector: list[Floats], total: Floats) -> Floats:
    """From sums of `components`. It counts from -180 where the plain `total` is negative."""
    lowest = np.where(total < 0, -180, 0)
    angles = np.degrees(np.arctan2(vector[0], vector[1])).round(12)
    return np.asarray((angles - lowest) % 360 + lowest)
