"""One input's files in an archive, as one rank writes them."""

import hashlib
import logging
import os
import re
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import suppress
from functools import partial
from math import inf
from os.path import basename
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from gridlink import Frame, Grid, Link, RunHandle
from gridlink.apps.archive.digests import Digests, forget_from
from gridlink.apps.archive.forms import Forms
from gridlink.apps.archive.layout import Layout
from gridlink.apps.archive.lives import Lives
from gridlink.apps.archive.meaning import Meaning
from gridlink.apps.archive.months import Month, drop_copies, months, take_back
from gridlink.apps.archive.peers import Peers
from gridlink.apps.archive.series import Extents, Series, order
from gridlink.apps.archive.sourceless import has_no_source, without_sources
from gridlink.apps.archive.target import Target, bare
from gridlink.apps.archive.writers import Writers
from gridlink.apps.consumer import Read
from gridlink.dates import DAY, date_of, month_around
from gridlink.errors import ConfigError, DataLost, RunStopped, Timeout
from gridlink.spec import InputSpec, count_due, cut_period, divides, due_times, version_at
from gridlink.util.exclusive import alongside, exclusively

log = logging.getLogger(__name__)
HIDDEN = ".gridlink"


class InputWriter:
    def __init__(
        self,
        handle: RunHandle,
        target: Target,
        cells: range,
        out: Path,
        *,
        monthly: bool,
        lives: Lives,
        peers: Callable[[], Peers],
        sourceless: bool = False,
        ancestors: Collection[str] = (),
    ) -> None:
        """The `cells` are this rank's own, or else another's and `sourceless`.

        `peers` is called once the rank has joined. `ancestors` are the runs that this is a copy of.
        """
        self.sourceless, self._lives, self._peers = sourceless, lives, peers
        run, token = handle.spec(), handle.token()
        self._handle, self._run, self.cells, self.out = handle, run, cells, out
        self._in_run_folder = out.resolve().is_relative_to(handle.path.resolve())
        self._target, self._coupling = target, target.coupling
        self._guest = target.coupling.consumer not in run.components
        self._caught_up = self._guest
        self._blank_to = -inf
        """The last read that another rank wrote in these cells, before they gained sources."""
        self._left_at: float = inf
        """In an earlier folder, the first read that a rewind has abandoned since it was left."""
        self._is_left = self._has_signed = False
        self._whole_days = divides(DAY, self._coupling.input.every)
        self._versions: dict[int | None, tuple[Layout, Callable[[Frame], Frame]]] = {}
        if monthly:
            self._check_months()
        name, read, grid = self._coupling.name, self._coupling.input, target.grid
        contents = [_content(token, read.original or read, each) for each in handle.lineage(grid)]
        content = next((each for each in contents if self._work_folder(each).exists()), contents[0])
        begun = self._begun_by_0_3(token)
        self._plain = begun is not None
        if begun:
            content, shown = begun
            log.warning(
                "%s: Gridlink 0.3.0 began these files, so the new ones too have its coordinates, "
                "and no fractions or areas. Another --out would have them.",
                self._coupling.key,
            )
        target.refuse_mixed_components(strictly=not begun)
        self._layout_of = partial(Layout, run, cells=cells, plain=shown if begun else None)
        self._layout = self._layout_of(target)
        own = self._work_folder(content)
        self._content = content
        self._writers = self._writers_in(out)
        self._writers.ancestors = ancestors if self._in_run_folder else ()
        # No file comes into sight before the work folder exists, so look for files first.
        pattern = re.compile(rf"{re.escape(name)}_-?\d{{4,}}-\d\d(-\d\d(T\d{{6}})?)?\.nc")
        strangers = self._writers.strangers()
        in_sight = (file for where in ("*", "monthly/*") for file in out.glob(where))
        self._had_files = any(pattern.fullmatch(file.name) for file in in_sight)
        if not self._had_files:
            self._writers.forget(strangers)
        elif strangers or not own.exists():
            raise ConfigError(
                f"{out} has files of {name} from another run, or with other fields, "
                "times or another grid. Choose another folder with --out, or move them away."
            )
        meaning = Meaning(target, own, handle.grid)
        self._forms = Forms(own, lambda: self._steps.files(pattern))
        new_series = partial(
            Series,
            size=grid.size,
            before_making=self._check_place,
            meaning=lambda: meaning.name,
            changed=meaning.changed,
            blank=lambda form, fields, band: self._forms.layouts[form].blank(fields, band),
            refit=self._forms.refit,
            life=lambda: lives.own,
            is_abandoned=lives.is_abandoned,
        )
        self._steps = new_series(out, own / "steps", cells, may_lack=self._may_lack)
        self._month_series = partial(new_series, out / "monthly", own / "months")
        self._own, self._pattern, self._meaning, self._monthly = own, pattern, meaning, monthly

    def _writers_in(self, folder: Path) -> Writers:
        entries = folder / HIDDEN / f"{self._coupling.name}.writers"
        return Writers(entries, self._content, self.cells, self._coupling.input.every)

    def _may_lack(self, name: str) -> bool:
        """Ranks begin at different reads in a guest, and in a folder that is new to the run.

        An input that was removed and added again is owed no read from before its first.
        """
        if self._guest or order(name) < order(self.file_of(self._coupling.first)):
            return True
        is_first = all(order(file.name) > order(name) for file in self._steps.files(self._pattern))
        return is_first and not self._steps.is_owed(name)

    def owe(self, read: Read, earlier: Sequence[Path]) -> None:
        """Unless an earlier folder has its file, that may not be left out as one of the first."""
        if self._guest or self._had_files or read.time <= self._blank_to:
            return
        (layout, fit), name = self._version(read), self.file_of(read.time)
        files = (folder / name for folder in earlier if (folder / name).exists())
        if not any(layout.is_in(file, fit(read.frame), self.cells) for file in files):
            self._steps.owe(name)

    def inherit_blanks(self, folders: Sequence[Path], rewinds: Sequence[int]) -> None:
        """If another rank wrote these cells last, in an earlier folder, go on from where it was."""
        if self._writers.last_begun() is not None:
            return
        found = []
        for writers in map(self._writers_in, folders):
            left = map(self._coupling.first_abandoned, rewinds[writers.heeded() :])
            limit = min((t - self._coupling.input.every for t in left), default=inf)
            for band, last, was_blank in writers.bands():
                found.append((min(last, limit), was_blank and band == self.cells))
        last, was_blank = max(found, default=(-inf, False))
        if was_blank:
            self._writers.enter_blank(int(last))

    def withdraw(self, link: Link) -> None:
        """Before the first get: what lies ahead of this rank may be of another history."""
        if run := self._peers().run:
            name = self._coupling.name
            unread = max(link.next_time(name), link.couplings[name].first)
            self._steps.withdraw(run, self.file_of(unread))
            self._month_series(self.cells).withdraw(run, self._month_of(unread))

    def shares_of(self, read: Read) -> Iterator[tuple[range, Path]]:
        """In a folder that was left, even a refused one: this history's shares of the read."""
        unheeded = read.link.rewinds[self._writers.heeded() :]
        if read.time < min(map(self._coupling.first_abandoned, unheeded), default=inf):
            layout, _ = self._version(read)
            self._steps.follow(self._peers(), self.file_of)
            yield from self._steps.vouched(self.file_of(read.time), layout.form, layout.length)

    def copy_share(self, read: Read, source: Path) -> None:
        """For the rank that has these cells, and left them there."""
        self._steps.follow(self._peers(), self.file_of)
        self._steps.finish()
        layout, _ = self._version(read)
        blank = without_sources(read, self.cells, read.time).frame
        with source.open("rb") as file:
            extents = [
                (at, os.pread(file.fileno(), len(content), at))
                for at, content in layout.extents(*self.bounds(read.time), blank, self.cells)
            ]
        self._forms.keep(layout)
        self._meaning.keep()
        self._steps.write(self.file_of(read.time), extents, layout.form)

    def _resume(self) -> None:
        self._steps.follow(self._peers(), self.file_of)
        self._steps.finish()
        self._latest = self._steps.latest(self._pattern)
        """Of earlier lives, until this one has stored a read."""
        self._months: list[tuple[Month, Series]] = []
        totals = partial(months, self._run, self._coupling, self._own, self.cells, self._meaning)
        for month in totals() if self._monthly else ():
            series = self._month_series(month.cells)
            series.follow(self._peers(), self._month_of)
            series.finish()
            self._months.append((month, series))

    def follow(self, link: Link, is_left: bool = False) -> None:
        """Before any read is stored: take back what the run's rewinds have abandoned.

        A folder that `is_left` for another keeps that, and only its earlier drafts are finished.
        """
        writers, self._coupling = self._writers, link.couplings[self._coupling.name]
        writers.run, writers.history = link.run_id, len(rewinds := link.rewinds)
        self._is_left = is_left
        if is_left and (unheeded := rewinds[writers.heeded() :]):
            writers.history -= len(unheeded)
            self._left_at = self._coupling.first_abandoned(min(unheeded))
        if writers.is_abandoned() or writers.is_refused(link.run_id):
            raise self._another_runs()
        self._resume()
        if not rewinds or not self.cells or is_left:
            return
        with exclusively(self._own / "lock"):
            if unheeded := rewinds[writers.heeded() :]:
                self._take_back(link.run_id, self._coupling.first_abandoned(min(unheeded)))
        self._resume()

    def _take_back(self, run: str, first: int) -> None:
        """Every step can be repeated. The writers' entries say that all were made."""
        last, (begin, _) = first - self._coupling.input.every, self.bounds(first)
        # An archive in the run's folder was copied with it, so what others wrote is its own past.
        is_shared = self._writers.are_others_past(run, last) or self._lives.has_a_twin(self._own)
        if is_shared and not self._in_run_folder:
            raise self._another_runs()
        to, month = self.out / "rewound", self._name(begin, "%Y-%m")
        moved = self._steps.take_back(self._pattern, self.file_of(last), self.file_of(first), to)
        before = self._name(month_around(self._run, begin)[0] - 1, "%Y-%m")
        series = self._month_series(self.cells)
        moved += series.take_back(self._pattern, before, month, to / "monthly")
        take_back(self._own, begin)
        forget_from(self._own, self._number(first))
        self._writers.go_back(run, last)
        if moved:
            log.warning(
                "%s: the run was rewound. Files moved to %s: %d", self._coupling.key, to, moved
            )

    def _another_runs(self) -> ConfigError:
        return ConfigError(
            f"{self.out} has files of {self._coupling.name} from another run, such as a copy "
            "of this one, its original, or what followed a backup that has been restored. Choose "
            "another folder with --out: no read is lost."
        )

    def _ends_at_cuts(self) -> list[int]:
        """An edit may bring back the cut before the oldest, or one that a component skipped."""
        if (period := cut_period(self._run)) and (cuts := self._handle.cuts(self._run.lost)):
            cuts += due_times(period, cuts[0] - period, cuts[-1])
            return [self.bounds(self._coupling.first_forgotten(cut))[0] for cut in cuts]
        return []

    def store(self, read: Read) -> None:
        """Return once this rank's share of the read is on disk. Repeating it is harmless."""
        self._check_place()
        if not self._caught_up:
            self._catch_up(read)
        with alongside(self._own / "lock"):
            if self._writers.is_abandoned():  # Ranks of the next history have begun elsewhere.
                raise RunStopped("the run was rewound, and this rank is of the history it left.")
            self._store(read)

    def _catch_up(self, read: Read) -> None:
        """Write the reads that were passed over while some of these cells had no source.

        Up to 0.4.0 a rank without sources wrote its own cells, and could be left behind. And one
        that gains sources by an edit may be ahead of the rank that wrote them for it.
        """
        every, start = self._coupling.input.every, self.cells.start
        for band, last, was_blank in self._writers.bands():
            first, places = read.time, slice(band.start - start, band.stop - start)
            if has_gained := was_blank and not self.sourceless and band == self.cells:
                first = min(first, max(int(last) + every, self._coupling.first))
                self._blank_to = last
            while first > last and (first - every == last or self.is_begun(first - every)):
                first -= every
            is_taken_over = self.sourceless and not was_blank  # Its last read was only begun.
            is_ours = band == self.cells and last >= read.time - every and not is_taken_over
            if first >= read.time or is_ours:
                continue
            if self.sourceless or has_gained or (last > -inf and has_no_source(read, places)):
                old = InputWriter(
                    self._handle,
                    self._target,
                    band,
                    self.out,
                    monthly=self._monthly,
                    lives=self._lives,
                    peers=self._peers,
                    sourceless=True,
                )
                old.follow(read.link, self._is_left)
                for t in due_times(every, first, read.time):
                    with alongside(self._own / "lock"):
                        old._store(without_sources(read, band, t), t == last and not was_blank)
                self._resume()
        self._caught_up = True

    def _store(self, read: Read, only_drafts: bool = False) -> None:
        """With `only_drafts` it begins no file: one that has no draft was finished, and moved."""
        begin, end = self.bounds(read.time)
        name = self._step_name(begin)
        previous = self._step_name(self.bounds(read.time - self._coupling.input.every)[0])
        may_be_written = read.repeated or read.frame.repeated
        if self.sourceless:
            self._writers.enter_blank(read.time)
        elif not self._writers.enter(read.link.run_id, read.time, may_be_written):
            raise self._another_runs()
        if self._latest and not self.sourceless and order(self._latest) < order(previous):
            log.warning(
                "%s: the archive has a gap between %s and %s. The run no longer has those reads.",
                *(self._coupling.key, self._latest, name),
            )
        self._latest = ""
        if not self._own.exists():  # It has been moved away.
            self._steps.finish()
        layout, fit = self._version(read)
        frame = fit(read.frame)
        extents = list(layout.extents(begin, end, frame, self.cells))
        self._forms.keep(layout)
        self._meaning.keep()

        def extents_of(band: range) -> Extents:
            at = np.s_[..., band.start - self.cells.start : band.stop - self.cells.start]
            fields = {field: values[at] for field, values in frame.items()}
            part = Frame(frame.time, frame.window, fields, lambda field: frame.fraction(field)[at])
            return layout.extents(begin, end, part, band)

        is_finished, digests = (self.out / name).exists(), Digests(self._own, self.cells)
        number = self._number(read.time)
        is_other = not (is_finished or self.sourceless) and digests.has_other(number, extents)
        is_counted = any(month.has_passed(end) for month, _ in self._months)
        # With no digest, draft or file, nothing shows that the month has these very values.
        is_doubtful = is_counted and (
            is_other
            or not (
                self.sourceless
                or digests.has(number, extents)
                or self._steps.is_begun(name)
                or (self.out / name).exists()  # Its draft may just have been finished.
            )
        )
        is_old = read.repeated or self._outlived_a_rewind(read)
        # A power cut may bring a read again. Only with other values is it of another history.
        if (
            not (is_old or read.time <= self._blank_to)
            and (
                self._steps.contradicts(name, extents, layout.form, layout.length)
                or self._steps.contradicts_abandoned(name, extents_of, layout.form)
                or (is_doubtful and not self._steps.is_marked(name))
            )
            and not (is_finished and digests.has(number, extents))
            and not layout.is_in(self.out / name, frame, self.cells)
        ):
            self._writers.refuse(read.link.run_id)
            raise self._another_runs()
        if not self._has_signed:
            self._lives.sign(self._own)
            self._has_signed = True
        if is_finished:
            self._steps.agree(name, extents, layout.form, layout.length, read.repeated)
            self._steps.write(name, extents, layout.form)
        elif self._steps.is_begun(name) if only_drafts else not self._is_done(read):
            last = self._steps.last_finished()
            if is_other and order(name) < order(last):  # Those files are not of these values.
                self._steps.note_finished(last := previous)
            digests.note(number, extents)
            self._steps.write(name, extents, layout.form, again=order(name) <= order(last))
        for month, series in self._months:
            series.finish()
            if whole := month.add(begin, end, frame):
                is_due = series.last_finished() != self._month_of(read.time) or not is_old
                if is_due and (not only_drafts or series.is_begun(self._month_of(read.time))):
                    means = layout.extents(*whole, month.means(), month.cells)
                    series.write(self._month_of(read.time), means, layout.form)
            elif end == month_around(self._run, begin)[1]:  # Its totals may be of the next month.
                series.adopt(self._name(begin, "%Y-%m"))
        if self._months and 0 in self.cells:  # One writer does it for all.
            with suppress(Timeout, RunStopped):
                drop_copies(self._run, self._own, self._ends_at_cuts)

    def _number(self, t: int) -> int:
        return count_due(self._coupling.input.every, self._run.begin, t)

    def _is_done(self, read: Read) -> bool:
        """Whether it was made before, its file has been moved away, and no rank is redoing that."""
        name, last = self.file_of(read.time), self._steps.last_finished()
        if order(name) > order(last) or self._steps.is_begun(name):
            return False
        return self._outlived_a_rewind(read) or (read.repeated and name == last)

    def _outlived_a_rewind(self, read: Read) -> bool:
        """Its file stays, as its puts are before the cut. But with checkpoints it is made again."""
        coupling, cuts = self._coupling, read.link.rewinds
        return any(coupling.first_after(c) <= read.time < coupling.first_forgotten(c) for c in cuts)

    def require(self, t: int) -> None:
        """The last life was given the read at `t`, and the run has let it go since."""
        if self._guest or all(was_blank for _, _, was_blank in self._writers.bands()):
            return  # Another rank writes the cells that have no sources, at its own pace.
        if self._writers.last_begun() == t - self._coupling.input.every:
            raise DataLost(
                f"{self._coupling.key}: {self.out / self.file_of(t)} was never written, and the "
                "run no longer has that read. To go on without it, choose another --out."
            )

    def is_begun(self, t: int) -> bool:
        """Whether some rank has left the file of this read half written."""
        return t < self._left_at and self._steps.is_begun(self.file_of(t))

    def _version(self, read: Read) -> tuple[Layout, Callable[[Frame], Frame]]:
        """A file from before an edit has the fields that its frame has, and their meaning."""
        self._meaning.follow(read.time)
        version = version_at(self._coupling.input, self._coupling.window(read.time)[0])
        if (key := version.until if version else None) not in self._versions:
            target, layout = self._target, self._layout
            if version:
                target = Target(self._coupling.at(read.time), target.grid, target.source)
                layout = self._layout_of(target)
            self._versions[key] = layout, target.fitter(read.grid, self.cells, self._plain)
        return self._versions[key]

    def close(self) -> None:
        """Leave what the next job needs, even if the archive was moved since the last read."""
        self._steps.finish()
        self._meaning.keep()
        for month, series in self._months:
            series.finish()
            month.keep()

    def file_of(self, t: int) -> str:
        return self._step_name(self.bounds(t)[0])

    def _month_of(self, t: int) -> str:
        return self._name(self.bounds(t)[0], "%Y-%m")

    def bounds(self, t: int) -> tuple[int, int]:
        """The model times that a read stands for. In a merge, each part has its own period."""
        if not self._coupling.reduced:
            return (self._coupling.window(t)[1],) * 2
        parts = [
            part.stands_for(*part.window(t)) for part in self._coupling.each_part() if part.reduced
        ]
        return min(begin for begin, _ in parts), max(end for _, end in parts)

    def _step_name(self, t: int) -> str:
        date = date_of(self._run, t)
        midnight = self._whole_days and date.hour == date.minute == date.second == 0
        return self._name(t, "%Y-%m-%d" if midnight else "%Y-%m-%dT%H%M%S")

    def _name(self, t: int, pattern: str) -> str:
        return f"{self._coupling.name}_{date_of(self._run, t).strftime(pattern)}.nc"

    def _check_place(self) -> None:
        """Another experiment may take the name of a run folder that has gone."""
        if self._in_run_folder and (fate := self._handle.displacement()):
            raise ConfigError(f"{fate}, with the archive in it.")

    def _check_months(self) -> None:
        read = self._coupling.input
        begin, _ = self.bounds(self._coupling.first)
        offset = begin - month_around(self._run, begin)[0]
        if read.reduce != "mean" or not divides(read.every, DAY) or offset % read.every:
            raise ConfigError(
                f"{self._coupling.key}: monthly means are made of means that tile each day from "
                'midnight. Give the input reduce = "mean" and every = "1d", and start the run at '
                "midnight."
            )

    def _work_folder(self, content: str) -> Path:
        return self.out / HIDDEN / f"{self._coupling.name}-{content}"

    def _begun_by_0_3(self, token: str) -> tuple[str, Grid] | None:
        """That release's name for this content, and its grid, if the archive has its folder."""
        read, grid = self._coupling.input.original or self._coupling.input, self._target.grid
        if any(self.out.glob(f"{HIDDEN}/{self._coupling.name}-{'?' * 16}")):
            for shown in (grid, bare(grid)):
                for kept in range(len(read.vectors) + 1):  # The run may have gained some.
                    then = replace(read, vectors=read.vectors[:kept])
                    content = _hash(token, then, shown.digest)[:16]
                    if self._work_folder(content).exists():
                        return content, shown
        return None


def _content(token: str, read: InputSpec, digest: str) -> str:
    """Differs whenever the files' content would, but not by what may change between jobs."""
    files = {"weights": basename(read.weights), "initial": basename(read.initial)}
    return _hash(token, replace(read, vectors=(), **files), digest)[:20]


def _hash(token: str, read: InputSpec, digest: str) -> str:
    read = replace(read, max_behind=1, delivery="auto", grid="", gained_vectors=msgspec.UNSET)
    read = replace(read, first_read=msgspec.UNSET)
    return hashlib.sha256(msgspec.json.encode([token, read, digest], order="sorted")).hexdigest()
