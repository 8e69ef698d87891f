"""Under a plain `mpirun`, nobody tells us how the job ended. So each rank reports its own exit.

Before the restart files change, every rank leaves a mark, which it removes if it exits with 0.
Whoever removes the last confirms the new files. A rank that is killed, or fails, leaves its mark.
"""

import os
from pathlib import Path

from gridlink.oasis import restarts
from gridlink.oasis.mpi import Comm

MARKS = "ranks-to-exit"
"""A folder in the run's."""
FAILURE = "failure"
"""A file beside it. Only the last rank fails by it, so that `mpirun` cuts no model short."""


class ExitMark:
    def __init__(self, run_folder: Path, home: Path, rank: int) -> None:
        self._path, self._home, self._pid = run_folder / MARKS / str(rank), home, os.getpid()
        self._path.touch()

    def report(self, status: int) -> str:
        """Tells the last rank why the job has failed all the same, if it has."""
        if status or os.getpid() != self._pid:  # A child of the rank does not speak for it.
            return ""
        try:
            self._path.unlink()
            self._path.parent.rmdir()  # Unlike a listing, this is never stale on a shared disk.
        except OSError:
            return ""
        restarts.confirm(self._home)
        note = self._path.parent.with_name(FAILURE)
        return note.read_text() if note.exists() else ""


def mark_all(everyone: Comm, folders: list[Path]) -> ExitMark | None:
    """Ranks that made a run give its folder and the job's. The uncoupled ones learn them here."""
    everyone.meet()
    given = everyone.gather(list(map(str, folders)), list[str])
    if not (agreed := everyone.broadcast(next(filter(None, given), []), list[str])):
        return None
    mark = ExitMark(Path(agreed[0]), Path(agreed[1]), everyone.rank)
    everyone.meet()
    return mark
