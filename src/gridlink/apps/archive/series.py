"""A series of files that many ranks write together, with no gatherer and no messages.

Each rank writes its own bytes into a hidden draft, syncs them, and leaves a mark that names its
cells. Whichever rank first sees marks for all cells links the draft into sight. Every step can
be repeated, so a rank may be killed anywhere and simply write the same read again.

The order matters three times. A rank makes its mark before it lists the others, so of two that
finish together, one sees both. It looks for its mark before it looks for the finished file, so it
never takes a finished file for one not yet begun. And a draft's marks go before its data, so a
mark never vouches for bytes that are gone.

A mark of a history that a restored backup has abandoned does not count until this history's rank
has written those cells too. So a rank that joins withdraws the marks of the reads that it has yet
to make, and takes the others that it finds for this history's only once their ranks are past them.

Users move the whole archive away while it is written, and the drafts go with it. So a rank keeps
its bytes until their draft is finished, and writes them again if its token has gone from among the
drafts. Within a draft it works through a descriptor, so that data and marks are of one folder.
"""

import fcntl
import logging
import os
import re
import shutil
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import cache
from math import inf, isinf
from pathlib import Path
from typing import BinaryIO

from gridlink.apps.archive.peers import Peers, shared
from gridlink.errors import ConfigError, DataLost
from gridlink.util.durable import make_folder, sync_folder, write_whole
from gridlink.util.exclusive import unused

log = logging.getLogger(__name__)
_MARK = re.compile(r"(\d+)-(\d+)(?:\.(\w+))?\.(?:re)?written")
_SIGNATURE = re.compile(r"by\.(\d+)-(\d+)\.(.+)")
_NOTE = re.compile(r"(withdrawn|agreed|kept)\.(\d+)-(\d+)\.(.+)")
_MOST_TRIES = 100

Extents = Iterable[tuple[int, bytes]]
"""Bytes, with their offsets in the file."""
Refit = Callable[[Extents, str, str], Extents]
"""From bytes of one form, those of another. It raises if there are none."""


def _no_refit(extents: Extents, form: str, wanted: str) -> Extents:
    raise ConfigError(f"bytes of form {form} do not fit a file of form {wanted}.")


