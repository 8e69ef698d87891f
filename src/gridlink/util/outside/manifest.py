"""The manifest of an archive or a recording. It is a folder, with a page for each input.

    .gridlink/manifest/INPUT.json   who holds the input, and which starts wrote its files
    .gridlink/manifest/INPUT.last   in an archive, the time of the last file

A page changes about once in a job, and is as long as the chain of jobs. Only the short second file
is written for each read.
"""

from contextlib import suppress
from os.path import normpath
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from gridlink.errors import ConfigError
from gridlink.util.checked_json import checked, with_digest
from gridlink.util.durable import make_folder, write_whole
from gridlink.util.outside.stretches import Stretch

FOLDER = ".gridlink/manifest"
_BY_UMASK = 0o666

Move = tuple[str, str, bool]
"""From where to where within the archive, and whether it is a whole file or store."""


class DamagedManifest(ConfigError):
    pass


class Holder(Struct, frozen=True):
    """The start that last wrote or moved the files."""

    start: str
    seal: str
    folder: bytes
    """Where the run's folder was."""
    place: bytes
    """Where the archive or the recording was. Either path is empty if it is not known."""


class Taking(Struct, frozen=True):
    """Files that have moved to `rewound/`. They return if a backup makes them valid again."""

    start: str
    """The run's latest, when they moved. They stay stale in the history that goes on from it."""
    stretches: list[Stretch]
    moves: list[Move]


class Page(Struct, kw_only=True):
    id: str
    """Random. The run's folder notes its progress under this name."""
    run: str
    """A hash of the token, which a run shares with its copies."""
    content: str
    """Differs whenever the files' fields, times or grid would."""
    holder: Holder
    is_guest: bool = False
    rewinds: tuple[int, ...] = ()
    """The run's, when a writer last took the page. Its work in progress has heeded those."""
    stretches: list[Stretch] = []
    """In order of time."""
    taken: list[Taking] = []
    """In order, since a writer last took the page."""
    period: int = 0
    """Between files whose lag is not known, if that is fixed."""

    def assume_lag(self, lag: int | None) -> None:
        """For the stretches whose lag is not known."""
        self.stretches = [replace(s, lag=lag) if s.lag is None else s for s in self.stretches]

    def extend(self, last: int) -> None:
        """Make the latest stretch reach to this time."""
        if self.stretches and last > self.stretches[-1].last:
            self.stretches[-1] = replace(self.stretches[-1], last=last)


def names(root: Path) -> list[str]:
    return sorted(file.stem for file in (root / FOLDER).glob("[!.]*.json"))


def read(root: Path, name: str) -> Page | None:
    file = root / FOLDER / f"{name}.json"
    try:
        page = msgspec.json.decode(checked(file.read_bytes()), type=Page)
        with suppress(FileNotFoundError):
            noted = file.with_suffix(".last").read_bytes()
            start, first, last = msgspec.json.decode(noted, type=tuple[str, int, int])
            if [(each.start, each.first) for each in page.stretches[-1:]] == [(start, first)]:
                page.extend(last)
    except (FileNotFoundError, NotADirectoryError):
        return None
    except (ValueError, msgspec.DecodeError):
        raise DamagedManifest(
            f"The manifest of {name} in {normpath(root)} is damaged. If those files are this "
            f"run's, `gridlink adopt --dir DIR {normpath(root)}` writes a new one."
        ) from None
    return page


def write(root: Path, name: str, page: Page) -> None:
    if not (folder := root / FOLDER).exists():
        make_folder(folder)
    write_whole(folder / f"{name}.json", with_digest(msgspec.json.encode(page)), _BY_UMASK)


def write_last(root: Path, name: str, stretch: Stretch | None) -> None:
    """Note how far the latest stretch reaches. With none, the page alone tells."""
    noted = (stretch.start, stretch.first, stretch.last) if stretch else ("", 0, 0)
    write_whole(root / FOLDER / f"{name}.last", msgspec.json.encode(noted), _BY_UMASK)


def has_had_page(root: Path, name: str) -> bool:
    return (root / FOLDER / f"{name}.last").exists()
