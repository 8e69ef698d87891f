"""The finished files of one input in one folder. Users may move or compress them at any time."""

import filecmp
import logging
import os
import re
from collections.abc import Sequence
from contextlib import AbstractContextManager, nullcontext, suppress
from pathlib import Path
from typing import Any, NamedTuple

from numpy.typing import NDArray

from gridlink.apps.archive.chunks import differ_only_in_form
from gridlink.apps.archive.dataset import dataset
from gridlink.util.durable import make_folder, sync_folder
from gridlink.util.exclusive import unused

log = logging.getLogger(__name__)
Record = dict[str, NDArray[Any]]
"""By variable, one read's values as they are stored."""


class Move(NamedTuple):
    source: Path
    to: Path
    is_whole: bool = True
    """Or else only a store's last records have gone."""


class Series:
    def __init__(self, input: str, folder: Path, rewound: Path) -> None:
        self._pattern = re.compile(rf"{re.escape(input)}_-?\d{{4,}}-\d\d(-\d\d(T\d{{6}})?)?\.nc")
        self._folder, self._rewound = folder, rewound

    def names(self, first: str = "") -> list[str]:
        """In order of time, from that name on."""
        found = filter(self._pattern.fullmatch, (file.name for file in self._folder.glob("*")))
        return sorted((name for name in found if order(name) >= order(first)), key=order)

    def ends_from(self, time: int) -> dict[str, int]:
        """In order, those whose bounds are known to end then or later, each with its end."""
        found = {}
        for name in reversed(self.names()):
            if (end := self.end_of(name)) is not None:
                if end < time:
                    break
                found[name] = end
        return dict(reversed(found.items()))

    def end_of(self, name: str) -> int | None:
        """None if the file cannot be read."""
        with suppress(OSError, RuntimeError, IndexError), dataset(self._folder / name) as file:
            return int(file["time_bnds" if "time_bnds" in file.variables else "time"][:].max())
        return None

    def written(self) -> dict[str, int]:
        """In order, when each file was last changed, in nanoseconds."""
        return {name: (self._folder / name).stat().st_mtime_ns for name in self.names()}

    def contradicts(self, draft: Path, name: str) -> bool:
        """Whether a file has the name already, and other contents."""
        if not (file := self._folder / name).exists() or filecmp.cmp(draft, file, False):
            return False
        return not differ_only_in_form(draft, file)

    def record(self, name: str) -> Record:
        """Empty if the file cannot be read."""
        with suppress(OSError, RuntimeError), dataset(self._folder / name) as file:
            return {n: each[:] for n, each in file.variables.items() if "time" in each.dimensions}
        return {}

    def file(self, name: str) -> AbstractContextManager[Path]:
        return nullcontext(self._folder / name)

    def publish(self, draft: Path, name: str) -> None:
        """A file that has the name already is taken back, unless it has the same contents.

        It then stays as it is, with the logbook of the job that first wrote it.
        """
        if not self._folder.exists():
            make_folder(self._folder)
        if self.contradicts(draft, name):
            self.take_back([name])
        if (self._folder / name).exists():
            draft.unlink()
        else:
            draft.replace(self._folder / name)
        sync_folder(self._folder)

    def insert(self, draft: Path, name: str) -> None:
        """Add a file that later ones may follow already."""
        self.publish(draft, name)

    def take_back(self, names: Sequence[str]) -> list[Move]:
        moves: list[Move] = []
        if not names:
            return moves
        make_folder(self._rewound)
        for name in names:
            with suppress(FileNotFoundError):
                file = self._folder / name
                moves.append(Move(file, file.rename(unused(self._rewound / name))))
        sync_folder(self._rewound)
        sync_folder(self._folder)
        tell_of_going_back(names[0], self._rewound, len(names))
        return moves


def tell_of_going_back(name: str, rewound: Path, count: int) -> None:
    stem, folder = name.removesuffix(".nc"), os.path.normpath(rewound)
    log.warning("The run has gone back to %s. Reads moved to %s: %d", stem, folder, count)


def order(name: str) -> list[int]:
    """Sorts the names of one series by time, though years may be negative or pass 9999."""
    return [int(number) for number in re.findall(r"(?<=_)-\d+|\d+", name)]
