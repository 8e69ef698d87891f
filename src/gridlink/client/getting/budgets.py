"""The integrals behind `frame.budget`."""

from collections.abc import Callable, Mapping

import numpy as np

from gridlink.client.frame import Budget, Field
from gridlink.config.coupling import Coupling
from gridlink.config.spec import FieldSpec
from gridlink.grids.arrays import Floats
from gridlink.plan.field_groups import field_groups


def budgeted(coupling: Coupling) -> dict[str, FieldSpec]:
    """The fields that have a budget."""
    return {
        n: spec for each in field_groups(coupling) if each.budget for n, spec in each.fields.items()
    }


def budget(spec: FieldSpec, sent: Floats, received: Floats) -> Budget:
    """From an integral for each plane."""
    return Budget(sent, received) if spec.levels else Budget(float(sent[0]), float(received[0]))


@np.errstate(all="ignore")
def integrals(
    coupling: Coupling,
    areas: Floats,
    fields: Mapping[str, Field],
    fraction: Callable[[str], Floats],
    kinds: Mapping[str, object],
) -> dict[str, Floats]:
    """For each field named in `kinds`, each plane's integral over the cells that a rank owns.

    Neighbours of one kind are valid in the same cells, and share the work on their fractions.
    """
    by_cell = coupling.input.normalize == "cell"
    received, last = {}, None
    for name, kind in kinds.items():
        spec = coupling.input.fields[name].sent(coupling.output)
        shape = spec.levels or 1, len(areas)
        alike = shape, kind, coupling.input.fields[name].per_area
        if alike != last:
            share = fraction(name).reshape(shape)
            if by_cell or spec.extensive:  # A filled cell has no fraction, and received nothing.
                share = np.sign(np.abs(share))
            is_total = spec.extensive and not coupling.input.fields[name].per_area
            area = share * (np.sign(areas) if is_total else areas)
            counted = (area != 0) & ~fields[name].mask.reshape(shape)
            amounts, last = np.zeros(shape), alike
        values = np.asarray(fields[name]).reshape(shape)
        received[name] = np.multiply(values, area, out=amounts, where=counted).sum(axis=1)
    return received


def from_storage(
    coupling: Coupling,
    areas: Floats | None,
    fields: Mapping[str, Field],
    fractions: Mapping[str, Floats],
    sent: Mapping[str, Floats] | None = None,
) -> dict[str, Budget]:
    """The budgets of a frame that was read from a file. Without `sent`, nothing was lost."""
    if areas is None:
        return {}
    specs = budgeted(coupling)
    received = integrals(coupling, areas, fields, fractions.__getitem__, {n: n for n in specs})
    return {n: budget(spec, (sent or received)[n], received[n]) for n, spec in specs.items()}
