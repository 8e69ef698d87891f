"""Keeps a rank that was frozen and replaced from changing a folder when it wakes.

No check before a write could, since the freeze may come between the two. No lock could either,
since the frozen process would hold it. So each life of a rank has a folder of its own, its pass,
and names every file by way of it: PASS/../../../sea.zarr. The next life removes that folder, and
the system then fails whatever the earlier one tries.

A visitor is a process that has no rank yet, so that nobody replaces it. It loses its pass if it
keeps others waiting, and then begins again.
"""

import errno
import os
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from gridlink.util.durable import make_folder, sync_file, sync_folder
from gridlink.util.exclusive import exclusively, is_locked, try_lock
from gridlink.util.file_errors import StrictPath

_PASS, _OPEN_FILE, _VISITOR = ".pass", "open", "visitor"
_PATIENCE = 10.0
"""The seconds for which one turn is awaited at first, by a visitor, for one, or for a rank of
another run."""


class Life(NamedTuple):
    run: str
    component: str
    rank: int
    ranks: int
    history: int
    generation: int
    number: int

    def excludes(self, other: "Life") -> bool:
        is_in_the_way = self.ranks != other.ranks or self.rank == other.rank
        return self.history != other.history or (
            self.component == other.component and is_in_the_way
        )

    def follows(self, other: "Life") -> bool:
        return (self.generation, self.number) > (other.generation, other.number)


class _FencedPath(StrictPath):
    def mkdir(self, mode: int = 0o777, parents: bool = False, exist_ok: bool = False) -> None:
        """Making a folder's parents must not bring a pass back."""
        if self.suffix == _PASS:
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), str(self))
        super().mkdir(mode, parents, exist_ok)


class Fence:
    def __init__(
        self,
        folder: Path,
        passes: str,
        life: Life,
        confirm: Callable[[], None],
        run_folder: Path | None = None,
    ) -> None:
        """`passes` is a path within the folder. `confirm` raises if this life has been replaced."""
        self._run_folder = run_folder and run_folder.resolve()
        self._life, self.confirm = life, confirm
        self.openings = 0
        """How often it has made its pass."""
        name = ".".join([*map(str, life), os.urandom(4).hex()]) + _PASS
        self._pass = StrictPath(folder, passes, name)
        back = os.path.relpath(folder.resolve(), self._pass.resolve())
        self.root: Path = _FencedPath(self._pass, back)
        """The folder, for as long as this life has its pass."""
        self._patience = _PATIENCE

    @property
    def is_open(self) -> bool:
        return self._pass.exists()

    def open(self) -> None:
        """At first, and if the folder was moved away. Raises if this life has been replaced.

        It is confirmed after the look, so no pass that is removed can be a later life's.
        """
        try:
            make_folder(self._pass, within=self._run_folder)
            (self._pass / "kept").touch()  # Those who tidy an archive remove empty folders.
            rivals = dict(self._rivals())
            if any(self.openings or not self._life.follows(each) for each in rivals.values()):
                self.confirm()
            for rival in rivals:
                _revoke(rival)
        except BaseException:
            _remove(self._pass)
            raise
        self.openings += 1

    def revoke(self, is_replaced: Callable[[Life], bool]) -> None:
        """Remove the passes of those ranks. A visitor needs its turn anyway."""
        for other, life in [*self._others("*.*.*")]:
            if life.run != _VISITOR and is_replaced(life):
                _revoke(other)

    @contextmanager
    def queue(self) -> Iterator[None]:
        """Lines up the many ranks that may want a turn at once, since they would keep colliding.

        It excludes nobody: whoever has waited long goes on, in case the first is frozen.
        """
        with self._pass.with_name("queue").open("ab") as file:
            pause, deadline = 0.001, time.monotonic() + _PATIENCE
            while not try_lock(file) and time.monotonic() < deadline:
                time.sleep(pause := min(2 * pause, 0.1))
            yield

    @contextmanager
    def turn(self) -> Iterator[None]:
        """A lock among those with a pass, which is lost with the pass.

        Each locks a file in its own before it looks at the others', so of two, one sees the other.
        Where files cannot be locked, nobody waits.
        """
        longest, awaited = 0.01, dict[Path, float]()
        while True:
            own = self._pass / f"{os.urandom(4).hex()}.turn"
            with own.open("wb") as file:
                is_own = try_lock(file)
                turns = self._pass.parent.glob("*/*.turn")
                taken = [each for each in turns if each != own and is_locked(each)]
                if is_own and not taken:
                    yield
                    return own.unlink()
            own.unlink()
            awaited = {each: awaited.get(each, time.monotonic()) for each in taken}
            for each, since in awaited.items():
                run = each.parent.name.partition(".")[0]
                is_visit = run == _VISITOR or run != self._life.run
                if is_visit and time.monotonic() - since > self._patience:
                    _revoke(each.parent)
                    self._patience *= 2
            time.sleep(longest * os.urandom(1)[0] / 255)
            longest = min(2 * longest, 2)

    def _rivals(self) -> Iterator[tuple[Path, Life]]:
        others = self._others(f"{self._life.run}.*")
        return ((other, life) for other, life in others if self._life.excludes(life))

    def _others(self, pattern: str) -> Iterator[tuple[Path, Life]]:
        for other in self._pass.parent.glob(pattern):
            with suppress(ValueError, TypeError):  # It is no pass.
                run, component, *numbers = other.name.split(".")[:-2]
                if other != self._pass:
                    yield other, Life(run, component, *map(int, numbers))


def as_visitor(folder: Path, passes: str, work: Callable[[Fence], None]) -> None:
    """Do `work` in a turn, through the fence it is given. It may be cut short and repeated."""
    fence = Fence(folder, passes, Life(_VISITOR, os.urandom(4).hex(), 0, 1, 0, 0, 0), lambda: None)
    while True:
        fence.open()
        try:
            with fence.turn():
                return work(fence)
        except FileNotFoundError:
            if fence.is_open:
                raise
        finally:
            _remove(fence._pass)


@contextmanager
def in_place(file: Path) -> Iterator[None]:
    """Around the opening and changing of a file, since a descriptor outlives a pass."""
    marks = [each / _OPEN_FILE for each in file.parents if each.suffix == _PASS]
    mark = marks[0] if isinstance(file, _FencedPath) else None
    if mark:
        mark.unlink(missing_ok=True)
        mark.symlink_to(file.relative_to(mark.parent))
    try:
        yield
    finally:
        if mark:
            mark.unlink()


def _revoke(given: Path) -> None:
    """Ranks may do so side by side. A file that its owner may have open is replaced by a copy."""
    revoked = given.with_suffix(".revoked")
    if given != revoked and revoked.exists():  # A refreshed backup may have both.
        _remove(given)
    with suppress(FileNotFoundError):
        given.rename(revoked)
    if (mark := revoked / _OPEN_FILE).exists():
        with exclusively(given.with_name("lock")), suppress(FileNotFoundError):
            file = (revoked / mark.readlink()).resolve()
            shutil.copy(file, copy := revoked / "copy")
            sync_file(copy)
            copy.replace(file)
            sync_folder(file.parent)
            mark.unlink()
    _remove(revoked)


def _remove(folder: Path) -> None:
    while folder.exists():
        with suppress(FileNotFoundError):
            shutil.rmtree(folder)
