"""Directions in degrees, of which a plain mean makes 180 from 350 and 10."""

from typing import Any

from gridlink.spec import SCALARS, RunSpec, is_bearing

_Inputs = dict[str, dict[str, Any]]


def with_bearings_apart(run: RunSpec, inputs: _Inputs, is_regridded: bool, monthly: bool) -> _Inputs:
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
