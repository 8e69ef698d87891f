"""Directions in degrees, of which a plain mean makes 180 from 350 and 10."""

import logging
from pathlib import Path
from typing import Any

from gridlink.apps.archive.place import HIDDEN
from gridlink.spec import SCALARS, RunSpec, is_bearing

log = logging.getLogger(__name__)
_APART = "__directions"
_Inputs = dict[str, dict[str, Any]]


def with_bearings_apart(
    run: RunSpec, inputs: _Inputs, out: Path, is_regridded: bool, monthly: bool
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
        if _began_together(out, name):
            log.warning(
                "%s was begun with plain means of %s, in which 350 and 10 degrees give 180. It "
                "goes on so. A new --out would keep directions apart.",
                *(out / name, ", ".join(bearings)),
            )
            found[name] = read
            continue
        if others := [field for field in specs if field not in bearings]:
            found[name] = read | {"fields": others}
        times = {"every": output.every} if monthly else {"reduce": "instant"}
        found[name + _APART] = read | {"fields": bearings} | times | method
    return found


def _began_together(out: Path, name: str) -> bool:
    """A series cannot change its fields. All work folders are made before any read is written."""
    is_begun = any(out.glob(f"{name}_[0-9]*.nc")) or any(out.glob(f"{HIDDEN}/{name}-*/*.meaning"))
    return is_begun and not any(out.glob(f"{HIDDEN}/{name}{_APART}-*"))
