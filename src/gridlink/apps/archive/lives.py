"""Tells the cells that this history of a run wrote from those that a restored backup abandoned.

Both have the same run identity, and a rank cannot compare another's cells. So each life of a rank
signs its share of a draft.
"""

from pathlib import Path

from gridlink import RunHandle
from gridlink.util.lives import begin_life, is_abandoned, may_have_gone_on


class Lives:
    def __init__(self, handle: RunHandle) -> None:
        self._handle, self._place = handle, ""
        self.own = ""
        """Empty in a replay, and for a guest that may not write to the run's folder."""

    def begin(self) -> None:
        self._place = self._handle.folder_id
        self.own = begin_life(self._handle.path, self._place)

    def sign(self, folder: Path) -> None:
        """Leave this life's name beside the files that it has written."""
        if self.own:
            (folder / f"{self.own}.{self._handle.crossing}.life").touch()

    def has_a_twin(self, folder: Path) -> bool:
        """Whether the run may also have gone on from another file system, as a copy's original."""
        signed, own = (
            (file.name.split(".") for file in folder.glob("*.life")),
            self._handle.crossing,
        )
        return any(
            crossing != own and may_have_gone_on(self._handle.path, self._place, life)
            for life, crossing, _ in signed
        )

    def is_abandoned(self, life: str) -> bool:
        return is_abandoned(self._handle.path, self._place, life)
