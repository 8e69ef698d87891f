from collections.abc import Callable
from typing import TypeVar

_T = TypeVar("_T")

class Interrupted(BaseException):
    """Carries a handler's error past the `except` clauses of a call, whatever its kind."""

class Held:
    """In this context handlers are held back. Its end runs them, and unwraps an `Interrupted`.

    If a handler's error then takes the place of the block's own, that has `_superseded` set.
    """

    def __enter__(self) -> None: ...
    def __exit__(self, *_: object) -> None: ...

def begin(main_thread: int, /) -> None:
    """For a new process."""

def run_handlers() -> None:
    """Those that have been held back. Raises `Interrupted` if one raises."""

def wait(sleep: Callable[..., _T], /, *arguments: object) -> _T | None:
    """Call a function that sleeps. A signal ends that, runs the handlers, and gives None."""
