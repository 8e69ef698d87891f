"""A rank that dies of an exception leaves a note, for a supervisor from which a pipe hides that.

The brokers cannot say it: a link ends in `finally` or `with`, before it is known whether anything
will catch the error.
"""

import atexit
import os
import sys
from contextlib import suppress
from pathlib import Path

from gridlink.errors import EndOfStream, RunStopped, StepReleased
from gridlink.wire.folder import RunFolder

START = "GRIDLINK_START"
"""The variable that names one start of a task."""
_endings: dict[Path, bool] = {}
"""By note, the ranks whose links ended during an exception, and whether that was a failing exit."""


def _notes(folder: RunFolder, component: str) -> Path:
    return folder.log_file(component).with_suffix(".uncaught")


def watch(folder: RunFolder, component: str, rank: int) -> None:
    """Called as a link ends."""
    note = _notes(folder, component) / f"{rank}.{os.environ.get(START, '')}"
    error = sys.exception()
    if error is None and not hasattr(sys, "last_value"):
        _endings.pop(note, None)
    else:
        _endings[note] = isinstance(error, SystemExit) and bool(error.code)


def take(folder: RunFolder, component: str, rank: int | None, start: str = "") -> dict[int, str]:
    """The names of the errors that this rank, or any, has died of. Their notes are removed.

    A rank of an earlier start may outlive its launcher, and leave a note that does not count.
    """
    found = {}
    with suppress(OSError, ValueError):
        for note in _notes(folder, component).glob("*" if rank is None else f"{rank}.*"):
            number, _, its_start = note.name.partition(".")
            if its_start in (start, ""):  # A launcher may not pass the variable on.
                found[int(number)] = note.read_text()
            note.unlink()
    return found


def _fatal_error() -> str:
    """Its name. Tk and consoles also record errors, which have not reached the outermost frame."""
    error, trace = getattr(sys, "last_value", None), getattr(sys, "last_traceback", None)
    if not trace or trace.tb_frame.f_back:
        return ""
    is_an_end = isinstance(error, EndOfStream | RunStopped | StepReleased)
    return "" if is_an_end else type(error).__name__


def _leave_notes() -> None:
    for note, has_failed in _endings.items():
        if error := _fatal_error() or "SystemExit" * has_failed:
            with suppress(OSError):
                note.parent.mkdir(0o700, exist_ok=True)
                note.write_text(error)


atexit.register(_leave_notes)
os.register_at_fork(after_in_child=_endings.clear)
