"""Takes back what a rewind abandoned of files that no archiver goes on with.

Their input may have been removed or made anew, their guest may have finished, or their archiver
may have gone to another folder. The rewinds stay unheeded there, so that an input that returns
takes back its totals. If a backup undoes the rewind first, the files are put back.
"""

import logging
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import cache, partial
from os.path import relpath
from pathlib import Path

import msgspec

from gridlink import RunHandle
from gridlink.apps.archive.folders import has_written, known_folders
from gridlink.apps.archive.place import HIDDEN, PASSES
from gridlink.apps.archive.ranks import POSITIONS, components_in
from gridlink.apps.archive.series import Move, Series
from gridlink.apps.archive.signatures import Signatures
from gridlink.apps.archive.unnoted_ends import were_open
from gridlink.apps.archive.writers import Writers, entries_in
from gridlink.apps.archive.zarr_series import ZarrSeries
from gridlink.apps.archive.zarr_store import rejoin
from gridlink.apps.consumer import Consumer
from gridlink.errors import ConfigError
from gridlink.util.durable import sync_folder, write_whole
from gridlink.util.exclusive import exclusively
from gridlink.util.fence import as_visitor

log = logging.getLogger(__name__)
_History = Callable[[], tuple[tuple[str, ...], tuple[int, ...]]]
"""As `RunHandle.history`."""
_SPARED = (
    "%s has %s from before a rewind. It is left as it is, since the run's folder was copied, moved "
    "or restored after that was written, and another folder may still have that history."
)
_ENDS_AT_THE_CUT = (
    "%s: an earlier release wrote %s, and its lag is not on record. So what ends just at the cut "
    "moves to rewound/ too. If it was read with a --lag, that much is still valid."
)


def take_back_retired(consumer: Consumer, out: Path, contents: Mapping[str, str]) -> None:
    """Before the rank joins. `contents` tells what each of its own inputs writes."""
    handle = consumer.handle
    history = partial(handle.history, consumer.run.stalled)
    _visit(handle, history, out, consumer.name, contents)
    if consumer.own_rank == 0:
        take_back_elsewhere(handle, history, consumer.name, out)


def take_back_elsewhere(
    handle: RunHandle, history: _History, archiver: str = "", out: Path | None = None
) -> None:
    """In the run's folders, but for the `out` of that `archiver`. Their faults stop no run."""
    for folder in known_folders(handle):
        try:
            if folder.exists() and not (out and out.exists() and folder.samefile(out)):
                _visit(handle, history, folder, archiver, None)
        except (OSError, ConfigError) as error:
            log.warning("%s may keep files that a rewind has abandoned: %s", folder, error)


def _visit(
    handle: RunHandle,
    history: _History,
    out: Path,
    archiver: str,
    contents: Mapping[str, str] | None,
) -> None:
    """Without `contents`, the archiver does not write here."""
    components, archivers = handle.spec().components, components_in(out / HIDDEN / POSITIONS)
    readers = {name for name, spec in components.items() if not spec.outputs}
    archivers = archivers or readers  # The earliest releases left no signs.
    present = archivers & components.keys() - {archiver} - _detached(handle)
    others = {name for each in present for name in components[each].inputs} - {*(contents or ())}
    is_own, first_heard = out.resolve().is_relative_to(handle.path.resolve()), cache(history)
    for folder in out.glob(f"{HIDDEN}/*.writers"):
        name = folder.stem
        for content, run in {(entry.content, entry.run) for entry in entries_in(folder)}:
            files = partial(_Files, name, content, run)
            goes_on = name in others or content == (contents or {}).get(name)
            has_takings = bool(files(out).takings())
            if not run or (goes_on and not has_takings):
                continue
            runs, rewinds = first_heard()
            if run not in runs[0 if is_own else -1 :]:
                continue
            signatures = Signatures(handle, folder.with_name(f"{name}-{content}"), is_own)
            is_foreign = signatures.are_a_twins() if contents else signatures.may_be_anothers()
            if has_takings and not is_foreign:
                as_visitor(out, PASSES, partial(_put_back, files, history))
            if goes_on or not files(out).unheeded(rewinds):
                continue
            if (is_open := files(out).writers.ends_are_open()) is None:
                is_open = were_open(handle, out, name, content, archivers)
            if not (taken := files(out).count_abandoned(rewinds, bool(is_open))):
                continue
            if is_foreign or not (contents or is_own or has_written(handle, out)):
                log.warning(_SPARED, out, name)
                continue
            if is_open is None and taken > files(out).count_abandoned(rewinds, True):
                log.warning(_ENDS_AT_THE_CUT, out, name)
            with exclusively(files(out).writers.lock, shared=True):
                as_visitor(out, PASSES, partial(_take_back, files, history, bool(is_open)))