class Series:
    def __init__(
        self,
        folder: Path,
        drafts: Path,
        cells: range,
        size: int,
        before_making: Callable[[], None] = lambda: None,
        meaning: Callable[[], str] = lambda: "",
        changed: Callable[[str], Collection[str]] = lambda _: (),
        blank: Callable[[str, Collection[str], range], Extents] = lambda *_: (),
        refit: Refit = _no_refit,
        may_lack: Callable[[str], bool] = lambda _: True,
        life: Callable[[], str] = lambda: "",
        is_abandoned: Callable[[str], bool] = lambda _: False,
    ) -> None:
        """This rank writes `cells` of a grid of `size`. Both folders are on one file system.

        `before_making` may raise, if folders that have gone must not be made anew. `blank` gives
        the bytes that strike out the fields of a band that have `changed` their `meaning`. A file
        that some rank has passed over is an error, unless the series `may_lack` it. Marks are
        signed with the name of the rank's `life`.
        """
        self._meaning, self._blank, self._refit, self._may_lack = meaning, blank, refit, may_lack
        self._before_making, self._life, self._is_abandoned = before_making, life, is_abandoned
        self._changed = changed
        self._folder = folder
        self._drafts = drafts
        self._cells = cells
        self._band = f"{cells.start}-{cells.stop}"
        self._token = drafts.with_name(f"{drafts.name}.{self._band}")
        self._last = drafts.with_name(f"{drafts.name}.finished")
        self._size = size
        self._unfinished: dict[str, Extents] = {}
        self._forms: dict[str, str] = {}
        self._peers: Peers | None = None
        self._inherited: set[tuple[str, range]] = set()

    def follow(self, peers: Peers, name_of: Callable[[int], str]) -> None:
        """Before any draft is finished. `name_of` gives the file that a read goes into."""
        if peers.run:
            self._peers, self._name_of = peers, name_of
            self._inherited = {(name, band) for name, _, band in self._all_marks()}

    def withdraw(self, run: str, first: str) -> None:
        """This rank has yet to make the reads of the files from this name on."""
        for name, place, band in self._all_marks():
            if order(name) >= order(first) and shared(band, self._cells):
                with suppress(FileNotFoundError):
                    _touch(place, _note("withdrawn", band, run))
                    os.fsync(place)
        for note in self._drafts.glob(f"*.compared/*.{run}"):
            band = range(*map(int, note.name.split(".")[1].split("-")))
            if order(note.parent.stem) >= order(first) and shared(band, self._cells):
                note.unlink(missing_ok=True)

    def _all_marks(self) -> Iterator[tuple[str, int, range]]:
        for draft in self._drafts.glob("*.draft"):
            with suppress(FileNotFoundError), _opened(draft) as place:
                for band, _ in _marks(place):
                    yield draft.stem, place, band

    def agree(self, name: str, extents: Extents, form: str, length: int, repeated: bool) -> None:
        """Note that a finished file is of this history in these cells.

        A new folder needs their bytes if another rank refuses this one, and users compress files.
        So they are kept beside the file until all the ranks agree. Of the read that is `repeated`
        at each start, which the others may never make again, an intact file is copy enough.
        """
        if self._peers is None:
            return
        extents = list(extents)
        make_folder(notes := self._drafts / f"{name}.compared")
        is_same = not self.contradicts(name, extents, form, length)
        if is_intact := is_same and self._is_as_long(name, length):
            (notes / _note("agreed", self._cells, self._peers.run)).touch()
        if not (is_intact and repeated):
            part = notes / f"{os.urandom(4).hex()}.part"
            try:
                with part.open("wb") as file:
                    _write_extents(file, extents)
                part.replace(self._share(name, self._cells, form))
            finally:
                part.unlink(missing_ok=True)
        sync_folder(notes)
        if _covers((kept := self._kept(name, form)) | self._agreed(name), range(self._size)):
            for band in kept:
                self._share(name, band, form).unlink(missing_ok=True)

    def _is_as_long(self, name: str, length: int) -> bool:
        return (file := self._folder / name).exists() and file.stat().st_size == length

    def _share(self, name: str, band: range, form: str) -> Path:
        return self._drafts / f"{name}.compared" / _note("kept", band, self._kept_for(form))

    def _kept(self, name: str, form: str) -> set[range]:
        return _noted(self._comparisons(name), "kept", self._kept_for(form))

    def _kept_for(self, form: str) -> str:
        assert self._peers is not None
        return f"{form}.{self._meaning()}.{self._peers.run}"

    def vouched(self, name: str, form: str, length: int) -> Iterator[tuple[range, Path]]:
        """The bands that this history has written or agreed to in this form, and where they are."""
        if self._peers is None:
            return
        bands, draft, file = [], self._draft(name), self._folder / name
        with suppress(FileNotFoundError), _opened(draft) as place:
            if _form_of(place) == form:
                if self._doubted(name, place):
                    self._peers.ask()
                bands = list(self._sure(name, place) & self._alike(place))
        yield from ((band, draft / "data") for band in bands)

        def compared() -> dict[range, Path]:
            agreed = self._agreed(name) if self._is_as_long(name, length) else ()
            kept = {band: self._share(name, band, form) for band in self._kept(name, form)}
            return dict.fromkeys(agreed, file) | kept

        if not all(self._is_past(name, band) for band in compared()):
            self._peers.ask()  # Then list them anew: a rank withdraws them before it reads on.
        yield from (each for each in compared().items() if self._is_past(name, each[0]))

    def _agreed(self, name: str) -> set[range]:
        return _noted(self._comparisons(name), "agreed", self._peers.run) if self._peers else set()

    def _comparisons(self, name: str) -> list[str]:
        return [note.name for note in self._drafts.glob(f"{name}.compared/*")]

    def last_finished(self) -> str:
        """The latest file to have come into sight in this history, wherever it is now, or empty."""
        with suppress(FileNotFoundError):
            name, _, life = self._last.read_text(errors="replace").partition("/")
            return "" if life and self._is_abandoned(life) else name
        return ""

    def note_finished(self, name: str) -> None:
        write_whole(self._last, f"{name}/{self._life()}".encode(), 0o666)

    def is_marked(self, name: str) -> bool:
        """Whether a draft has just these cells, from any history."""
        return any(self._draft(name).glob(f"{self._band}.*"))

    def write(self, name: str, extents: Extents, form: str = "", again: bool = False) -> None:
        """Put this rank's bytes on disk. The numbers in the names give the files' order.

        A file keeps the `form` that it was begun in, though the run file is edited meanwhile. One
        that is written `again` was finished once, so it is no loss if other ranks pass it over.
        """
        extents, self._forms[name] = list(extents), form
        self._while_in_place(name, extents, again)
        self._unfinished[name] = extents

    def finish(self) -> None:
        """Bring every whole draft into sight."""
        self._while_in_place("", ())

    def contradicts(self, name: str, extents: Extents, form: str, length: int) -> bool:
        """Whether the file, which has this `length` in this form, has other values already.

        Values are placed from the file's end, since an edit may have changed the header.
        """
        extents, draft = list(extents), self._draft(name)
        with suppress(FileNotFoundError), _opened(draft) as place:
            if self._cells in self._alike(place):
                theirs = self._fitted(extents, form, _form_of(place) or form)
                return _differs(draft / "data", [each for each in theirs if each[0]], 0)
        with suppress(FileNotFoundError):
            shift = (self._folder / name).stat().st_size - length
            return _differs(self._folder / name, [each for each in extents if each[0]], shift)
        return False

    def contradicts_abandoned(self, name: str, of: Callable[[range], Extents], form: str) -> bool:
        """Whether an abandoned history, on any ranks, left other values in some of these cells."""
        draft, own = self._draft(name), self._cells
        with suppress(FileNotFoundError), _opened(draft) as place:
            for band in self._abandoned_marks(place):
                if common := shared(band, own):
                    theirs = self._fitted(list(of(common)), form, _form_of(place) or form)
                    if _differs(draft / "data", [each for each in theirs if each[0]], 0):
                        return True
        return False

    def is_begun(self, name: str) -> bool:
        """In this history. A draft with no mark holds nothing, and may have been half removed."""
        with suppress(FileNotFoundError), _opened(self._draft(name)) as place:
            return bool(self._bands(place))
        return False

    def adopt(self, name: str) -> None:
        """Vouch for what an abandoned history wrote in these cells: it has proved the same."""
        with suppress(FileNotFoundError), _opened(self._draft(name)) as place:
            withdrawn = self._withdrawn(place) & self._alike(place)
            if _covers(self._abandoned_marks(place) | withdrawn, self._cells):
                self._mark(place, "written")
                os.fsync(place)
        self.finish()

    def owe(self, name: str) -> None:
        """Tell the other ranks that this draft is the only place that has some of its cells."""
        with suppress(FileNotFoundError):
            (self._draft(name) / "owed").touch()

    def is_owed(self, name: str) -> bool:
        return (self._draft(name) / "owed").exists()

    def files(self, pattern: re.Pattern[str]) -> list[Path]:
        return [file for file in self._folder.glob("*") if pattern.fullmatch(file.name)]

    def latest(self, pattern: re.Pattern[str]) -> str:
        """The last name that any rank has begun to write, or empty."""
        drafts = (draft.stem for draft in self._drafts.glob("*.draft"))
        return max([*drafts, *(file.name for file in self.files(pattern))], key=order, default="")

    def take_back(self, pattern: re.Pattern[str], before: str, first: str, to: Path) -> int:
        """Drop the drafts from the name `first` on, and move such files. Gives how many moved."""
        if order(self.last_finished()) >= order(first):
            self.note_finished(before)
        for draft in self._drafts.glob("*.draft"):
            if order(draft.stem) >= order(first):
                _drop(draft)
        files = [file for file in self.files(pattern) if order(file.name) >= order(first)]
        for file in files:
            make_folder(to)
            file.rename(unused(to / file.name))
        for folder in (each for each in (to, self._folder, self._drafts) if each.exists()):
            sync_folder(folder)
        return len(files)

    def _while_in_place(self, name: str, extents: Extents, again: bool = False) -> None:
        """Write a file's bytes, if one is named, and start again if the folder is moved."""
        kind = "rewritten" if again or name in self._unfinished else "written"
        for _ in range(_MOST_TRIES):
            if not (self._token.exists() and self._drafts.exists()):
                self._before_making()
                with suppress(FileNotFoundError):  # It has been moved again.
                    self._restore()
                continue
            if name:
                self._contribute(name, extents, kind)
            kind = "rewritten"  # The file may be finished before the folder is moved.
            self._publish_all()
            waiting = {k: v for k, v in self._unfinished.items() if self._draft(k).exists()}
            if self._token.exists():
                self._unfinished = waiting
                self._forms = {k: v for k, v in self._forms.items() if k in waiting or k == name}
                return
        raise ConfigError(f"{self._drafts} cannot be made, or is removed again and again.")

    def _restore(self) -> None:
        make_folder(self._drafts)
        make_folder(self._folder)
        self._token.touch()
        try:
            for name, extents in self._unfinished.items():
                self._contribute(name, extents, "rewritten")
        except OSError:  # As on a full disk, after which the caller tries again.
            self._token.unlink(missing_ok=True)
            raise

    def _draft(self, name: str) -> Path:
        return self._drafts / f"{name}.draft"

    def _contribute(self, name: str, extents: Extents, kind: str) -> None:
        draft = self._draft(name)
        with suppress(FileNotFoundError):  # Another rank has finished with the draft.
            if not self._has_written(draft) and not (self._folder / name).exists():
                make_folder(draft)
                with _opened(draft) as place:
                    own = self._forms[name]
                    form = _settle_form(place, own)
                    extents = self._fitted(extents, own, form)
                    for band, meaning in _marks(place):
                        if fields := self._changed(meaning):
                            struck = list(self._blank(own, fields, band))
                            log.warning("%s: fields that changed their meaning have gaps", name)
                            self._write_data(place, self._fitted(struck, own, form))
                    self._write_data(place, extents)
                    self._mark(place, kind)
            sync_folder(draft)

    def _has_written(self, draft: Path) -> bool:
        with suppress(FileNotFoundError), _opened(draft) as place:
            is_marked = self.is_marked(draft.stem)
            return is_marked and self._cells not in self._abandoned(place) | self._withdrawn(place)
        return False

    def _mark(self, place: int, kind: str) -> None:
        if life := self._life():
            _touch(place, f"by.{self._band}.{life}")
        os.fsync(place)
        _touch(place, ".".join(filter(None, (self._band, self._meaning(), kind))))
        if self._peers:
            with suppress(FileNotFoundError):
                os.unlink(_note("withdrawn", self._cells, self._peers.run), dir_fd=place)

    def _withdrawn(self, place: int) -> set[range]:
        if (peers := self._peers) is None:
            return set()
        return set(filter(peers.owners, _noted(os.listdir(place), "withdrawn", peers.run)))

    def _doubted(self, name: str, place: int) -> set[range]:
        """The inherited marks whose ranks are not known to have come so far."""
        inherited = (band for band, _ in _marks(place) if (name, band) in self._inherited)
        return {band for band in inherited if not self._is_past(name, band)}

    def _is_past(self, name: str, band: range) -> bool:
        unread = self._peers.unread(band) if self._peers else inf
        return unread > 0 if isinf(unread) else order(self._name_of(int(unread))) > order(name)

    def _sure(self, name: str, place: int) -> set[range]:
        """The run has been asked before this: a rank withdraws its marks before it reads on."""
        return set(self._bands(place)) - self._doubted(name, place) - self._withdrawn(place)

    def _bands(self, place: int) -> list[range]:
        """Those that this history has written. Marks are listed first, as they are made last."""
        marks, abandoned = _marks(place), self._abandoned(place)
        return [band for band, _ in marks if band not in abandoned]

    def _abandoned(self, place: int) -> set[range]:
        """The bands that only another history has signed. Up to 0.4.0 none was signed."""
        found = filter(None, map(_SIGNATURE.fullmatch, os.listdir(place)))
        signed = [(range(int(by[1]), int(by[2])), self._is_abandoned(by[3])) for by in found]
        return {band for band, _ in signed} - {band for band, gone in signed if not gone}

    def _abandoned_marks(self, place: int) -> set[range]:
        return self._abandoned(place) & self._alike(place)

    def _alike(self, place: int) -> set[range]:
        """The bands that were written with this rank's meaning of each field."""
        return {band for band, meaning in _marks(place) if not self._changed(meaning)}

    def _fitted(self, extents: Extents, own: str, form: str) -> Extents:
        return extents if own == form else self._refit(extents, own, form)

    def _write_data(self, place: int, extents: Extents) -> None:
        with open(os.open("data", os.O_WRONLY | os.O_CREAT, 0o666, dir_fd=place), "wb") as file:
            # Unless it holds a lock on part of the file, Linux's NFS client may write back whole
            # pages, over another machine's bytes. Other file systems need no lock.
            with suppress(OSError):
                fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, self._cells.start)
            _write_extents(file, extents)

    def _publish_all(self) -> None:
        unfinished: list[Path] = []
        ask = cache(self._peers.ask) if self._peers else None
        for draft in sorted(self._drafts.glob("*.draft"), key=lambda draft: order(draft.name)):
            if not self._publish(draft, ask):
                unfinished.append(draft)
                continue
            # Every rank has passed this file, so none will add to an earlier one. One that was
            # only written again is of a file that had been finished, and went with the archive.
            for earlier in unfinished:
                if not self._publish(earlier) and any(earlier.glob("*.written")):
                    self._give_up(earlier)
                _drop(earlier)
            with suppress(FileNotFoundError):  # It has gone with the archive.
                if order(draft.stem) > order(self.last_finished()):
                    self.note_finished(draft.stem)
            _drop(draft)  # Until now, it has told a later life of the earlier ones.
            unfinished.clear()

    def _give_up(self, draft: Path) -> None:
        if draft.stem == self.last_finished():  # A rank was killed as it removed the marks.
            return
        if not self._may_lack(draft.stem):
            raise DataLost(
                f"{self._folder / draft.stem} cannot be finished: some ranks have not written it, "
                f"and the run no longer has that read. To go on without it, remove {draft}."
            )
        log.warning("%s is left out: not every rank read it", draft.stem)

    def _publish(self, draft: Path, ask: Callable[[], None] | None = None) -> bool:
        """Whether the draft's file is durably in sight now. Without `ask`, all are past it."""
        file = self._folder / draft.stem
        # Another rank may be quicker. If the folder is moved just now, the draft stays.
        with suppress(FileNotFoundError, FileExistsError), _opened(draft) as place:
            if self._is_whole(draft.stem, place, ask):
                make_folder(self._folder)
                with _opened(self._folder) as folder:
                    os.link("data", file.name, src_dir_fd=place, dst_dir_fd=folder)
                    os.fsync(folder)
                return True
        with suppress(FileNotFoundError):
            file.stat()
            sync_folder(self._folder)
            return True
        return False

    def _is_whole(self, name: str, place: int, ask: Callable[[], None] | None) -> bool:
        whole = range(self._size)
        if not _covers((band for band, _ in _marks(place)), whole):
            return False
        if not _covers(set(self._bands(place)) - self._withdrawn(place), whole):
            return False
        if ask is None or _covers(self._sure(name, place), whole):
            return True
        ask()
        return _covers(self._sure(name, place), whole)


