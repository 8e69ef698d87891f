"""Keeping a model's signals out of the places where they would go astray."""

import logging
import signal
from collections.abc import Callable


def without_signals(action: Callable[[], object]) -> None:
    """A signal that comes meanwhile is handled afterwards."""
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, ())  # Blocking may already run a handler.
    try:
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        action()
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def dies_of_sigpipe() -> bool:
    """Python ignores it, unless a script says otherwise. The C library blocks it during a call."""
    blocked = signal.SIGPIPE in signal.pthread_sigmask(signal.SIG_BLOCK, ())
    return not blocked and signal.getsignal(signal.SIGPIPE) != signal.SIG_IGN


def warn(text: str, *values: object) -> None:
    """`logging` swallows an exception that a signal's handler raises while it writes."""
    without_signals(lambda: logging.getLogger("gridlink").warning(text, *values))
