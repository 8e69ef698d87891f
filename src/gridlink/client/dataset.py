"""A frame as an xarray Dataset. Only `Frame.to_xarray` loads this, since xarray is optional."""

from collections.abc import Callable, Mapping

import numpy as np
import xarray

from gridlink.client.frame_pool import Field
from gridlink.config.levels import attributes, axis_of, dimension_names
from gridlink.config.spec import FieldSpec
from gridlink.grids.arrays import Floats


def to_dataset(
    frame: Mapping[str, Field],
    window: tuple[int, int],
    fraction: Callable[[str], Floats],
    specs: Mapping[str, FieldSpec] | None,
    roles: tuple[str, ...],
    standard_names: Mapping[str, str],
) -> xarray.Dataset:
    """NaN where missing, and each field's fraction as a coordinate. `roles` are the cells' axes."""

    def unused(name: str) -> str:
        """A field keeps its name."""
        return unused(f"{name}_") if name in frame else name

    dataset = xarray.Dataset(attrs={"window": list(window)})
    levels = dimension_names((specs or {}).values())
    for name in frame:
        spec, values = (specs or {}).get(name, FieldSpec()), frame[name]
        dims = _cell_dims(values.ndim - bool(spec.levels), roles)
        if spec.levels:
            dims = (unused(levels[axis_of(spec)]), *dims)
        if along := spec.coordinate:
            dataset.coords[dims[0]] = dims[0], list(along.values), attributes(along)
        labels = {key: getattr(spec, key) for key in ("units", "standard_name", "long_name")}
        if (turned := standard_names.get(name, spec.standard_name)) != spec.standard_name:
            labels["standard_name"] = turned
            labels["long_name"] = spec.long_name and turned.replace("_", " ")
        dataset[name] = dims, values.filled(np.nan), {k: v for k, v in labels.items() if v}
        dataset.coords[unused(f"{name}_fraction")] = dims, fraction(name)
    return dataset


def _cell_dims(count: int, roles: tuple[str, ...]) -> tuple[str, ...]:
    return {1: ("cell",), 2: roles}.get(count) or tuple(f"dim_{n}" for n in range(count))
