"""Tells what this history of a run wrote outside its folder from what another history did.

A writer's life notes a random name in the run's folder, and signs its work with it. A backup or a
copy of the folder lacks the names of the lives that came after it. `place` is the folder's own id.

Where machines share no folder, one of them may have an old disk while the run has not gone back.
There a life's name also says in which of the run's starts it began, and the run's records decide.
"""

import os
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from gridlink.util.durable import make_folder, sync_folder, write_whole
from gridlink.util.own_files import ONLY_OWNER_WRITES


class Course(Struct, frozen=True):
    """What the run's records tell of its past."""

    starts: tuple[str, ...]
    reached: tuple[int, int]
    """How many rewinds there were, and the checkpoint that all producers have."""
    broken_off: dict[str, tuple[int, int]] = {}
    """What had been `reached` in each start that no stop has ended."""

    def has_abandoned(self, start: str, seen: Sequence[str]) -> bool:
        """`seen` are the starts that the records had in that one, or later.

        They forget their oldest, but none after one that they still have.
        """
        is_lacking = start in seen and start not in self.starts
        return is_lacking and bool({*seen[: seen.index(start)]} & {*self.starts})


def begin_life(folder: Path, place: str) -> str:
    """Gives its name, which is empty if it may not write to the folder."""
    if place and os.access(folder, os.W_OK):
        with suppress(PermissionError):
            make_folder(notes := folder / "lives" / place, ONLY_OWNER_WRITES, within=folder)
            name = "_".join([*_starts(folder)[-1:], os.urandom(8).hex()])
            (notes / name).touch()
            sync_folder(notes)
            return f"{place}-{name}"
    return ""


def note_starts(folder: Path, starts: Sequence[str]) -> None:
    """Those that the run's records have, in order. They keep only the latest."""
    noted = _starts(folder)
    if noted[-len(starts) :] != [*starts]:
        with suppress(PermissionError):
            make_folder(folder / "lives", ONLY_OWNER_WRITES, within=folder)
            names = [*(each for each in noted if each not in starts), *starts]
            write_whole(folder / "lives" / "starts", "\n".join(names).encode(), 0o644)


def _starts(folder: Path) -> list[str]:
    with suppress(FileNotFoundError):
        return (folder / "lives" / "starts").read_text().split()
    return []


def start_of(life: str) -> str:
    """Empty where the run's folder is shared."""
    return life.partition("-")[2].rpartition("_")[0]


def has_start(folder: Path, start: str) -> bool:
    """Whether the run's records have told the folder of it."""
    return start in _starts(folder)


def _is_of_this_history(folder: Path, life: str) -> bool:
    return bool(start := start_of(life)) and has_start(folder, start)


def note_progress(folder: Path, life: str, time: int) -> None:
    write_whole(_note(folder, life), str(time).encode(), 0o644)


def progress(folder: Path, life: str) -> int | None:
    """The last time that was noted, or -1. None if the folder cannot speak for that life."""
    return None if _is_of_this_history(folder, life) else noted_progress(folder, life)


def noted_progress(folder: Path, life: str) -> int | None:
    with suppress(FileNotFoundError, ValueError):
        return int(_note(folder, life).read_bytes() or -1)
    return None


def _note(folder: Path, life: str) -> Path:
    return folder.joinpath("lives", *life.split("-"))


def is_abandoned(folder: Path, place: str, life: str) -> bool:
    """Machines that share no run folder know only of their own lives."""
    if not place or _is_of_this_history(folder, life):
        return False
    theirs, _, name = life.partition("-")
    notes = folder / "lives" / theirs
    return (theirs == place or notes.exists()) and not (notes / name).exists()


def doubt_lives(folder: Path) -> None:
    """The folder has come from elsewhere in mid-job, and its lives may have gone on there."""
    if lives := [f"{note.parent.name}-{note.name}" for note in folder.glob("lives/*/*")]:
        write_whole(folder / "lives" / "doubted", "\n".join(lives).encode(), 0o644)


def may_have_gone_on(folder: Path, place: str, life: str) -> bool:
    """Whether that life may have written what the folder's history lacks."""
    doubted = folder / "lives" / "doubted"
    is_doubted = doubted.exists() and life in doubted.read_text().split()
    return is_doubted or is_abandoned(folder, place, life)
