"""The arithmetic of an `expr`, as a tree. Python's parser reads it, and nothing ever runs it."""

import math
import re
from collections.abc import Collection, Iterator
from typing import TYPE_CHECKING, Literal, NamedTuple

from gridlink.util.wording import shown, suggestion

if TYPE_CHECKING:
    import ast

MAX_TOKENS = 256
MAX_DEPTH = 48
MAX_POWER = 16

Operator = Literal["+", "-", "*", "/", "**", "negative", "abs", "sqrt", "min", "max"]


class Operation(NamedTuple):
    operator: Operator
    operands: tuple["Term", ...]


Term = str | float | Operation
"""A field's name, a number, or arithmetic on those."""

_TOKEN = re.compile(r"(?P<number>(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?(?!\w))|\w+|\*\*|\S", re.ASCII)
_BINARY: dict[str, Operator] = {"Add": "+", "Sub": "-", "Mult": "*", "Div": "/", "Pow": "**"}
_UNARY: dict[str, Operator] = {"abs": "abs", "sqrt": "sqrt"}
_EXTREMES: dict[str, Operator] = {"min": "min", "max": "max"}
_ALLOWED = "It may have fields, numbers, + - * /, whole powers with **, abs, sqrt, min and max."


def parse(text: str, fields: Collection[str]) -> Term:
    """Raises ValueError with a remedy."""
    import ast

    for name in re.findall(r"[\w-]+", text):
        if "-" in name and name in fields:
            raise ValueError(
                f'in an expression, "{name}" would be a subtraction. Give that field a name '
                "without a hyphen, or put spaces round the minus."
            )
    tokens = list(_TOKEN.finditer(text))
    if len(tokens) > MAX_TOKENS:
        raise ValueError(f"an expression has at most {MAX_TOKENS} names, numbers and signs.")
    leaves: dict[str, Term] = {}
    words: list[str] = []
    for token, following in zip(tokens, [*(t[0] for t in tokens[1:]), ""], strict=False):
        word = token[0]
        if following == "(" and word[0].isalnum():
            if word not in _UNARY | _EXTREMES:
                raise ValueError(f"{shown(word)} is not a function. {_ALLOWED}")
        elif word not in ("+", "-", "*", "/", "**", "(", ")", ","):
            # A field's name need not be one of Python's: "2t" and "in" are not.
            leaves[f"_{len(words)}"], word = _leaf(token, fields), f"_{len(words)}"
        words.append(word)
    try:
        return _term(ast.parse(" ".join(words), mode="eval").body, leaves, MAX_DEPTH)
    except (SyntaxError, MemoryError, RecursionError):
        raise ValueError(f"{shown(text)} is not complete arithmetic. {_ALLOWED}") from None


def operands(term: Term) -> Iterator[str]:
    """The fields that it uses, as often as it does."""
    if isinstance(term, str):
        yield term
    elif isinstance(term, Operation):
        for each in term.operands:
            yield from operands(each)


def _leaf(token: re.Match[str], fields: Collection[str]) -> Term:
    word = token[0]
    if token["number"]:
        if word in fields:
            raise ValueError(f'"{word}" is both a number and a field. Rename the field.')
        if not math.isfinite(float(word)):
            raise ValueError(f"{shown(word)} is too large.")
        return float(word)
    if word in fields:
        return word
    if word[0].isalnum():
        raise ValueError(f"the output has no field {shown(word)}. {suggestion(word, fields)}")
    raise ValueError(f"an expression cannot have {shown(word)}. {_ALLOWED}")


def _term(node: "ast.expr", leaves: dict[str, Term], depth: int) -> Term:
    import ast

    def below(*nodes: ast.expr) -> tuple[Term, ...]:
        return tuple(_term(each, leaves, depth - 1) for each in nodes)

    if not depth:
        raise ValueError(f"an expression is at most {MAX_DEPTH} operations deep.")
    match node:
        case ast.Name(name):
            return leaves[name]
        case ast.UnaryOp(sign, operand):
            (term,) = below(operand)
            if isinstance(sign, ast.UAdd):
                return term
            return -term if isinstance(term, float) else Operation("negative", (term,))
        case ast.BinOp(left, sign, right):
            operator, pair = _BINARY[type(sign).__name__], below(left, right)
            if operator == "**" and pair[1] not in range(-MAX_POWER, MAX_POWER + 1):
                raise ValueError(
                    f"a power must be a whole number from -{MAX_POWER} to {MAX_POWER}, since "
                    "others differ between processors. There is sqrt too."
                )
            return Operation(operator, pair)
        case ast.Call(ast.Name(name), [one], []) if name in _UNARY:
            return Operation(_UNARY[name], below(one))
        case ast.Call(ast.Name(name), [_, _, *_] as several, []) if name in _EXTREMES:
            return Operation(_EXTREMES[name], below(*several))
    raise ValueError("abs and sqrt take one value, and min and max two or more.")
