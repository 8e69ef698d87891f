"""What a run's folder records of its past for the archive: its parent, and earlier attributes.

The archiver may write a file in a later job than the one that put its steps.
"""

from collections.abc import Sequence
from pathlib import Path

import msgspec
from msgspec import Struct

from gridlink.errors import ConfigError
from gridlink.util.durable import write_whole

_FILE = "provenance.json"
Attributes = dict[str, str | int | float]


class EarlierAttributes(Struct, frozen=True):
    attributes: Attributes
    until: int
    """The run's last cut when they were edited. The puts before it were made under them."""
    rewinds: int
    """How many the run had had by then. A later one takes `until` back with it."""


class Provenance(Struct, frozen=True):
    parent: str = ""
    """The `run_id` of the run from which this was branched, if that had one."""
    branched_at: int | None = None
    earlier: tuple[EarlierAttributes, ...] = ()
    """The oldest first."""

    def earlier_at(self, put: int, rewinds: Sequence[int]) -> EarlierAttributes | None:
        """Those under which that put was made, unless they are the present ones."""
        found = (each for each in self.earlier if put < min([each.until, *rewinds[each.rewinds :]]))
        return next(found, None)

    def write(self, folder: Path) -> None:
        write_whole(folder / _FILE, msgspec.json.encode(self), 0o666)


def provenance_of(folder: Path) -> Provenance:
    try:
        return msgspec.json.decode((folder / _FILE).read_bytes(), type=Provenance)
    except (FileNotFoundError, NotADirectoryError):
        return Provenance()
    except msgspec.DecodeError:
        raise ConfigError(
            f"{folder / _FILE} is damaged. Restore it. Or remove it, and the archive's files will "
            "have the present attributes, and name no parent."
        ) from None