def _write_extents(file: BinaryIO, extents: Extents) -> None:
    for offset, content in extents:
        file.seek(offset)
        file.write(content)
    file.flush()
    os.fsync(file.fileno())


def _note(kind: str, band: range, run: str) -> str:
    return f"{kind}.{band.start}-{band.stop}.{run}"


def _noted(names: Iterable[str], kind: str, run: str) -> set[range]:
    notes = filter(None, map(_NOTE.fullmatch, names))
    return {range(int(n[2]), int(n[3])) for n in notes if (n[1], n[4]) == (kind, run)}


def _covers(bands: Iterable[range], cells: range) -> bool:
    covered = cells.start
    for start, stop in sorted((band.start, band.stop) for band in bands):
        if start <= covered:
            covered = max(covered, stop)
    return covered >= cells.stop


def _touch(place: int, name: str) -> None:
    os.close(os.open(name, os.O_WRONLY | os.O_CREAT, 0o666, dir_fd=place))


def _marks(place: int) -> list[tuple[range, str]]:
    """The bands that a draft has, each with the meaning under which it was written."""
    marks = (_MARK.fullmatch(name) for name in os.listdir(place))
    return [(range(int(mark[1]), int(mark[2])), mark[3] or "") for mark in marks if mark]


def _form_of(place: int) -> str | None:
    forms = (name.removesuffix(".form") for name in os.listdir(place) if name.endswith(".form"))
    return next(forms, None)


def _settle_form(place: int, own: str) -> str:
    """That of the bytes which a draft has, or else this one."""
    if _marks(place) and (form := _form_of(place)) is not None:
        return form
    for name in os.listdir(place):
        if name.endswith(".form") and name != f"{own}.form":
            with suppress(FileNotFoundError):
                os.unlink(name, dir_fd=place)
    _touch(place, f"{own}.form")
    return own


def _differs(path: Path, extents: Extents, shift: int) -> bool:
    with path.open("rb") as file:
        return any(
            at + shift < 0 or os.pread(file.fileno(), len(content), at + shift) != content
            for at, content in extents
        )


def order(name: str) -> list[int]:
    """Sorts the names of one series by time, though years may be negative or pass 9999."""
    return [int(number) for number in re.findall(r"(?<=_)-\d+|\d+", name)]


@contextmanager
def _opened(folder: Path) -> Iterator[int]:
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def _drop(draft: Path) -> None:
    with suppress(FileNotFoundError):
        for mark in draft.glob("*written"):
            mark.unlink(missing_ok=True)
    shutil.rmtree(draft, ignore_errors=True)
