"""What kind of field an expression makes, and whether its operands' units allow it."""

import math
from collections.abc import Mapping
from fractions import Fraction
from typing import NamedTuple

from msgspec import UNSET, UnsetType

from gridlink.config.expressions import Operation, Term, operands
from gridlink.config.levels import axis_of
from gridlink.config.measures import is_amount
from gridlink.config.spec import FieldSpec
from gridlink.config.units import has_offset, same_units, step_of
from gridlink.util.wording import shown


class _Quantity(NamedTuple):
    powers: dict[str, Fraction] | None
    """Of its fields' units. None if they are unknown, as after a factor that may have its own."""
    name: str = ""
    """One of its fields; a plain number has none."""
    offset: bool = False
    """It is a temperature whose 0 is not nothing."""
    difference: bool = False


def derived_field(
    term: Term, fields: Mapping[str, FieldSpec], units: str, extensive: bool | UnsetType
) -> FieldSpec:
    """Raises ValueError with a remedy."""
    used = {name: fields[name] for name in operands(term)}
    if isinstance(term, str):
        raise ValueError(
            f'this is only a field\'s name, and would convert nothing. Write from = "{term}".'
        )
    if not used:
        raise ValueError("an expression must use a field.")
    _quantity(term, used)
    layered = [spec for spec in used.values() if spec.levels] or [FieldSpec()]
    levels, coordinate = axis_of(max(layered, key=lambda spec: bool(spec.coordinate)))
    if any(axis_of(spec) not in ((levels, coordinate), (levels, UNSET)) for spec in layered):
        raise ValueError("its fields must have the same levels, or none.")
    if extensive is UNSET:
        extensive = _is_extensive(term, used)
    return FieldSpec(units=units, levels=levels, coordinate=coordinate, extensive=extensive)


def _is_extensive(term: Term, used: Mapping[str, FieldSpec]) -> bool | UnsetType:
    def degree(term: Term) -> float:
        """The power of the cell's area to which it is proportional, or NaN."""
        if not isinstance(term, Operation):
            return float(isinstance(term, str) and used[term].extensive is True)
        first, *others = degrees = [*map(degree, term.operands)]
        match term:
            case ("*" | "/" as operator, _):
                return first + (others[0] if operator == "*" else -others[0])
            case ("**", (_, float(power))):
                return first * power
            case ("sqrt", _):
                return first / 2
        found = {d for d, each in zip(degrees, term.operands, strict=True) if each != 0} or {0}
        return found.pop() if len(found) == 1 else math.nan

    amounts = [spec.extensive for spec in used.values() if is_amount(spec.units)]
    if UNSET in amounts or not any(spec.extensive for spec in used.values()):
        return False if amounts and UNSET not in amounts else UNSET
    if degree(term) not in (0, 1):
        raise ValueError(
            "it is unclear whether the result is a total for its cell. Give this field "
            "extensive = true or false."
        )
    return degree(term) == 1


def _quantity(term: Term, used: Mapping[str, FieldSpec]) -> _Quantity:
    if isinstance(term, str):
        units, absolute = used[term].units, not used[term].difference
        if not units:
            return _Quantity(None, term)
        found = _Quantity({units: Fraction(1)}, term, has_offset(units))
        return found if absolute else _difference(found)
    if not isinstance(term, Operation):
        return _Quantity(None)
    parts = [_quantity(each, used) for each in term.operands]
    if term.operator in ("abs", "negative"):
        return parts[0]
    if term.operator in ("+", "-", "min", "max"):
        return _alike(term, parts)
    for part in parts:
        if part.offset:
            raise ValueError(
                f'"{part.name}" is in {shown(_spelt(part))}, so it cannot be multiplied or '
                f"raised to a power. Add its offset first, as in ({part.name} + 273.15), or "
                "mark it difference = true if it is one."
            )
    match term:
        case ("**", (_, float(power))):
            return _product((parts[0], Fraction(power)))
        case ("sqrt", _):
            return _product((parts[0], Fraction(1, 2)))
    return _product((parts[0], Fraction(1)), (parts[1], Fraction(1 if term[0] == "*" else -1)))


def _product(*factors: tuple[_Quantity, Fraction]) -> _Quantity:
    name = next((part.name for part, _ in factors if part.name), "")
    powers: dict[str, Fraction] = {}
    for part, exponent in factors:
        if part.powers is None:
            return _Quantity(None, name)
        for units, power in part.powers.items():
            powers[units] = powers.get(units, 0) + power * exponent
    return _Quantity({units: power for units, power in powers.items() if power}, name)


def _alike(term: Operation, parts: list[_Quantity]) -> _Quantity:
    """Of a sum, a difference or an extreme."""
    known = [part for part in parts if part.powers is not None]
    if not known:
        return max(parts, key=lambda part: bool(part.name))
    first = max(known, key=lambda part: part.offset)
    shifts = term.operator in ("+", "-")
    for part in known:
        if not _same(_difference(first) if shifts and part.difference else first, part):
            raise ValueError(
                f'the term with "{first.name}" is in {shown(_spelt(first))}, but that with '
                f'"{part.name}" in {shown(_spelt(part))}. Multiply one by a number, or add one, so '
                "that they agree."
            )
    if first.offset and shifts and not all(part.name for part in parts):
        return _Quantity(None, first.name)
    return _difference(first) if term[0] == "-" and all(p.offset for p in parts) else first


def _difference(part: _Quantity) -> _Quantity:
    powers = {step_of(_spelt(part)): Fraction(1)} if part.offset else part.powers
    return _Quantity(powers, part.name, difference=True)


def _same(one: _Quantity, other: _Quantity) -> bool:
    powers = [*(one.powers or {}).values(), *(other.powers or {}).values()]
    whole = math.lcm(*(power.denominator for power in powers))
    return one.powers == other.powers or same_units(_spelt(one, whole), _spelt(other, whole))


def _spelt(part: _Quantity, exponent: int = 1) -> str:
    powers = {units: power * exponent for units, power in (part.powers or {}).items()}
    if list(powers.values()) == [1]:
        return next(iter(powers))
    return " ".join(f"({units})^{power}" for units, power in powers.items()) or "1"
