"""A run keeps the grids that it was begun on, even if their files are now read otherwise.

So the steps of reading that have changed are marked, and `upgrade/` has their earlier forms.
"""

from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from contextvars import ContextVar
from functools import wraps
from typing import Any, ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")
Steps = Mapping[Callable[..., Any], Callable[..., Any]]
"""For each marked step, what is done instead."""

EVERYWHERE: dict[Callable[..., Any], Callable[..., Any]] = {}
"""Those that are replaced throughout this process."""
_replaced: ContextVar[Steps] = ContextVar("replaced", default=EVERYWHERE)
replaced = _replaced.get


def replaceable(step: Callable[P, T]) -> Callable[P, T]:
    @wraps(step)
    def take(*args: P.args, **kwargs: P.kwargs) -> T:
        chosen: Callable[P, T] = replaced().get(take, step)
        return chosen(*args, **kwargs)

    return take


@contextmanager
def replacing(steps: Steps) -> Iterator[None]:
    """Within this, just these are replaced."""
    token = _replaced.set(steps)
    try:
        yield
    finally:
        _replaced.reset(token)
