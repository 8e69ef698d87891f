"""`conserve`, at a consumer rank: every rank finds the same factor or constant in the trailers."""

from collections.abc import Callable, Container, Mapping, Sequence

import numpy as np

from gridlink.client.frame import Field
from gridlink.client.getting.versions import served_names
from gridlink.config.coupling import Coupling
from gridlink.errors import ConfigError, OutOfRange
from gridlink.grids.arrays import Floats
from gridlink.plan.field_groups import FieldGroup, field_groups, planes_of
from gridlink.plan.integrals import trailer
from gridlink.regrid import fixup
from gridlink.regrid.blocks import Buffer

Corrections = Mapping[str, list[float]]
"""For each field that is to be corrected, each plane's factor or constant."""

_NOISE = 1e-6
"""An integral this small beside its terms may be only the rounding of a float32."""


def corrections(
    coupling: Coupling, t: int, trailers: Sequence[Buffer], bearings: Container[str]
) -> Corrections:
    """A field of another version is not in this frame, so it must not stop the read.

    Bearings have no integral to keep.
    """
    read, found = coupling.input, dict[str, list[float]]()
    planes = [
        (group, name)
        for group in field_groups(coupling)
        for name, spec in group.fields.items()
        for _ in range(planes_of(spec) * group.conserved)
    ]
    shown = {own: name for name, own in served_names(read, coupling.puts_in(t)[0]).items()}
    for (group, name), integrals in zip(planes, trailer.read(trailers, len(planes)), strict=True):
        try:
            if name in shown and name not in bearings:
                number = _correction(group, read.conserve_of(name), integrals)
                found.setdefault(name, []).append(number)
        except (OutOfRange, ConfigError) as error:
            level = f" at level {len(found.get(name, ()))}" * bool(group.fields[name].levels)
            raise type(error)(f'{coupling.key}, t={t}, "{shown[name]}"{level}: {error}') from None
    return found


def _correction(field_group: FieldGroup, rule: str, integrals: trailer.Integrals) -> float:
    wanted, found, area, is_linear = integrals
    if not is_linear:
        raise ConfigError(
            "some of its sources are invalid, and beside them weights that are negative, as those "
            "of patch are, cannot be made to conserve. Mask those cells in the grid, or use "
            'method = "bilinear". Remove `conserve` to read the steps that are saved.'
        )
    if not area and sum(wanted) != 0:
        raise OutOfRange(
            "its method gives no cell a valid source, so nothing can take its integral of "
            f"{sum(wanted):g}. Remove `conserve` to read the steps that are saved, and use "
            'method = "conservative".'
        )
    if rule == "add":
        puts = field_group.arithmetic.steps if field_group.arithmetic.total else 1
        return fixup.constant(found, wanted, area / puts)
    factor, net, gross = fixup.factor(found, wanted), abs(sum(found)), sum(map(abs, found))
    if factor < 0 or net < _NOISE * gross or (factor > 2 and 2 * net < gross):
        raise fixup.too_near_zero(found, wanted)
    return factor


@np.errstate(all="ignore")
def correct(
    coupling: Coupling,
    field_group: FieldGroup,
    found: Corrections,
    fields: Mapping[str, Field],
    fraction: Callable[[str], Floats],
    converted: bool,
) -> None:
    """In place. A filled cell has no fraction and no part in the integral, so it stays as it is."""
    for name in found.keys() & field_group.fields.keys():
        conversion = converted and coupling.input.fields[name].conversion
        unit, offset = (conversion.factor, conversion.offset) if conversion else (1, 0)
        values, share = np.asarray(fields[name]), fraction(name)
        numbers = np.reshape(found[name], (-1, *[1] * (values.ndim - 1)))
        if coupling.input.conserve_of(name) == "add":
            new = values + numbers * unit * (share if field_group.arithmetic.by_cell else 1)
        else:
            new = values * numbers + offset * (1 - numbers) if offset else values * numbers
        np.copyto(values, new, where=share != 0)
