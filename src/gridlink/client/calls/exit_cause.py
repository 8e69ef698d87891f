"""What a rank that leaves on an error tells the ranks that wait for it."""

import sys
from collections.abc import Iterator
from traceback import walk_tb
from types import FrameType

from gridlink.errors import Deadlock, EndOfStream, GridlinkError, OutOfRange, ReplayMismatch
from gridlink.wire.report import Failure

_PASSED_ON = ("PeerLost", "PeerStalled", "Deadlock", "EndOfStream", "DataLost", "ConfigError")
_INCURABLE = (Deadlock, OutOfRange, ReplayMismatch)
"""A supervisor must know of these, even if the model wraps them, or exits as it handles them."""
_LONGEST_CHAIN = 16


def is_unwinding() -> bool:
    """Whether the caller runs on account of an exception, as in `finally`, and may be crashing."""
    error = sys.exception()
    if isinstance(error, SystemExit) and not (error.code or _is_from_handler(error)):
        error = error.__context__
    return not isinstance(error, EndOfStream | None)


def _is_from_handler(error: BaseException) -> bool:
    """A signal's handler is known by its argument: the frame that it has interrupted."""
    values = (each for frame, _ in walk_tb(error.__traceback__) for each in frame.f_locals.values())
    arguments = (each for value in values for each in (value if type(value) is tuple else [value]))
    return any(type(each) is FrameType for each in arguments)


def _chain(error: BaseException | None) -> Iterator[BaseException]:
    for _ in range(_LONGEST_CHAIN):
        if error is not None:
            yield error
            error = error.__cause__ or error.__context__


def exit_cause(error: BaseException | None) -> Failure:
    """Only an error whose root cause lies with another rank is passed on as it is."""
    if error is None:
        return Failure("abort()", "it is gone without a close")
    error = next((each for each in _chain(error) if isinstance(each, _INCURABLE)), error)
    kind, text = type(error).__name__, str(error)[:2000]
    if isinstance(error, GridlinkError) and kind in _PASSED_ON:
        text = text.partition("): ")[2] or text  # without the call that the link put before it
        return Failure(kind, text, error.component, error.rank, error.time)
    return Failure(kind, text)
