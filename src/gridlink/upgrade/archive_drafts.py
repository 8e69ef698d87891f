"""Finishes the drafts that an archiver of 0.3.0 to 0.5.0 left.

Its ranks did not wait for each other, so a draft may be the only copy of the cells of a rank that
was ahead. The ranks that were behind add theirs as they catch up. Once all have written a file
together, the drafts are removed, and this has no more to do in that folder.

A draft is a folder with the file's `data`, a note of its form, and a mark for each band in it.
"""

import fcntl
import logging
import os
import re
import shutil
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import suppress
from itertools import pairwise, starmap
from pathlib import Path
from typing import BinaryIO, Protocol

from gridlink.errors import ConfigError, DataLost
from gridlink.util.durable import make_folder, sync_folder

log = logging.getLogger(__name__)
_MARK = re.compile(r"(\d+)-(\d+)(?:\.(\w+))?\.(?:re)?written")
_ENTRY = re.compile(r"\w+\.(\w*)\.(\d+)\.(\d+)\.(-?\d+)\.\d+")
_MOST_HEADER = 1 << 20

Extents = Iterable[tuple[int, bytes]]


class Layout(Protocol):
    record_at: int
    padding: int
    size: int

    def form(self, record_at: int) -> str: ...

    def opening(self, cells: range) -> Extents: ...

    def blank(self, names: Collection[str], cells: range) -> Extents: ...


class StoredDrafts:
    def __init__(self, work: Path, changed: Callable[[str], Collection[str]]) -> None:
        """Of the input with this `work` folder. `changed` gives the fields that lost a meaning."""
        self._work, self._out, self._changed = work, work.parent.parent, changed
        self._input = work.name.rpartition("-")[0]

    def exist(self) -> bool:
        """If so, a rank may also have died between a get and its writing."""
        return (self._work / "steps").exists()

    def refuse_leaving(self, run: Path, archiver: str, names: Iterable[str]) -> None:
        """If another folder of this run awaits these files. The `archiver` is COMPONENT.RUN_ID."""
        kept = run / "archive-folders"
        notes = [*(kept / archiver).glob("*.path"), *(kept / "@places").glob("*.path")]
        folders = ["archive", *(os.fsdecode(note.read_bytes()) for note in notes)]
        for name in () if self.exist() else names:
            for folder in (run / each for each in folders if not (run / each / name).exists()):
                for draft in folder.glob(f"{self._work.parent.name}/*/steps/{name}.draft"):
                    if _is_owed(draft):
                        raise ConfigError(
                            f"An earlier release left {folder / name} half written. Run one more "
                            f"job with --out {folder}; or, to do without it, remove {draft.parent}."
                        )

    def bands(self, cells: range) -> Iterator[tuple[range, int, bool]]:
        """These cells, cut where earlier ranks' were. A rank over land may have been left behind.

        Each has the last read begun for it, and whether it was then known to have no sources.
        """
        files = self._work.with_name(f"{self._input}.writers").glob("*") if self.exist() else ()
        found = filter(None, (_ENTRY.fullmatch(file.name) for file in files))
        entries = [(range(int(e[2]), int(e[3])), int(e[4]), e[1] == "blank") for e in found]
        edges = {edge for band, *_ in entries for edge in (band.start, band.stop) if edge in cells}
        for band in starmap(range, pairwise(sorted(edges | {cells.start, cells.stop}))):
            if begun := [entry[1:] for entry in entries if band.start in entry[0]]:
                yield band, *max(begun)

    def add(
        self, file: Path, band: range, extents: Extents, layout: Layout, meaning: str, again: bool
    ) -> None:
        """Durably. A file that is written `again` may have been finished, and moved away."""
        kind = "steps" if file.parent == self._out else "months"
        draft = self._work / kind / f"{file.name}.draft"
        if file.exists() or _is_finished(draft):
            return
        make_folder(draft)
        shift = _record_at(draft, layout) - layout.record_at
        with open(os.open(draft / "data", os.O_RDWR | os.O_CREAT, 0o666), "r+b") as data:
            with suppress(OSError):  # NFS needs it, as for any draft.
                fcntl.lockf(data, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, band.start)
            _write(data, ((at + shift, content) for at, content in extents))
        own = draft / f"{band.start}-{band.stop}.{meaning}.{'re' * again}written"
        sync_folder(draft)
        own.touch()
        for mark in set(draft.glob(f"{band.start}-{band.stop}.*written")) - {own}:
            mark.unlink(missing_ok=True)
        sync_folder(draft)
        if _covers(draft, range(layout.size)):
            self._publish(draft, file, layout, shift)

    def _publish(self, draft: Path, file: Path, layout: Layout, shift: int) -> None:
        """Under today's header, and without what an edit has since given another meaning."""
        whole = draft / os.urandom(4).hex()
        with (draft / "data").open("rb") as data, whole.open("wb") as copy:
            _write(copy, layout.opening(range(layout.size)))
            copy.seek(layout.record_at)
            data.seek(layout.record_at + shift)
            shutil.copyfileobj(data, copy)
            struck = [(self._changed(meaning), band) for band, meaning in _marks(draft)]
            _write(copy, (each for fields, band in struck for each in layout.blank(fields, band)))
        if any(fields for fields, _ in struck):
            log.warning("%s: fields that changed their meaning have gaps", file.name)
        _link(whole, file)
        whole.rename(draft / "finished")
        sync_folder(draft)

    def remove(self, is_due: Callable[[str], bool]) -> None:
        """No rank will add to them. Raises if that loses a file whose name `is_due`."""
        for draft in self._work.glob("steps/*.draft"):
            if is_due(draft.stem) and _is_owed(draft) and not (self._out / draft.stem).exists():
                raise DataLost(
                    f"{self._out / draft.stem} cannot be finished: some ranks have not written it, "
                    f"and the run no longer has that read. To go on without it, remove {draft}."
                )
        for kind in ("months", "steps"):
            with suppress(FileNotFoundError):
                (self._work / kind).rename(self._work / f"{os.urandom(4).hex()}.removed")
        for removed in self._work.glob("*.removed"):
            shutil.rmtree(removed, ignore_errors=True)

    def publish_whole(self, size: int, is_past: Callable[[str], bool]) -> None:
        """Those that every rank had written, just before the job ended."""
        for kind, folder in (("steps", self._out), ("months", self._out / "monthly")):
            for draft in self._work.glob(f"{kind}/*.draft"):
                if is_past(draft.stem) and _covers(draft, range(size)) and not _is_finished(draft):
                    _link(draft / "data", folder / draft.stem)


