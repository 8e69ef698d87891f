"""The run of which this command speaks, by whose calendar its messages give dates."""

from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any

from gridlink.errors import GridlinkError

if TYPE_CHECKING:
    from gridlink.config.spec import RunSpec

_subject: "RunSpec | Path | None" = None


def speak_of(subject: Any) -> Any:
    """Name the `RunSpec`, or its folder. A folder is read only once a message has a model time."""
    global _subject
    _subject = subject
    return subject


def dated(text: str) -> str:
    if _subject is None or "t=" not in text:
        return text
    from gridlink.config.dated_messages import with_dates
    from gridlink.wire.folder import RunFolder

    with suppress(GridlinkError, OSError):  # The message may be that the folder holds no run.
        run = RunFolder(_subject).manifest().run if isinstance(_subject, Path) else _subject
        return with_dates(text, run)
    return text
