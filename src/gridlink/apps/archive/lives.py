"""Tells the cells that this history of a run wrote from those that a restored backup abandoned.

Both have the same run identity, and a rank cannot compare another's cells. So each life of a rank
notes a random name in the run's folder, and signs its share of a draft with it. A backup lacks the
names of the lives that came after it.
"""

import os
from contextlib import suppress
from pathlib import Path

from gridlink import RunHandle
from gridlink.apps.archive.series import make_folder
from gridlink.util.durable import sync_folder


class Lives:
    def __init__(self, handle: RunHandle) -> None:
        self._handle, self._place = handle, ""
        self.own = ""
        """Empty in a replay, and for a guest that may not write to the run's folder."""

    def begin(self) -> None:
        self._place, name = self._handle.folder_id, os.urandom(8).hex()
        if self._place and os.access(self._handle.path, os.W_OK):
            with suppress(PermissionError):
                make_folder(notes := self._handle.path / "archive-lives" / self._place)
                (notes / name).touch()
                sync_folder(notes)
                self.own = f"{self._place}-{name}"

    def sign(self, folder: Path) -> None:
        """Leave this life's name beside the files that it has written."""
        if self.own:
            (folder / f"{self.own}.{self._handle.crossing}.life").touch()

    def has_a_twin(self, folder: Path) -> bool:
        """Whether the run has also gone on from another file system: it was copied, not moved."""
        signed, own = (
            (file.name.split(".") for file in folder.glob("*.life")),
            self._handle.crossing,
        )
        return any(crossing != own and self.is_abandoned(life) for life, crossing, _ in signed)

    def is_abandoned(self, life: str) -> bool:
        """Machines that share no run folder know only of their own lives."""
        if not self._place:
            return False
        place, _, name = life.partition("-")
        notes = self._handle.path / "archive-lives" / place
        return (place == self._place or notes.exists()) and not (notes / name).exists()