def _marks(draft: Path) -> list[tuple[range, str]]:
    """The bands that it has, each with the meaning under which it was written."""
    marks = filter(None, (_MARK.fullmatch(file.name) for file in draft.glob("*")))
    return [(range(int(mark[1]), int(mark[2])), mark[3] or "") for mark in marks]


def _covers(draft: Path, cells: range) -> bool:
    covered = cells.start
    for start, stop in sorted((band.start, band.stop) for band, _ in _marks(draft)):
        if start <= covered:
            covered = max(covered, stop)
    return covered >= cells.stop


def _is_finished(draft: Path) -> bool:
    with suppress(FileNotFoundError):
        last = draft.parent.with_suffix(".finished").read_text(errors="replace")
        if last.partition("/")[0] == draft.stem:
            return True
    return (draft / "finished").exists()


def _is_owed(draft: Path) -> bool:
    return any(draft.glob("*.written")) and not _is_finished(draft)


def _record_at(draft: Path, layout: Layout) -> int:
    """Where its values begin. An edit of the labels may since have changed the header's length."""
    unpadded = layout.record_at - layout.padding
    forms, own = {note.stem for note in draft.glob("*.form")}, layout.form(unpadded)
    if not (forms and _marks(draft)):
        for form in forms - {own}:
            (draft / f"{form}.form").unlink(missing_ok=True)
        (draft / f"{own}.form").touch()
        return unpadded
    for distance in range(0, _MOST_HEADER, 4):
        for at in (layout.record_at + distance, layout.record_at - distance):
            if layout.form(at) in forms:
                return at
    raise ConfigError(
        f"Other ranks began {draft} before an edit of the run file, and this rank's values do not "
        "fit it. Undo the edit, and make it again after one more job: no read is lost."
    )


def _write(file: BinaryIO, extents: Extents) -> None:
    for offset, content in extents:
        file.seek(offset)
        file.write(content)
    file.flush()
    os.fsync(file.fileno())


def _link(whole: Path, file: Path) -> None:
    make_folder(file.parent)
    with suppress(FileExistsError):  # Another rank was quicker.
        file.hardlink_to(whole)
    sync_folder(file.parent)
