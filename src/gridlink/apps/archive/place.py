"""One input's place in an archive: the names of its files, and which run may write them."""

import dataclasses
import logging
import os
from functools import partial
from os.path import basename, relpath
from pathlib import Path
from typing import Literal

from msgspec.structs import replace

from gridlink import Grid, Link, RunHandle
from gridlink.apps.archive import hooks
from gridlink.apps.archive.compression import Compressor
from gridlink.apps.archive.contents import (
    HIDDEN,
    bounds_of,
    content_hash,
    ends_are_open,
    stretch_lags,
)
from gridlink.apps.archive.drafts import Drafts, Extents
from gridlink.apps.archive.files import InputFiles, page_of
from gridlink.apps.archive.folders import spare_folder
from gridlink.apps.archive.layout import Layout
from gridlink.apps.archive.level_names import keep_level_names, level_names
from gridlink.apps.archive.logbook import Logbook
from gridlink.apps.archive.meaning import Meaning, quantities
from gridlink.apps.archive.months import take_back
from gridlink.apps.archive.series import Series, order
from gridlink.apps.archive.target import Target, bare
from gridlink.apps.archive.zarr_series import ZarrSeries
from gridlink.dates import DAY, date_of, month_around
from gridlink.errors import ConfigError
from gridlink.spec import NO_MONTHLY_STATISTICS, count_due, divides, version_at
from gridlink.util.durable import make_folder, write_whole
from gridlink.util.fence import Fence
from gridlink.util.outside import manifest
from gridlink.util.outside.claims import Claimant
from gridlink.util.outside.hold import Hold
from gridlink.util.outside.manifest import Page
from gridlink.util.own_files import ONLY_OWNER_WRITES

log = logging.getLogger(__name__)
_OWN_SPHERE = "own-sphere"
Format = Literal["netcdf4", "netcdf3", "zarr"]


