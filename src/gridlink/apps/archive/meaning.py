"""Fields that became totals or vectors between two jobs, while a file or a month was half done.

What was regridded before that is something else than what follows. So it is written as missing.
"""

import hashlib
from functools import cached_property

from gridlink.apps.archive.target import Target
from gridlink.spec import Coupling


def quantities(coupling: Coupling) -> dict[str, str]:
    """For each field, a text that differs if values from both sides of an edit cannot be added."""
    found: dict[str, list[str]] = {}
    for part in coupling.each_part():
        for name, field in part.input.fields.items():
            made = field.conversion or field.derived
            words = field.source, made.units if made else "", field.weight_by, part.input.normalize
            found.setdefault(name, []).extend(words)
    return {name: "\n".join(words) for name, words in found.items()}


class Meaning:
    def __init__(self, target: Target) -> None:
        self._target, coupling = target, target.coupling
        read, specs = coupling.input, coupling.fields
        self._totals = sorted(name for name, spec in specs.items() if spec.extensive)
        self._components = sorted(set().union(*coupling.vectors[len(read.vectors) :]))
        staying = (read.original or read).fields  # One that an edit adds changes no other.
        gains = tuple(
            [n for n in names if n in staying] for names in (self._totals, self._components)
        )
        self.name = hashlib.sha256(repr(gains).encode()).hexdigest()[:8] if any(gains) else ""
        """Empty if the run file has neither key, as under 0.3.0."""

    @cached_property
    def fields(self) -> list[str]:
        """Those whose values would differ under another name. It waits for the producer."""
        target = self._target
        if target.is_sources:
            return []
        is_turned = any(grid.cells([]).angle is not None for grid in (target.grid, target.source()))
        return self._totals + (self._components if is_turned else [])
