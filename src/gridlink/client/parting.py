"""What a rank that leaves on an error tells the ranks that wait for it."""

import sys

from gridlink.errors import EndOfStream, GridlinkError
from gridlink.wire.report import Failure

_PASSED_ON = ("PeerLost", "PeerStalled", "Deadlock", "EndOfStream", "DataLost", "ConfigError")


def is_unwinding() -> bool:
    """Whether the caller runs on account of an exception, as in `finally`, and may be crashing."""
    return not isinstance(sys.exception(), EndOfStream | None)


def parting(error: BaseException) -> Failure:
    """Only an error whose root cause lies with another rank is passed on as it is."""
    kind, text = type(error).__name__, str(error)[:2000]
    if isinstance(error, GridlinkError) and kind in _PASSED_ON:
        text = text.partition("): ")[2] or text  # without the call that the link put before it
        return Failure(kind, text, error.component, error.rank, error.time)
    return Failure(kind, text)
