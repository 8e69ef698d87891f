"""A rank's own word on how its process ended, for a supervisor from which a pipe hides that.

The brokers cannot say it: a link ends in `finally` or `with`, before it is known whether anything
will catch the error. A note is a word, to which the process's exit adds its status. A killed one
adds nothing, so the word is written beforehand.
"""

import atexit
import os
import sys
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from gridlink.client.calls._exit_status import append_at_exit
from gridlink.config.command_status import is_only_python
from gridlink.errors import EndOfStream, RunStopped, StepReleased
from gridlink.wire.folder import RunFolder

START = "GRIDLINK_START"
"""The variable that names one start of a task."""
OPEN, UNWINDING, AT_END = "open", "unwinding", "at-end"
"""The link has not ended; it closed during an exception; the program died of its streams' end."""
DETACHING, RAISED = "detaching:", "raised:"
"""Before the life that has closed, and before the error that the program died of."""
_latest: dict[Path, "ExitNote"] = {}
"""Those of this process's last link as each rank."""


class Ending(NamedTuple):
    word: str
    status: int | None
    """None if the process still runs, was killed, or left by `_exit`."""


class ExitNote:
    def __init__(self, folder: RunFolder, component: str, rank: int, command: str) -> None:
        self._path = _notes(folder, component).absolute() / f"{rank}.{os.environ.get(START, '')}"
        if not (earlier := _latest.get(self._path)):
            append_at_exit(os.fsencode(self._path))
        self._word: str = earlier._word if earlier else ""
        self.is_orderly = False
        """Whether the link has closed, and not during an exception."""
        _latest[self._path] = self
        may_be_hidden = START in os.environ and not is_only_python(command)
        self._leaves_no_status = may_be_hidden and _is_worker()
        self.say(OPEN if may_be_hidden and not self._leaves_no_status else "")

    def closing(self, life: int, unwinding: bool, detaches: bool) -> bool:
        """Before the brokers hear of it. False if a crash that follows might go unnoticed."""
        self.is_orderly = not unwinding
        if self._leaves_no_status:
            return self.is_orderly
        word = UNWINDING if unwinding else f"{DETACHING}{life}" * detaches
        return self.say(word) or self.is_orderly

    def end(self) -> None:
        if self._word == OPEN:
            self.say("")

    def say(self, word: str) -> bool:
        try:
            if word:
                self._path.touch(0o600)
                self._path.write_text(word)
            elif self._word:
                self._path.unlink(missing_ok=True)
        except OSError:
            return False
        self._word = word
        return True


def read(folder: RunFolder, component: str, rank: int | None, start: str) -> dict[int, Ending]:
    """Of this rank, or of any. One of an earlier start may have outlived its launcher."""
    found = {}
    for note in _notes_of(folder, component, rank):
        number, _, its_start = note.name.partition(".")
        with suppress(OSError, ValueError):
            if its_start in (start, ""):  # A launcher may not pass the variable on.
                word, *statuses = note.read_text().split(" ")
                status = int(statuses.pop()) if statuses else None
                # A script may run several programs, and the word is then an earlier one's.
                found[int(number)] = Ending("" if statuses else word, status)
    return found


def clear(folder: RunFolder, component: str, rank: int | None) -> None:
    """It makes the notes' folder too, so that only supervised ranks leave any."""
    with suppress(OSError):
        for each in (notes := _notes(folder, component)).parent, notes:
            each.mkdir(0o700, exist_ok=True)
    for note in _notes_of(folder, component, rank):
        with suppress(OSError):
            note.unlink()


def _notes(folder: RunFolder, component: str) -> Path:
    return folder.path / "exits" / component


def _notes_of(folder: RunFolder, component: str, rank: int | None) -> list[Path]:
    with suppress(OSError):
        return list(_notes(folder, component).glob("*" if rank is None else f"{rank}.*"))
    return []


def _is_worker() -> bool:
    """One of `multiprocessing` always leaves by `_exit`, which would pass for a kill."""
    module = sys.modules.get("multiprocessing")
    return bool(module and module.parent_process())


def _note_fatal_error() -> None:
    """Tk and consoles also record errors, which have not reached the outermost frame."""
    error, trace = getattr(sys, "last_value", None), getattr(sys, "last_traceback", None)
    if trace and not trace.tb_frame.f_back:
        is_an_end = isinstance(error, EndOfStream | RunStopped | StepReleased)
        for note in _latest.values():
            if is_an_end or (note.is_orderly and isinstance(error, BrokenPipeError)):
                note.say(AT_END)
            elif not note.is_orderly:
                note.say(RAISED + type(error).__name__)


atexit.register(_note_fatal_error)
os.register_at_fork(after_in_child=_latest.clear)
