"""A rank's own record of how its process ended, since a pipe or a script may hide its status.

The brokers cannot know it: a link ends in `finally` or `with`, long before the process does. A
note is a word and two process ids, to which the exit adds its status. A killed process adds
nothing, so the word is written beforehand. A missing note proves nothing, so a rank whose job
needs its note may not join without one.
"""

import atexit
import errno
import logging
import os
import re
import signal
import sys
import time
from contextlib import suppress
from functools import cache, wraps
from pathlib import Path
from typing import NamedTuple, NoReturn

from gridlink.client.calls._exit_status import append_at_exit
from gridlink.config.spec import ComponentSpec
from gridlink.errors import ConfigError, EndOfStream, GridlinkError, RunStopped, StepReleased
from gridlink.util import file_errors
from gridlink.wire.folder import RunFolder

log = logging.getLogger(__name__)

START = "GRIDLINK_START"
"""The variable that names one start of a task: its supervisor's process id, "-" and a token."""
KILLED = 128 + signal.SIGKILL
"""Stands for the status of a rank that has ended its link and has left none."""
OPEN, UNWINDING, ENDED = "open", "unwinding", "ended"
"""The link has not ended; it closed during an exception; it has ended in any other way."""
DETACHING, RAISED = "detaching:", "raised:"
"""Before the life that has closed, and before the error that the program died of."""
_ONE_PROGRAM = re.compile(
    rb"/bin/sh\0-c\0(?!.*(?<![^\s\0])(?:\.|source|eval)\s)(?:[^;&|()`!\n]|>&)*"
)
"""The arguments of a shell that runs one program, and exits with that program's status."""
_NO_ROOM = errno.ENOSPC, errno.EDQUOT
_PAUSE = 0.5
_COORDINATOR_PATIENCE = 20.0
_latest: dict[Path, "ExitNote"] = {}
"""Those of this process's last link as each rank."""


class Ending(NamedTuple):
    word: str
    status: int | None
    """None if the process still runs, was killed, or left by C's `_exit`."""
    pid: int = 0
    bearer: int = 0
    """The outermost process whose exit status is known to be this rank's."""


class ExitNote:
    def __init__(self, folder: RunFolder, component: str, rank: int, spec: ComponentSpec) -> None:
        self._path = _notes(folder, component).absolute() / f"{rank}.{os.environ.get(START, '')}"
        if not (earlier := _latest.get(self._path)):
            append_at_exit(os.fsencode(self._path))
        self._word: str = earlier._word if earlier else ""
        self.is_orderly = False
        """Whether the link has closed, and not during an exception."""
        _latest[self._path] = self
        self._is_pooled, self._spec = _is_worker(), spec
        if self._is_pooled:
            self.say("")
        elif not self.say(OPEN) and _insist(folder, component, spec, self._path):
            self._word = OPEN
        if os.path.isdir(self._path.parent):  # It is supervised, even if its launcher drops START.
            _watch_quick_exits()

    def closing(self, life: int, unwinding: bool, detaches: bool) -> bool:
        """Before the brokers hear of it. False if a crash that follows might go unnoticed."""
        self.is_orderly = not unwinding
        if self._is_pooled or not (unwinding or detaches):
            return self.is_orderly
        return self.say(UNWINDING if unwinding else f"{DETACHING}{life}") or self.is_orderly

    def end(self) -> None:
        if self._word == OPEN:
            self.say(ENDED)

    def say(self, word: str) -> bool:
        try:
            if word:
                _write(self._path, word)
            elif self._word:
                self._path.unlink(missing_ok=True)
        except OSError:
            if _is_excused(self._spec):
                with suppress(OSError):  # A note without a status would mean a kill.
                    self._path.unlink()
            return False
        self._word = word
        return True

    def add_status(self, status: int) -> None:
        """Do what the C library's `exit` would have done to the note."""
        with suppress(OSError):
            if status or self._word:
                self._path.touch(0o600)
                with self._path.open("a") as file:
                    file.write(f" {status}")


def require_room(folder: RunFolder, component: str, rank: int, spec: ComponentSpec) -> None:
    """Raise `ConfigError` if the job needs this rank's note, and the rank cannot write one.

    It comes before the join, so that the rank counts as missing whatever status its command gives.
    """
    trial = _notes(folder, component) / f"trial.{rank}"
    if spec.command and _insist(folder, component, spec, trial):
        with suppress(OSError):
            trial.unlink()


def read(folder: RunFolder, component: str, rank: int | None, start: str) -> dict[int, Ending]:
    """Of this rank, or of any. One of an earlier start may have outlived its launcher."""
    found = {}
    for note in _notes_of(folder, component, rank):
        number, _, its_start = note.name.partition(".")
        with suppress(OSError, ValueError):
            if its_start in (start, "") and (text := note.read_text()):  # Launchers may drop it.
                head, *statuses = text.split(" ")
                word, *pids = head.split("@")
                status = int(statuses.pop()) if statuses else None
                # A script may run several programs, and the word is then an earlier one's.
                found[int(number)] = Ending("" if statuses else word, status, *map(int, pids[:2]))
    return found


