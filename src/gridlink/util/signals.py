"""Keeping a model's signals out of the places where they would go astray."""

import errno
import logging
import signal
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from traceback import walk_tb


def without_signals(action: Callable[[], object]) -> None:
    """A signal that comes meanwhile is handled afterwards."""
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, ())  # Blocking may already run a handler.
    try:
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        action()
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def as_foreign(error: Exception) -> Exception:
    """For an error of a handler's own call, which is an interrupt to the call around it."""
    error.__dict__["_foreign"] = True
    return error


def is_foreign(error: BaseException) -> bool:
    """Whether the model's code has raised it, as a signal handler may at any point of a call."""
    if "_foreign" in error.__dict__:
        return True
    frames = [frame for frame, _ in walk_tb(error.__traceback__)]
    module = frames[-1].f_globals.get("__name__", "") if frames else "gridlink"
    return module.partition(".")[0] not in ("gridlink", "socket", "pathlib", "glob", "numpy")


def pass_on_interrupt(error: BaseException) -> None:
    """A watchdog's error may be of any kind, and then says nothing of the system or the data."""
    of_system = isinstance(error, ConnectionError) or getattr(error, "errno", 0) == errno.ENOMEM
    if not of_system and is_foreign(error):
        raise error


@contextmanager
def suppress_os_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        pass_on_interrupt(error)


def warn(text: str, *values: object) -> None:
    """`logging` swallows an exception that a signal's handler raises while it writes."""
    without_signals(lambda: logging.getLogger("gridlink").warning(text, *values))
