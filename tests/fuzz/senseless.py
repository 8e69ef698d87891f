"""Messages of the right types, whose contents are drawn at random."""

from msgspec import inspect

from gridlink.wire import messages as m
from gridlink.wire.body import Body
from tests.fuzz.mutations import INTEGERS, REALS

_NUMBERS = (*INTEGERS, 0, 0, 0, 10, 10, 20, -10, 2**64 - 1, -(2**63))
_NOWHERE = ("", "nobody", "../..", "é\n")
"""None is an address, so nothing is ever dialled because of a message."""


def kinds(base=m.Message):
    return [kind for kind in m.AnyMessage.__args__ if issubclass(kind, base)]


def invent(dice, kind, names, **given):
    """Its texts are mostly from `names`."""
    fields = inspect.type_info(kind).fields
    values = {field.name: _value(dice, field.type, (*names, *names, *_NOWHERE)) for field in fields}
    return kind(**values | {name: value for name, value in given.items() if name in values})


def invent_body(dice):
    return dice.choice((None, Body.of(b"\x80"), Body.of(dice.randbytes(dice.choice((8, 200))))))


def _value(dice, kind, names):
    def of(inner):
        return _value(dice, inner, names)

    some = range(dice.choice((0, 1, 1, 3)))
    match kind:
        case inspect.IntType():
            return dice.choice(_NUMBERS)
        case inspect.FloatType():
            return dice.choice(REALS)
        case inspect.BoolType():
            return dice.random() < 0.5
        case inspect.StrType():
            return dice.choice(names)
        case inspect.BytesType():
            return dice.randbytes(dice.choice((0, 16)))
        case inspect.LiteralType():
            return dice.choice(kind.values)
        case inspect.UnionType():
            return of(dice.choice(kind.types))
        case inspect.ListType() | inspect.VarTupleType():
            return [of(kind.item_type) for _ in some]
        case inspect.SetType():
            return {of(kind.item_type) for _ in some}
        case inspect.FrozenSetType():
            return frozenset(of(kind.item_type) for _ in some)
        case inspect.TupleType():
            return tuple(map(of, kind.item_types))
        case inspect.NamedTupleType():
            return kind.cls(*(of(field.type) for field in kind.fields))
        case inspect.DictType():
            return {of(kind.key_type): of(kind.value_type) for _ in some}
        case inspect.StructType():
            # An input may hold an input, which must end somewhere.
            fields = [f for f in kind.fields if f.type is not kind or dice.random() < 0.3]
            return kind.cls(**{field.name: of(field.type) for field in fields})
    assert isinstance(kind, inspect.NoneType), kind
    return None
