"""Fields that are more than values for each unit of area: vectors' components, and totals."""

from collections.abc import Collection, Iterable, Mapping
from typing import TypeVar

import numpy as np
import xxhash
from msgspec import UNSET

from gridlink.config.bearings import bearings
from gridlink.config.coupling import Coupling
from gridlink.config.expressions import Term, operands, parse
from gridlink.config.measures import is_amount
from gridlink.config.spec import SCALARS, Vectors
from gridlink.errors import ConfigError
from gridlink.grids.arrays import dot, locate, unit
from gridlink.grids.cells import Cells
from gridlink.regrid.derivation import evaluate
from gridlink.regrid.rows import Rows

_ALIKE = 1e-6
"""How far copies of one cell may differ: in relative area, and in radians."""
_REVISION = 3
"""Raise it past `_BOUNDED` when a release gives any input other weights."""
_OF_BLENDS = 4
"""It changed directions, and the shares of a merge's maps. Other inputs keep their plans."""
_BOUNDED = 5
"""It keeps round-off from taking a mean or a merge's fraction past its bounds.

That changes the kernel's arithmetic and no weight, so it has no plans of its own.
"""

T = TypeVar("T")


def undeclared(coupling: Coupling, names: Collection[str]) -> dict[str, str]:
    """The fields that have the units of a total, and do not say whether they are; with the units.

    An expression that does not say is as doubtful as its operands.
    """
    found: dict[str, str] = {}
    output = coupling.output
    for read in (coupling.input.fields[name] for name in names):
        specs = {read.source: read.sent(output)}
        if read.derived and read.derived.extensive is UNSET:
            used = operands(parse(read.source, output.fields))
            specs = {name: output.fields[name] for name in used} | specs
        doubtful = (n for n, s in specs.items() if s.extensive is UNSET and is_amount(s.units))
        found |= {name: specs[name].units for name in [*doubtful][:1]}
    return found


def why_no_shares(map_file: str, conserving: bool = False) -> str:
    """For the run file's reader, which cannot open maps. A run with none loads no netCDF."""
    from gridlink.regrid import mapfile

    if conserving and mapfile.needs_negatives(map_file):
        return mapfile.why_routing(map_file)  # Slopes link cells that lie apart, but move nothing.
    return mapfile.why_no_shares(map_file) or (mapfile.why_routing(map_file) if conserving else "")


def lone_components(coupling: Coupling, names: Collection[str]) -> list[tuple[str, str]]:
    """The fields that depend on the producer's axes but are in no vector, and what each lacks.

    An expression lacks no one field.
    """
    output, paired = coupling.output, set().union(*coupling.vectors)
    other = {pair[k]: pair[1 - k] for pair in output.vectors for k in (0, 1)}
    return [
        (read.source, other.get(read.source, ""))
        for read in (coupling.input.fields[name] for name in names if name not in paired)
        if not read.scalar
        if read.source in other
        or (read.derived and _turns_with_axes(parse(read.source, output.fields), output.vectors))
    ]


def _turns_with_axes(term: Term, vectors: Vectors) -> bool:
    """Tries it on vectors of all sizes. A magnitude is the same however they are turned."""
    used = set(operands(term))
    pairs = [pair for pair in vectors if used & {*pair}]
    if not pairs:
        return False
    k = np.arange(1.0, 513.0)
    names = sorted(used.union(*pairs))
    fields = {n: np.sin(k * k * (at + 1)) * 10 ** (k % 19 - 9) for at, n in enumerate(names)}
    turned = dict(fields)
    for x, y in pairs:
        turned[x] = np.cos(k) * fields[x] - np.sin(k) * fields[y]
        turned[y] = np.sin(k) * fields[x] + np.cos(k) * fields[y]
    return not np.allclose(evaluate(term, turned), evaluate(term, fields), _ALIKE, 0, True)


def todays_revision(*couplings: Coupling) -> int:
    """Of the weights: the latest that any of these inputs has."""
    for each in couplings:
        if (each.input.weights and each.input.merge_begins is not UNSET) or bearings(each):
            return max(_REVISION, _OF_BLENDS)
    return _REVISION


def bounded_revision() -> int:
    return _BOUNDED


