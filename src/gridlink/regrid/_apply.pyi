from collections.abc import Callable
from typing import Any, TypeVar

from numpy.typing import NDArray

_Array = NDArray[Any]
_T = TypeVar("_T")

def compile(
    sizes: _Array,
    picks: _Array,
    move_to: _Array,
    move_from: _Array,
    sum_to: _Array,
    sum_start: _Array,
    sum_from: _Array,
    weights: _Array,
    unfinished: _Array,
    begun: _Array,
    rows: int,
    steps: int,
    by_cell: bool,
    total: bool,
    extreme: bool,
    bounded: bool,
    weighted: bool,
    /,
) -> object: ...
def combine(program: object, blocks: list[_Array], /) -> _Array: ...
def combine_each(calls: list[tuple[object, list[_Array]]], /) -> list[_Array]: ...
def finish(
    program: object,
    blocks: list[_Array],
    values: list[_Array],
    missing: _Array,
    conversion: bytes | None,
    /,
) -> tuple[bytes, bytes] | None:
    """`conversion` holds a factor and an offset for each plane."""

def fingerprint(fields: dict[str, Any], /) -> int: ...
def in_standard_mode(function: Callable[[], _T], /) -> _T: ...
def layout(arrays: list[Any], /) -> bytes: ...
def write(
    program: object,
    fields: list[Any],
    out: _Array,
    orders: list[tuple[Any, ...]],
    masked: type,
    no_mask: object,
    shapes: bytes,
    owned: bytes,
    /,
) -> tuple[int, bytes, list[int]] | int: ...
