"""One input's place in an archive: the names of its files, and which run may write them."""

import hashlib
import logging
from functools import partial
from os.path import basename
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from gridlink import Grid, Link, RunHandle
from gridlink.apps.archive.drafts import Drafts
from gridlink.apps.archive.layout import Layout
from gridlink.apps.archive.meaning import Meaning
from gridlink.apps.archive.months import take_back
from gridlink.apps.archive.series import Series
from gridlink.apps.archive.target import Target, bare
from gridlink.apps.archive.writers import Writers
from gridlink.apps.archive.zarr_store import ZarrStore
from gridlink.dates import DAY, date_of, month_around
from gridlink.errors import ConfigError, RunStopped
from gridlink.spec import InputSpec, divides
from gridlink.util.durable import make_folder
from gridlink.util.exclusive import exclusively
from gridlink.util.lives import begin_life, may_have_gone_on

log = logging.getLogger(__name__)
HIDDEN = ".gridlink"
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
        if monthly:
            self._check_months()
        content, self.plain = self._content()
        target.refuse_mixed_components(strictly=not self.plain)
        self.layout = Layout(self.run, target, self.plain)
        name = self.coupling.name
        self.format, is_zarr = format, format == "zarr"
        self.steps, self.months = self._series(is_zarr)
        self.work = self._work_folder(content)
        self.meaning = Meaning(target, self.work, handle.grid)
        self.stored = handle.stored_drafts(self.work, self.meaning.changed)
        others = [each.names() for each in self._series(not is_zarr)]
        if any(others) or (is_zarr and self.stored.exist()):
            raise ConfigError(
                f"{out} has {name} in another format. Keep that, or choose another --out."
            )
        entries = out / HIDDEN / f"{name}.writers"
        self._writers = Writers(entries, content, cells, self.coupling.input.every)
        self._writers.is_heir = self._in_run_folder and handle.is_copy
        # No file comes into sight before the work folder exists, so look for files first.
        strangers = self._writers.strangers()
        if not (self.steps.names() or self.months.names()):
            self._writers.forget(strangers)
        elif strangers or not self.work.exists():
            raise ConfigError(
                f"{out} has files of {name} from another run, or with other fields, "
                "times or another grid. Choose another folder with --out, or move them away."
            )

    def _series(self, is_zarr: bool) -> list[Series | ZarrStore]:
        """Of the reads, and of the months."""
        found: list[Series | ZarrStore] = []
        for folder, named in (("", self._file_from), ("monthly", self._month_from)):
            where = self.coupling.name, self.out / folder, self.out / "rewound" / folder
            found.append(ZarrStore(*where, named) if is_zarr else Series(*where))
        return found

    def follow(self, link: Link, unread: int) -> None:
        """Once the rank has joined: remove all drafts, and take back what rewinds abandoned."""
        writers, self.coupling = self._writers, link.couplings[self.coupling.name]
        writers.run, writers.history = link.run_id, len(link.rewinds)
        if writers.is_abandoned() or writers.is_refused(link.run_id):
            raise self._another_runs()
        names = map(self.file_of, (unread - self.coupling.input.every, unread))
        archiver = f"{link.component}.{link.run_id}"
        self.stored.refuse_leaving(self.handle.path, archiver, names)
        self.check_run_folder()
        make_folder(self.work)
        key = f"{link.component}-{link.run_id}-{len(link.rewinds)}"
        self.drafts = Drafts(self.work / "drafts", key, link.rank)
        self.drafts.clear()
        self._life = link.run_id and begin_life(self.handle.path, self.handle.folder_id)
        if link.rewinds and self.cells:
            with exclusively(self.work / "lock"):
                if unheeded := link.rewinds[writers.heeded() :]:
                    self._take_back(self.coupling.first_abandoned(min(unheeded)))
        if self.cells:
            self._refuse_other_areas(self.steps, self.file_of(unread))
            self._refuse_other_areas(self.months, self.month_of(unread))

    def _refuse_other_areas(self, store: Series | ZarrStore, name: str) -> None:
        """A store has one `cell_area` for all its records. It shows which setting they had."""
        if not isinstance(store, ZarrStore) or (stored := store.area_before(name)) is None:
            return
        exists = self.target.grid.mask.ravel()
        alike = {by: (self.target.area(by) == stored)[exists].sum() for by in ("geometry", "model")}
        if alike[self.coupling.input.areas] < max(alike.values()):
            raise ConfigError(
                f"An edit has changed the areas of {self.coupling.key}, and its store can have "
                "only one cell_area. Choose another folder with --out: no read is lost."
            )

    def _take_back(self, first: int) -> None:
        """Every step can be repeated. The writers' entries say that all were made."""
        last, run = first - self.coupling.input.every, self._writers.run
        # An archive in the run's folder was copied with it, so what others wrote is its own past.
        if self._writers.are_others_past(run, last) and not self._in_run_folder:
            raise self._another_runs()
        self.refuse_a_twins()
        self.steps.take_back(self.steps.names(self.file_of(first)))
        self.months.take_back(self.months.names(self.month_of(first)))
        take_back(self.work, self.bounds(first)[0])
        self._writers.go_back(run, last)

    def refuse_a_twins(self) -> None:
        """Before files are taken back. A copy on another file system may have the same `run_id`."""
        handle = self.handle
        has_gone_on = partial(may_have_gone_on, handle.path, handle.folder_id)
        for file in () if self._in_run_folder else self.work.glob("*.life"):
            life, crossing, _ = file.name.split(".")
            if crossing != handle.crossing and has_gone_on(life):
                raise self._another_runs()

    def enter(self, t: int, repeated: bool) -> None:
        """Before this rank writes anything of that read."""
        self.check()
        if not self._writers.enter(self._writers.run, t, repeated):
            raise self._another_runs()
        if not self.work.exists():  # It has been moved away.
            make_folder(self.work)
        if self._life:
            (self.work / f"{self._life}.{self.handle.crossing}.life").touch()
            self._life = ""

    def check(self) -> None:
        """Raises if this rank may write here no more."""
        self.check_run_folder()
        if self._writers.is_abandoned():  # Ranks of the next history have begun elsewhere.
            log.warning("The run was rewound, and this rank is of the history that it left.")
            raise RunStopped("the run was rewound.")
        if self._writers.is_refused(self._writers.run):
            raise self._another_runs()

    def check_run_folder(self) -> None:
        """Another experiment may take the name of one that has gone."""
        if self._in_run_folder and (fate := self.handle.displacement()):
            raise ConfigError(f"{fate}, with the archive in it.")

    def _another_runs(self) -> ConfigError:
        return ConfigError(
            f"{self.out} has files of {self.coupling.name} from another run, such as a copy "
            "of this one, its original, or what followed a backup that has been restored. Choose "
            "another folder with --out: no read is lost."
        )

    def bounds(self, t: int) -> tuple[int, int]:
        """The model times that a read stands for. In a merge, each part has its own period."""
        if not self.coupling.reduced:
            return (self.coupling.window(t)[1],) * 2
        parts = [p.stands_for(*p.window(t)) for p in self.coupling.each_part() if p.reduced]
        return min(begin for begin, _ in parts), max(end for _, end in parts)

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
        named = partial(_hash, self.handle.token())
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
        names = [named(read, digest)[:20] for digest in self.handle.lineage(grid)]
        return next((each for each in names if self._work_folder(each).exists()), names[0]), None


def _hash(token: str, read: InputSpec, digest: str) -> str:
    read = replace(read, max_behind=1, delivery="auto", grid="", gained_vectors=msgspec.UNSET)
    read = replace(read, first_read=msgspec.UNSET)
    return hashlib.sha256(msgspec.json.encode([token, read, digest], order="sorted")).hexdigest()
