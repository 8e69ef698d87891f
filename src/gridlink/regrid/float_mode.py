"""A model may have set its thread to flush tiny numbers to zero, or to round another way.

The kernels set that aside by themselves. Arithmetic in numpy that reaches a frame must ask for it.
"""

from collections.abc import Callable
from functools import partial, wraps
from typing import ParamSpec, TypeVar

from gridlink.regrid import _apply

P = ParamSpec("P")
T = TypeVar("T")


def in_standard_mode(function: Callable[P, T]) -> Callable[P, T]:
    """The mode is changed and put back in C, so that no interrupt can leave it changed."""

    @wraps(function)
    def standard(*args: P.args, **kwargs: P.kwargs) -> T:
        return _apply.in_standard_mode(partial(function, *args, **kwargs))

    return standard