def _detached(handle: RunHandle) -> set[str]:
    """The components that will never read again, as far as a stopped run tells."""
    with suppress(ConfigError):
        if handle.stopped:
            return handle.last_detached()
    return set()


class _Taking(msgspec.Struct):
    rewinds: tuple[int, ...]
    entries: set[str]
    """The writers'. While they stay the same, nobody has gone on with the files."""
    moves: list[tuple[str, str, bool]]


class _Files:
    """Those of one input, in the archive that is reached by `root`."""

    def __init__(self, name: str, content: str, run: str, root: Path) -> None:
        self._name, self._root, self._folder = name, root, root / HIDDEN / f"{name}.writers"
        self.writers = Writers(self._folder, content, range(0), 1)
        self.writers.run = run

    def unheeded(self, rewinds: tuple[int, ...]) -> tuple[int, ...]:
        """Only a rewind proves files abandoned. A visitor's lack of one proves nothing."""
        (writers := self.writers).rewinds = rewinds
        is_known = writers.has_entries() and not writers.are_of_another_history()
        return writers.unheeded() if is_known else ()

    def abandoned(
        self, rewinds: tuple[int, ...], is_open: bool
    ) -> list[tuple[Series | ZarrSeries, list[str]]]:
        found: list[tuple[Series | ZarrSeries, list[str]]] = []
        for folder in ("", "monthly") if (cuts := self.unheeded(rewinds)) else ():
            where = self._name, self._root / folder, self._root / "rewound" / folder
            for series in Series(*where), ZarrSeries(*where, f"{self._name} at t={{}}".format):
                found.append((series, series.ending_from(min(cuts) + is_open)))
        return found

    def count_abandoned(self, rewinds: tuple[int, ...], is_open: bool) -> int:
        return sum(len(names) for _, names in self.abandoned(rewinds, is_open))

    def entries(self) -> set[str]:
        return {entry.name for entry in entries_in(self._folder)}

    def takings(self) -> list[_Taking]:
        """Those that can still be undone, in order."""
        with suppress(FileNotFoundError, msgspec.DecodeError):
            found = msgspec.json.decode(self.writers.taken.read_bytes(), type=list[_Taking])
            return [each for each in found if each.entries == self.entries()]
        return []

    def note(self, takings: list[_Taking]) -> None:
        write_whole(self.writers.taken, msgspec.json.encode(takings), 0o666)


def _take_back(at: Callable[[Path], _Files], history: _History, is_open: bool, root: Path) -> None:
    """It looks again. A live guest may have been quicker, or a rank that began the input anew."""
    files, (_, rewinds) = at(root), history()
    for series, names in files.abandoned(rewinds, is_open):
        if moves := series.take_back(names):
            paths = [(relpath(old, root), relpath(new, root), whole) for old, new, whole in moves]
            files.note([*files.takings(), _Taking(rewinds, files.entries(), paths)])


def _put_back(at: Callable[[Path], _Files], history: _History, root: Path) -> None:
    files, (_, rewinds) = at(root), history()
    takings = files.takings()
    while takings and (last := takings[-1]).rewinds != rewinds[: len(last.rewinds)]:
        for old, new, is_whole in reversed(last.moves):
            _undo(Move(root / old, root / new, is_whole))
        files.note(takings := takings[:-1])


def _undo(move: Move) -> None:
    """Unless a user has since taken either end away, or filled the place."""
    if move.to.exists() and move.source.exists() != move.is_whole:
        if move.is_whole:
            move.to.rename(move.source)
        else:
            rejoin(move.source, move.to)
        sync_folder(move.source.parent)
