"""Reads the notes by which releases up to 0.7.0 told one history of a run from another.

Each writer's life made an empty file `lives/PLACE/NAME` in the run's folder, and signed its work
with `PLACE-NAME`. From 0.7.0 on, an archiver's file held the time of its last read. A backup lacks
the later lives. A converted stretch is named after its life, so any backup can still judge it.
"""

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from gridlink.util.outside.stretches import EARLIER
from gridlink.wire.folder import RunFolder


@dataclass(frozen=True)
class EarlierFolder:
    """What a run's folder knows of the writers of those releases."""

    folder: RunFolder
    abandoned = f"{EARLIER}abandoned"
    """A start that no folder remembers."""
    nobody = "earlier"
    """A seal name that no folder has."""

    @property
    def lineage(self) -> tuple[str, ...]:
        """The `run_id` of each run that it is a copy of, and last its own."""
        is_apart = self.folder.is_apart()
        identity = self.folder.served() if is_apart else self.folder.manifest().identity
        return (*identity.copy_of, identity.run) if identity else ("",)

    @property
    def has_lives(self) -> bool:
        return (self.folder.path / "lives").exists()

    def start_of(self, life: str, read: int = -1) -> str:
        """The start that a folder remembers if it knows that the life came as far as this read."""
        return f"{EARLIER}{life}:{read}"

    def remembers(self, start: str) -> bool:
        if start in (EARLIER, self.abandoned):
            return start == EARLIER
        life, _, read = start.removeprefix(EARLIER).rpartition(":")
        return (noted := self.progress(life)) is not None and noted >= int(read)

    def progress(self, life: str) -> int | None:
        """The life's last read as the folder noted it, or -1. None if it lacks that life."""
        with suppress(FileNotFoundError, NotADirectoryError, ValueError):
            return int(self._note(life).read_bytes() or -1)
        return None

    def has_abandoned(self, life: str, seen: Sequence[str], starts: Sequence[str]) -> bool:
        """For one machine's own folder, which knows only its own lives and may be an old disk.

        A life of 0.7.0 names the start in which it began, and has `seen` the run's starts then.
        The run has `starts` now. It forgot its oldest, but none after one that it still has.
        """
        start = life.partition("-")[2].rpartition("_")[0]
        if not start:
            return self._note(life).parent.exists() and self.progress(life) is None
        known = {name or self.lineage[-1] for name in starts}
        return start in seen and start not in known and bool(known & {*seen[: seen.index(start)]})

    def _note(self, life: str) -> Path:
        return self.folder.path.joinpath("lives", *life.split("-"))
