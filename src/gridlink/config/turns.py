"""Which of an input's fields are angles round the compass, and what a full turn of each is."""

import math
from collections.abc import Collection, Mapping

from gridlink.config.expressions import Operation, Term, parse
from gridlink.config.meaning import full_turn
from gridlink.config.spec import InputSpec, OutputSpec
from gridlink.config.vectors import vectors_of


def turns_of(read: InputSpec, output: OutputSpec, also: Collection[str] = ()) -> dict[str, float]:
    """In the units sent. The fields in `also` need no standard name to be directions."""
    turns = {name: full_turn(f.standard_name, f.units) for name, f in output.fields.items()}
    if read.reduce not in ("instant", "mean") or not (also or any(turns.values())):
        return {}
    found, components = {}, set().union(*vectors_of(read, output))
    for name, field in read.fields.items():
        if name not in components and not field.sent(output).extensive:
            term = parse(field.source, output.fields) if field.derived else field.source
            turn = _period(term, turns)
            if name in also:
                turn = full_turn("direction", field.sent(output).units)
            if _are_equal(turn, 360) or _are_equal(turn, math.tau):
                found[name] = turn
    return found


def _period(term: Term, turns: Mapping[str, float]) -> float:
    """What a full turn of any of its bearings adds to it or takes: 0 if it has none, or NaN."""
    if not isinstance(term, Operation):
        return turns[term] if isinstance(term, str) else 0
    periods = [_period(each, turns) for each in term.operands]
    if not (own := [each for each in periods if each]):
        return 0
    match term:
        case ("+" | "-" | "negative", _) if _are_equal(own[0], own[-1]):
            return own[0]
        case ("*", (left, right)):
            return abs(own[0] * _number(right if periods[0] else left))
        case ("/", (_, right)):
            return abs(own[0] / (_number(right) or math.nan))
    return math.nan


def _number(term: Term) -> float:
    """NaN unless it is a product or a ratio of numbers."""
    match term:
        case float() | int():
            return term
        case ("negative", (only,)):
            return -_number(only)
        case ("*", (left, right)):
            return _number(left) * _number(right)
        case ("/", (left, right)):
            return _number(left) / (_number(right) or math.nan)
    return math.nan


def _are_equal(one: float, other: float) -> bool:
    """An expression may have pi to a few digits."""
    return math.isclose(one, other, rel_tol=3e-3)