def latest_revision(*couplings: Coupling) -> int:
    """What this release notes of a component or shard that has these inputs."""
    return max(todays_revision(*couplings), _BOUNDED)


def has_bounds(coupling: Coupling) -> bool:
    """Whether `bounded_revision` may change any bit of the input's reads."""
    read = coupling.input
    is_mean = read.normalize == "covered" and read.grid != SCALARS
    return is_mean or read.merge_begins is not UNSET


def has_plain_bearings(coupling: Coupling, revision: int) -> bool:
    """Whether that revision blended the input's directions as numbers. Today's is 0."""
    return 0 < revision < _OF_BLENDS and bool(bearings(coupling))


def plan_name(coupling: Coupling, revision: int = 0) -> str:
    """What a plan is stored as, by default today's. It lists the revisions, from its own back to 2.

    An earlier release may have to finish a read, and looks for its own revision in the name.
    """
    revision, name = revision or todays_revision(coupling), _with_meanings(coupling)
    return name + "".join(f"/w{each}" for each in range(revision, 1, -1))


def revision_of(plan: str) -> int:
    return next((int(part[1:]) for part in plan.split("/")[1:] if part.startswith("w")), 1)


def stored_revisions(plans: Iterable[str]) -> dict[str, dict[int, str]]:
    """By coupling and revision, the last of these plans, whatever its fields meant."""
    found: dict[str, dict[int, str]] = {}
    for name in plans:
        found.setdefault(name.partition("/")[0], {})[revision_of(name)] = name
    return found


def last_plan(plans: Mapping[str, T], coupling: Coupling) -> T | None:
    """Of a stopped shard's plans, the newest for this input."""
    names = (plan_name(coupling, revision) for revision in range(todays_revision(coupling), 0, -1))
    return next((plans[name] for name in names if name in plans), None)


def _with_meanings(coupling: Coupling) -> str:
    """A run keeps its plans, unless its fields gain another meaning."""
    read = coupling.input
    meanings = (
        coupling.vectors[len(read.vectors) :],
        sorted(lone_components(coupling, read.fields)),
        sorted(name for name, field in coupling.fields.items() if field.extensive),
        sorted(undeclared(coupling, read.fields)),
    )
    if not any(meanings):
        return coupling.key
    return f"{coupling.key}/{xxhash.xxh3_64_hexdigest(repr(meanings).encode())}"


def refuse_doubts(
    coupling: Coupling, names: Collection[str], rows: Rows, source: Cells, target: Cells
) -> None:
    """For these fields of the input, which go by these rows."""
    turned = source.angle is not None or target.angle is not None
    amounts, lone = undeclared(coupling, names), lone_components(coupling, names) if turned else []
    if not amounts and not lone:
        return
    here = rows.targets()
    real = rows.weights * np.diff(rows.starts)[here] > _ALIKE * rows.sums()[here]
    here, there = here[real], locate(source.index, rows.sources[real])[0]
    apart = unit(target.moments()[here]) - unit(source.moments()[there])
    same_areas = np.allclose(target.area()[here], source.area()[there], _ALIKE, 0)
    same_cells = same_areas and (dot(apart, apart) <= _ALIKE**2).all()
    origin = f"{coupling.producer}.{coupling.input.output}"
    if amounts and not same_cells:
        name, units = next(iter(amounts.items()))
        field = f"field of {origin}" if name in coupling.output.fields else "expr"
        raise ConfigError(
            f'"{name}" is in {units}, and goes to another '
            f"grid. Give that {field} extensive = true if each value is a total for its "
            "cell, as a river's discharge is, to be shared out by area. Give it extensive = false "
            "if the values are to be averaged."
        )
    if lone and not (
        same_cells and np.allclose(target.axes()[here], source.axes()[there], 0, _ALIKE)
    ):
        if not lone[0][1]:
            raise ConfigError(
                f'"{lone[0][0]}" depends on the axes of the vectors of {origin}, and goes to a '
                "grid with other axes. Read both components of the result, and list them in this "
                "input's vectors; or make it a magnitude, as sqrt(u**2 + v**2) is."
            )
        raise ConfigError(
            f'"{lone[0][0]}" of {origin} is one component of a vector, and goes to a grid with '
            f'other axes, where it means nothing alone. Read "{lone[0][1]}" in the same way too.'
        )