def clear(folder: RunFolder, component: str, rank: int | None) -> None:
    """It makes the notes' folder too, so that only supervised ranks leave any."""
    with suppress(OSError):
        _make_folders(folder, component)
    for note in _notes_of(folder, component, rank):
        with suppress(OSError):
            note.unlink()


def _make_folders(folder: RunFolder, component: str) -> None:
    for each in (notes := _notes(folder, component)).parent, notes:
        each.mkdir(0o700, exist_ok=True)


def _notes(folder: RunFolder, component: str) -> Path:
    return folder.path / "exits" / component


def _notes_of(folder: RunFolder, component: str, rank: int | None) -> list[Path]:
    with suppress(OSError):
        return list(_notes(folder, component).glob("*" if rank is None else f"{rank}.*"))
    return []


def _write(path: Path, word: str) -> None:
    """Write over the old note, so that it keeps its room on a full disk."""
    path.touch(0o600)
    with path.open("r+") as file:
        file.write(f"{word}@{os.getpid()}@{_bearer()}")
        file.truncate()


def _insist(folder: RunFolder, component: str, spec: ComponentSpec, path: Path) -> bool:
    """Write a first note, or raise `ConfigError`. Gives False if the job can do without it.

    A full or stalled file system is given time to recover.
    """
    if not (START in os.environ or os.path.isdir(path.parent)) or _is_excused(spec):
        return False
    deadline = 0.0
    while True:
        try:
            if deadline:  # The supervisor may have met the same trouble.
                _make_folders(folder, component)
            _write(path, OPEN)
            return True
        except OSError as error:
            may_pass = file_errors.is_outage(error) or error.errno in (*_NO_ROOM, errno.ENOENT)
            if not deadline and not _is_supervised(folder, component):
                return False
            if not may_pass or 0 < deadline < time.monotonic():
                raise ConfigError(
                    f"This rank cannot write to {path.parent} ({error.strerror}), so its job "
                    "could not tell whether it ends well. Let it write there. Or let its command "
                    f"pass every failure on, and add {KILLED} to `ok_statuses`."
                ) from None
            if not deadline:
                deadline = time.monotonic() + file_errors.PATIENCE
                log.warning("Waiting up to %.0f s to write: %s", file_errors.PATIENCE, error)
        time.sleep(_PAUSE)


def _is_supervised(folder: RunFolder, component: str) -> bool:
    """Whether a supervisor has started the component. An earlier job may have left the folder."""
    from gridlink.client import admin  # A rank that can write need not load it.

    try:
        view = admin.browse(folder, _COORDINATOR_PATIENCE)
    except GridlinkError:
        return START in os.environ
    return bool(view.components[component].supervised(view.run))


def _is_excused(spec: ComponentSpec) -> bool:
    """Whether the run file accepts a rank without a status, or its command's is the rank's own."""
    if spec.optional or spec.is_ok(KILLED):
        return True
    with suppress(OSError):
        parent = Path(f"/proc/{_bearer()}/stat").read_bytes().rpartition(b")")[2].split()[1]
        return os.environ.get(START, "").startswith(f"{int(parent)}-")
    return False


def _is_worker() -> bool:
    """Whether it is a daemon of `multiprocessing`, as a pool's workers are.

    Its parent kills such a process once the work is done, which is no crash.
    """
    module = sys.modules.get("multiprocessing")
    return bool(module and module.current_process().daemon)


def _bearer() -> int:
    """This process, or its parent if that is a shell which only passes its status on."""
    with suppress(OSError):
        parent = os.getppid()
        if _ONE_PROGRAM.fullmatch(Path(f"/proc/{parent}/cmdline").read_bytes()):
            return parent
    return os.getpid()


@cache
def _watch_quick_exits() -> None:
    """Have `os._exit` note its status. It runs no handler, and so would pass for a kill."""
    quick_exit = os._exit

    @wraps(quick_exit)
    def noted_exit(status: int) -> NoReturn:
        try:
            for note in list(_latest.values()):
                note.add_status(status & 255)
        finally:
            quick_exit(status)

    os._exit = noted_exit


def _note_fatal_error() -> None:
    """Tk and consoles also record errors, which have not reached the outermost frame.

    If a program dies of the end of its streams, only its status counts.
    """
    error, trace = getattr(sys, "last_value", None), getattr(sys, "last_traceback", None)
    if trace and not trace.tb_frame.f_back:
        for note in _latest.values():
            if isinstance(error, EndOfStream | RunStopped | StepReleased):
                note.say(ENDED)
            elif not note.is_orderly:
                note.say(RAISED + type(error).__name__)


atexit.register(_note_fatal_error)
os.register_at_fork(after_in_child=_latest.clear)