class Place:
    def __init__(
        self,
        handle: RunHandle,
        target: Target,
        cells: range,
        out: Path,
        monthly: bool,
        format: Format,
    ) -> None:
        """For the rank with these `cells`, before it joins. It changes no file of the archive."""
        self.handle, self.run, self.target = handle, handle.spec(), target
        self.coupling, self.cells, self.out, self.monthly = target.coupling, cells, out, monthly
        self._in_run_folder = out.resolve().is_relative_to(handle.path.resolve())
        self.is_apart = hooks.is_apart(handle)
        if monthly:
            self._check_months()
        content, self.plain = self._content()
        target.refuse_mixed_components(strictly=not self.plain)
        self.levels = level_names(work := self._work_folder(content), self.coupling)
        # In this order, since another rank may be writing them in the other.
        target.has_own_sphere = not any(work.glob("*.meaning")) or (work / _OWN_SPHERE).exists()
        self._layout = Layout(self.run, target, self.plain, self.levels)
        self.content, self.format = content, format
        self._versions: dict[object, tuple[Target, Layout]] = {}
        self._compressor = Compressor()
        self._has_entered = self._has_met_a_stranger = False
        self.spare: Path | None = None
        """Where the run's folder has the monthly totals too, so that a backup has its own."""
        self._open(out)
        self.stored = hooks.stored_drafts(self.work, lambda name: self.meaning.changed(name))
        others = [each.names() for each in self._series(out, format != "zarr")]
        if any(others) or (format == "zarr" and self.stored.exist()):
            raise ConfigError(
                f"{out} has {self.coupling.name} in another format. Keep that, or choose another "
                "--out."
            )

    def _open(self, root: Path) -> None:
        """From now on, the archive's files are reached by that path."""
        name, handle = self.coupling.name, self.handle
        self._root = root
        self.steps, self.months = self._series(root, self.format == "zarr")
        self.work = root / HIDDEN / f"{name}-{self.content}"
        self.meaning = Meaning(self.target, self.work, handle.grid)

    def refuse_other_files(self) -> None:
        """Before the rank joins."""
        # No file comes into sight before the work folder exists, so look for files first.
        if self._has_files():
            page = manifest.read(self.out, self.coupling.name)
            if not self.work.exists() or (page and page.content != self.content):
                raise self._strangers()

    def _has_files(self) -> bool:
        return bool(self.steps.names() or self.months.names())

    def _strangers(self) -> ConfigError:
        return ConfigError(
            f"{self.out} has files of {self.coupling.name} from another run, or with other "
            "fields, times or another grid. Choose another folder with --out, or move them "
            f"away with {HIDDEN}."
        )

    def _series(self, root: Path, is_zarr: bool) -> list[Series | ZarrSeries]:
        """Of the reads, and of the months."""
        found: list[Series | ZarrSeries] = []
        for folder, named in (("", self._file_from), ("monthly", self._month_from)):
            where = self.coupling.name, root / folder, root / "rewound" / folder
            found.append(ZarrSeries(*where, named) if is_zarr else Series(*where))
        return found

    def fence_in(self, link: Link, fence: Fence, claimant: Claimant) -> None:
        """Once the rank has joined."""
        name = self.coupling.name
        self._link, self._fence, self.coupling = link, fence, link.couplings[name]
        self._logbook = Logbook(self.handle.path, link)
        self.is_guest = link.component not in self.run.components
        self._open(fence.root)
        key = f"{link.component}-{link.run_id}-{len(link.rewinds)}"
        self.drafts = Drafts(self.work / "drafts", key, link.rank)
        self._files = InputFiles(fence.root, [self.steps, self.months], self._page)
        lags = stretch_lags(self.coupling.input.lag if ends_are_open(self.coupling) else 0)
        self._hold = Hold(claimant, fence, self.out, name, self._files, *lags)
        self._unread = max(link.next_time(name), self.coupling.first)
        self._held_in = 0
        """The opening of the fence after which the rank last took hold of the files."""

    def pass_fence(self) -> None:
        """Before anything is written. It takes back what the run's history has abandoned."""
        if not self._fence.is_open:
            self.check_run_folder()
            self._fence.open()
        if self._held_in != self._fence.openings:
            unread = partial(self.end_of, self._unread)
            self._hold.take(self.content, self.is_guest, unread, self._go_back)
            self._held_in = self._fence.openings
            self._has_entered = self._has_met_a_stranger = False

    def _page(self) -> Page | None:
        """Another run's page gives way only if that run has no files here, and cannot go on."""
        writer = self.content, self.coupling
        page = page_of(self.handle, self._root, self.out, self.coupling.name, writer)
        self._has_met_a_stranger |= page is not None and page.content != self.content
        if self._has_met_a_stranger and self._has_files():
            raise self._strangers()
        if page and page.content != self.content and page.stretches and page.holder.folder:
            owner = Path(os.fsdecode(page.holder.folder))
            if os.path.exists(owner / "run.json") and not owner.samefile(self.handle.path):
                raise ConfigError(
                    f"{self.out} has {self.coupling.name} from another run: the one in {owner}. "
                    f"Choose another folder with --out, or move {HIDDEN} away."
                )
        return page

    def _go_back(self, page: Page, cuts: tuple[int, ...]) -> None:
        """Take back the totals that have counted abandoned reads."""
        firsts = [*map(self.coupling.first_abandoned, cuts)]
        for taking in page.taken:
            first = self.read_ending_from(taking.stretches[0].first)
            # A component that makes all those reads again keeps their totals while they agree.
            if self.is_guest or first < self._unread:
                firsts.append(first)
        if firsts and self.work.exists():
            take_back(self.work, self.bounds(min(firsts))[0])

    def read_ending_from(self, time: int) -> int:
        """The first whose file ends then or later."""
        t = self.coupling.round_up(time)
        while self.end_of(t) < time:
            t += self.coupling.input.every
        return t

    def follow(self, link: Link, unread: int) -> None:
        """Remove all drafts, and the totals that this job will not keep up."""
        names = map(self.file_of, (unread - self.coupling.input.every, unread))
        archiver = f"{link.component}.{link.run_id}"
        self.stored.refuse_leaving(self.handle.path, archiver, names)
        self.check_run_folder()
        make_folder(self.work)
        self.drafts.clear()
        if link.run_id and os.access(self.handle.path, os.W_OK):
            self._open_spare(spare_folder(self.handle, link, self._work_folder(self.content)))
        if self.cells and not self.monthly:  # No read will be compared with what totals have.
            take_back(self.work, self.bounds(unread)[0], self.cells)

    def _open_spare(self, spare: Path) -> None:
        """Totals that are not kept up could later pass for another history's."""
        fenced = self._fence.root / relpath(spare, self.out.resolve())
        if self.monthly and not self._in_run_folder:
            make_folder(spare, ONLY_OWNER_WRITES, within=spare.parents[2])
            self.spare, rewinds = fenced, self._link.rewinds
            heeded = max((int(note.stem) for note in fenced.glob("*.history")), default=0)
            if cuts := rewinds[heeded:]:
                take_back(fenced, self.bounds(self.coupling.first_abandoned(min(cuts)))[0])
                write_whole(fenced / f"{len(rewinds)}.history", b"")
        else:
            for file in fenced.glob("*"):
                file.unlink(missing_ok=True)

    @property
    def totals(self) -> list[Path]:
        """The folders that have them."""
        return [self.work, self.spare] if self.spare and self.spare.exists() else [self.work]

    def take_back_months(self, t: int) -> None:
        """From that of this read on, since the read differs from the one that they have."""
        self._hold.refuse_foreign_from(self.end_of(t))
        with self._fence.turn():
            self.months.take_back(self.months.names(self.month_of(t)))

    def may_take_back_from(self, t: int) -> bool:
        """Whether the folder has written the files of this read and the later ones, if any."""
        return self._hold.owns_from(self.end_of(t))

    def take_back_after(self, t: int) -> None:
        """The files of later reads. The run has gone back, and will make those again."""
        if self._hold.has(end := self.end_of(t) + 1) or self._later_files(t):
            self._hold.give_up_from(end, lambda: self.steps.take_back(self._later_files(t)))

    def _later_files(self, t: int) -> list[str]:
        name = self.file_of(t)
        return [each for each in self.steps.names(name) if order(each) > order(name)]

    def publish(self, t: int, step: Path, month: Path | None) -> None:
        """Put a read's finished drafts in place. A file with other values is taken back first."""
        end, name, month_name = self.end_of(t), self.file_of(t), self.month_of(t)

        def move() -> None:
            self.steps.take_back(self.steps.names(name))

        if self._hold.has(end):
            if self.steps.contradicts(step, name):
                self._hold.give_up_from(end, move)
            elif month and self.months.contradicts(month, month_name):
                self._hold.refuse_foreign_from(end)
        self._hold.note(end)
        if month:
            self.months.publish(month, month_name)
        self.steps.publish(step, name)

    def enter(self, t: int) -> None:
        """Before this rank writes anything of that read."""
        self.check_run_folder()
        self._unread = t
        if not self.work.exists():  # It has been moved away.
            make_folder(self.work)
            self._has_entered = False
        if not self._has_entered:
            self.keep_form()
            self._has_entered = True

    def keep_form(self) -> None:
        """What later jobs must write in the same way."""
        keep_level_names(self.work, self.levels)
        if self.target.has_own_sphere:
            write_whole(self.work / _OWN_SPHERE, b"", 0o666)

    def check_run_folder(self) -> None:
        """Another experiment may take the name of one that has gone."""
        if self._in_run_folder and (fate := self.handle.displacement()):
            raise ConfigError(f"{fate}, with the archive in it.")

    def bounds(self, t: int) -> tuple[int, int]:
        return bounds_of(self.coupling, t)

    def end_of(self, t: int) -> int:
        """The time by which the manifest knows that read's file."""
        return self.bounds(t)[1]

    def version(self, t: int) -> tuple[Target, Layout]:
        """A file from before an edit has the fields that its frame has, and its puts' logbook."""
        first, last = self.coupling.window(t)
        version, logbook = version_at(self.coupling.input, first), self._logbook.at(last)
        if (key := (version and version.until, *logbook.items())) not in self._versions:
            target, layout = self.target, self._layout
            if version:
                target = dataclasses.replace(target, coupling=self.coupling.at(t))
                layout = Layout(self.run, target, self.plain, self.levels)
            self._versions[key] = target, layout.with_logbook(logbook)
        return self._versions[key]

    def finished(self, draft: Path, t: int) -> Path:
        """A whole draft of that read or its month, in the archive's format."""
        is_compressed = self.format == "netcdf4"
        return self._compressor.compressed(draft, self.version(t)[1]) if is_compressed else draft

    def number(self, t: int) -> int:
        """Of the read, among the digests."""
        return count_due(self.coupling.input.every, self.run.begin, t)

    def quantities(self, t: int) -> Extents:
        """What the values of the read that is being written are, for a digest."""
        return [
            (1, repr([self.meaning.name, sorted(quantities(self.coupling.at(t)).items())]).encode())
        ]

    def file_of(self, t: int) -> str:
        return self._file_from(self.bounds(t)[0])

    def month_of(self, t: int) -> str:
        return self._month_from(self.bounds(t)[0])

    def _file_from(self, begin: int) -> str:
        date = date_of(self.run, begin)
        is_midnight = date.hour == date.minute == date.second == 0
        clock = "" if is_midnight and divides(DAY, self.coupling.input.every) else "T%H%M%S"
        return f"{self.coupling.name}_{date.strftime(f'%Y-%m-%d{clock}')}.nc"

    def _month_from(self, begin: int) -> str:
        return f"{self.coupling.name}_{date_of(self.run, begin).strftime('%Y-%m')}.nc"

    def _check_months(self) -> None:
        read = self.coupling.input
        if any(field.across for field in read.fields.values()):
            raise ConfigError(f"{self.coupling.key}: {NO_MONTHLY_STATISTICS}")
        begin, _ = self.bounds(self.coupling.first)
        offset = begin - month_around(self.run, begin)[0]
        if read.reduce != "mean" or not divides(read.every, DAY) or offset % read.every:
            raise ConfigError(
                f"{self.coupling.key}: monthly means are made of means that tile each day from "
                'midnight. Give the input reduce = "mean", every = "1d", and a lag of 0 or of its '
                "output's period, and start the run at midnight."
            )

    def _work_folder(self, content: str) -> Path:
        return self.out / HIDDEN / f"{self.coupling.name}-{content}"

    def _content(self) -> tuple[str, Grid | None]:
        """A name that differs whenever the files' content would, but not by what an edit changes.

        If the files were begun without fractions, the grid that they show is given too.
        """
        read, grid = self.coupling.input.original or self.coupling.input, self.target.grid
        named = partial(content_hash, self.handle.token())
        if any(self.out.glob(f"{HIDDEN}/{self.coupling.name}-{'?' * 16}")):
            for shown in (grid, bare(grid)):
                for kept in range(len(read.vectors) + 1):  # The run may have gained some.
                    content = named(replace(read, vectors=read.vectors[:kept]), shown.digest)[:16]
                    if self._work_folder(content).exists():
                        log.warning(
                            "%s: an earlier release began these files, so the new ones too have "
                            "its coordinates, and no fractions or areas. Another --out would have "
                            "them.",
                            self.coupling.key,
                        )
                        return content, shown
        files = {"weights": basename(read.weights), "initial": basename(read.initial)}
        read = replace(read, vectors=(), **files)
        names = [named(read, digest)[:20] for digest in hooks.lineage(self.handle, grid)]
        return next((each for each in names if self._work_folder(each).exists()), names[0]), None
