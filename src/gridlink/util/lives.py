"""Tells what this history of a run wrote outside its folder from what another history did.

A writer's life notes a random name in the run's folder, and signs its work with it. A backup or a
copy of the folder lacks the names of the lives that came after it. `place` is the folder's own id.
"""

import os
from contextlib import suppress
from pathlib import Path

from gridlink.util.durable import make_folder, sync_folder, write_whole
from gridlink.util.own_files import ONLY_OWNER_WRITES


def begin_life(folder: Path, place: str) -> str:
    """Gives its name, which is empty if it may not write to the folder."""
    if place and os.access(folder, os.W_OK):
        with suppress(PermissionError):
            make_folder(notes := folder / "lives" / place, ONLY_OWNER_WRITES)
            (notes / (name := os.urandom(8).hex())).touch()
            sync_folder(notes)
            return f"{place}-{name}"
    return ""


def note_progress(folder: Path, life: str, time: int) -> None:
    write_whole(_note(folder, life), str(time).encode(), 0o644)


def progress(folder: Path, life: str) -> int | None:
    """The last time that was noted, or -1. None if the folder does not know that life."""
    with suppress(FileNotFoundError, ValueError):
        return int(_note(folder, life).read_bytes() or -1)
    return None


def _note(folder: Path, life: str) -> Path:
    return folder.joinpath("lives", *life.split("-"))


def is_abandoned(folder: Path, place: str, life: str) -> bool:
    """Machines that share no run folder know only of their own lives."""
    if not place:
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
