"""The options of `Grid.from_file`. All are plain values, so that a run file can carry them."""

import os
from collections.abc import Mapping
from typing import Annotated, Literal

import msgspec
import numpy as np

from gridlink.errors import ConfigError
from gridlink.util.wording import suggestion

Format = Literal["scrip", "map", "esmf", "ugrid", "mpas", "fms", "oasis", "cice", "cf"]


class Options(msgspec.Struct, frozen=True, kw_only=True):
    """docs/grid-files.md describes each."""

    format: Format | None = None
    grid: str = ""
    variable: str = ""
    lon: str = ""
    lat: str = ""
    location: Literal["face", "node"] | None = None
    bounds: bool = True
    units: Literal["degrees", "radians"] | None = None

    mask: str | bool = True
    mask_file: str = ""
    mask_keep: int | list[int] | None = None
    mask_drop: int | list[int] | None = None
    mask_above: float | None = None
    mask_below: float | None = None
    mask_level: Annotated[int, msgspec.Meta(ge=0)] | None = None

    area: str | bool = True
    area_file: str = ""
    angle: str | bool = False
    radius: Annotated[float, msgspec.Meta(ge=1e-3, le=1e12)] | None = None

    @property
    def own_mask(self) -> bool:
        """Whether the format's own mask is wanted."""
        return self.mask is True and not self.mask_file and not self.variable_masks

    @property
    def variable_masks(self) -> bool:
        """Whether a rule is given with no `mask`, and so applies to `variable`."""
        return self.mask is True and self.has_mask_rule and bool(self.variable)

    @property
    def own_area(self) -> bool:
        return self.area is True and not self.area_file

    @property
    def has_mask_rule(self) -> bool:
        rules = (self.mask_keep, self.mask_drop, self.mask_above, self.mask_below)
        return any(rule is not None for rule in rules)


def parse_options(given: Mapping[str, object]) -> Options:
    """Check options without opening any file."""
    for name in given:
        if name not in Options.__struct_fields__:
            hint = suggestion(name, Options.__struct_fields__)
            raise ConfigError(f'"{name}" is not an option of a grid file. {hint}')
    try:
        options = msgspec.convert({name: _plain(given[name]) for name in given}, Options)
    except msgspec.ValidationError as error:
        raise ConfigError(f"bad option for a grid file: {error}.".replace("$.", "")) from None

    if bool(options.lon) != bool(options.lat):
        raise ConfigError("the options lon and lat go together: give both.")
    refines_mask = options.has_mask_rule or options.mask_level is not None
    if options.mask is False and (options.mask_file or refines_mask):
        raise ConfigError("mask = false contradicts the other mask options: remove one.")
    if options.area is False and options.area_file:
        raise ConfigError("area = false contradicts area_file: remove one.")
    if refines_mask and options.own_mask:
        raise ConfigError('the mask options need a variable to apply to: add mask = "NAME".')
    return options


def _plain(value: object) -> object:
    if isinstance(value, os.PathLike):
        return os.fspath(value)
    if isinstance(value, np.generic | np.ndarray):
        return value.tolist()
    return value
