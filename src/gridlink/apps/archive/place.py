"""One input's place in an archive: the names of its files, and which run may write them."""

import hashlib
import logging
from contextlib import nullcontext
from functools import partial
from os.path import basename, relpath
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from gridlink import Grid, Link, RunHandle
from gridlink.apps.archive.drafts import Drafts, Extents
from gridlink.apps.archive.folders import note_folder, spare_folder
from gridlink.apps.archive.layout import Layout
from gridlink.apps.archive.level_names import keep_level_names, level_names
from gridlink.apps.archive.machines_apart import excesses
from gridlink.apps.archive.meaning import Meaning, quantities
from gridlink.apps.archive.months import take_back
from gridlink.apps.archive.series import Series
from gridlink.apps.archive.signatures import Signatures
from gridlink.apps.archive.target import Target, bare
from gridlink.apps.archive.writers import Writers
from gridlink.apps.archive.zarr_series import ZarrSeries
from gridlink.dates import DAY, date_of, month_around
from gridlink.errors import ConfigError, RunStopped
from gridlink.spec import Coupling, InputSpec, count_due, divides, inputs_of
from gridlink.status import REWOUND
from gridlink.util.durable import make_folder, write_whole
from gridlink.util.exclusive import exclusively
from gridlink.util.fence import Fence
from gridlink.util.lives import Course
from gridlink.util.own_files import ONLY_OWNER_WRITES

log = logging.getLogger(__name__)
HIDDEN = ".gridlink"
PASSES = f"{HIDDEN}/passes"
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
        self.is_apart = handle.is_apart
        if monthly:
            self._check_months()
        content, self.plain = self._content()
        target.refuse_mixed_components(strictly=not self.plain)
        self.levels = level_names(work := self._work_folder(content), self.coupling)
        # In this order, since another rank may be writing them in the other.
        target.has_own_sphere = not any(work.glob("*.meaning")) or (work / _OWN_SPHERE).exists()
        self.layout = Layout(self.run, target, self.plain, self.levels)
        self.content, self.format = content, format
        self._first: int | None = None
        """The first read that this life has added to the archive."""
        self._found: list[str] = []
        """The files that were there as this life began, from its first read on."""
        self.spare: Path | None = None
        """Where the run's folder has the monthly totals too, so that a backup has its own."""
        self._open(out)
        self.stored = handle.stored_drafts(self.work, lambda name: self.meaning.changed(name))
        others = [each.names() for each in self._series(out, format != "zarr")]
        if any(others) or (format == "zarr" and self.stored.exist()):
            raise ConfigError(
                f"{out} has {self.coupling.name} in another format. Keep that, or choose another "
                "--out."
            )

    def _open(self, root: Path) -> None:
        """From now on, the archive's files are reached by that path."""
        name, handle = self.coupling.name, self.handle
        self.steps, self.months = self._series(root, self.format == "zarr")
        self.work = root / HIDDEN / f"{name}-{self.content}"
        self.meaning = Meaning(self.target, self.work, handle.grid)
        entries = root / HIDDEN / f"{name}.writers"
        self._writers = Writers(entries, self.content, self.cells, self.coupling.input.every)
        self._writers.is_heir = self._in_run_folder and handle.is_copy
        self._signatures = Signatures(handle, self.work, self._in_run_folder)

    def refuse_other_files(self) -> None:
        """Before the rank joins."""
        # No file comes into sight before the work folder exists, so look for files first.
        self._strangers = self._writers.strangers()
        has_files = self.steps.names() or self.months.names()
        if has_files and (self._strangers or not self.work.exists()):
            raise ConfigError(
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

    def fence_in(self, link: Link, fence: Fence, course: Course | None) -> None:
        """Once the rank has joined. It has a `course` where machines share no run folder."""
        self.course = course
        self._fence, self.coupling = fence, link.couplings[self.coupling.name]
        self.is_guest = link.component not in self.run.components
        self._open(fence.root)
        self._writers.run, self._writers.rewinds = link.run_id, link.rewinds
        key = f"{link.component}-{link.run_id}-{len(link.rewinds)}"
        self.drafts = Drafts(self.work / "drafts", key, link.rank)

    def pass_fence(self) -> None:
        """Before anything is written."""
        if not self._fence.is_open:
            self.check_run_folder()
            self._fence.open()

    def follow(self, link: Link, unread: int) -> None:
        """Remove all drafts, and take back what rewinds and restored backups abandoned."""
        writers = self._writers
        if writers.is_abandoned():  # Either this life was, or the run is from a backup.
            self._fence.confirm()
        if (writers.is_abandoned() and not writers.heeded()) or writers.is_refused(link.run_id):
            raise self._another_runs()
        self._refuse_a_present_owner()
        excess = self._excess(link, unread)
        if self._strangers:
            with self._fence.turn():  # Somebody may be taking back their files.
                writers.forget(self._strangers)
        names = map(self.file_of, (unread - self.coupling.input.every, unread))
        archiver = f"{link.component}.{link.run_id}"
        self.stored.refuse_leaving(self.handle.path, archiver, names)
        self.check_run_folder()
        make_folder(self.work)
        self.drafts.clear()
        if link.run_id and self._signatures.begin_life():
            note_folder(self.handle, link, self.out)
            self._open_spare(spare_folder(self.handle, link, self._work_folder(self.content)))
        if self.cells and (
            writers.unheeded() or excess or self._signatures.abandoned(self.coupling.input.every)
        ):
            make_folder(writers.lock.parent)
            # Where files cannot be locked, a component can still go on from a backup.
            is_needed = writers.unheeded() or self.is_guest
            lock = exclusively(writers.lock, shared=True) if is_needed else nullcontext()
            with lock, self._fence.turn():
                self._leave_abandoned(unread, excess)
        if self.cells and self.course:
            self._signatures.adopt(self.course)
        if self.cells and not self.monthly:  # No read will be compared with what totals have.
            take_back(self.work, self.bounds(unread)[0], self.cells)

    def _open_spare(self, spare: Path) -> None:
        """Totals that are not kept up could later pass for another history's."""
        fenced = self._fence.root / relpath(spare, self.out.resolve())
        if self.monthly and not self._in_run_folder:
            make_folder(spare, ONLY_OWNER_WRITES, within=spare.parents[2])
            self.spare, rewinds = fenced, self._writers.rewinds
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

    def _excess(self, link: Link, unread: int) -> dict[Path, int]:
        """As `Signatures.abandoned`, by the run's records. What is in doubt is refused."""
        signed, handle = self._signatures.files(), self.handle
        find = partial(excesses, handle, signed, coupling=self.coupling, is_guest=self.is_guest)
        if not (self.course and self.cells and any(find(self.course))):
            return {}
        # Some life may be of a start that came after this rank had asked.
        found = [*find(handle.learn_starts(link) or self.course)]
        certain = [each.first for each in found if each.is_certain]
        anew = min(
            [unread, *certain, *map(self.coupling.first_abandoned, self._writers.unheeded())]
        )
        if doubted := [each for each in found if each.first < anew]:
            file, first, _ = min(doubted, key=lambda each: each.first)
            raise ConfigError(
                f"{self.out} has {self.coupling.name} from a job that was broken off, and a "
                f"machine's folder has since gone back into that job. So {self.file_of(first)} and "
                "what that job wrote later may be of a history that was abandoned. If all machines "
                "were restored, choose another folder with --out. If the run itself has not gone "
                f"back, delete {self._work_folder(self.content) / file.name}, and start again."
            )
        return {each.signature: each.first for each in found}

    def witness(self, course: Course) -> None:
        """Notes how far the run's records have come."""
        self.course = course
        self._signatures.witness(course)

    def _leave_abandoned(self, unread: int, excess: dict[Path, int]) -> None:
        firsts = [*map(self.coupling.first_abandoned, self._writers.unheeded())]
        abandoned = self._signatures.abandoned(self.coupling.input.every)
        abandoned |= {file: first for file, first in excess.items() if file.exists()}
        if self._writers.predecessors() and not self._in_run_folder:
            abandoned = {}  # They are its original's.
        if doubted := [file for file, first in abandoned.items() if first is None]:
            firsts += self._first_in_doubt(doubted, unread, is_rewound=bool(firsts))
        known = [first for first in abandoned.values() if first is not None]
        # A component that makes all those reads again keeps their totals for as long as they agree.
        if firsts := firsts + [first for first in known if self.is_guest or first < unread]:
            self._take_back(min(firsts))
        # Of several ranks, another may be past this one's next read, and never write it again.
        is_alone = len(self.cells) == self.target.grid.size
        if firsts := known + [unread] * (is_alone and None in abandoned.values()):
            self._take_back_files(min(firsts))
        self._signatures.forget([*abandoned])

    def _first_in_doubt(self, doubted: list[Path], unread: int, is_rewound: bool) -> list[int]:
        """An earlier release noted no reads of its abandoned life. Some may now be skipped."""
        coupling = self.coupling
        if self.is_guest:
            first = self.file_of(unread) if self._in_run_folder else ""
            if self.steps.names(first) and not is_rewound:
                raise self._forgotten(doubted) if self.course else self._another_runs()
        elif unread == coupling.first and any(p.input.first_read for p in coupling.each_part()):
            if (removal := _removed_at(self.handle, coupling)) is not None:
                return [coupling.first_abandoned(removal)]
            if self.steps.names() != self.steps.names(self.file_of(unread)):
                raise self._another_runs()
            return [unread - coupling.input.every]
        return []

    def _refuse_a_present_owner(self) -> None:
        """A copy may stand in for a run that is lost, but not for one that may go on itself."""
        writers, name = self._writers, self.coupling.name
        owners = {(entry.run, entry.content) for entry in writers.predecessors()}
        for run, content in () if writers.is_heir else owners:
            signed = Signatures(self.handle, self._work_folder(content), False).places()
            beside = [(place, str(self.handle.path.resolve())) for place in signed]
            for home in writers.home_of(run) or beside:
                if owner := self.handle.find_other(*home):
                    raise ConfigError(
                        f"{self.out} has {name} from another run, such as a copy of this one or "
                        f"its original: the one in {owner}. Choose another folder with --out: no "
                        "read is lost."
                    )

    def _take_back(self, first: int) -> None:
        """Every step can be repeated. The writers' entries say that all were made."""
        last, run = first - self.coupling.input.every, self._writers.run
        # An archive in the run's folder was copied with it, so what others wrote is its own past.
        if self._writers.are_others_past(run, last) and not self._in_run_folder:
            raise self._another_runs()
        self._take_back_files(first)
        take_back(self.work, self.bounds(first)[0])
        self._writers.go_back(run, last)

    def _take_back_files(self, first: int) -> None:
        self.refuse_a_twins()
        self.steps.take_back(self.steps.names(self.file_of(first)))
        self.months.take_back(self.months.names(self.month_of(first)))

    def take_back_months(self, t: int) -> None:
        """From that of this read on. Every rank may find cause to."""
        with self._fence.turn():
            self.months.take_back(self.months.names(self.month_of(t)))

    def refuse_a_twins(self) -> None:
        """Before files are taken back."""
        if self._signatures.are_a_twins():
            raise self._another_runs()

    def enter(self, t: int, repeated: bool, is_past: bool, has_outlived: bool) -> None:
        """Before this rank writes anything of that read, which `is_past` for some other rank.

        One that `has_outlived` a rewind is the earlier history's too, so this life adds nothing.
        """
        self.check()
        if not self._writers.enter(self._writers.run, t, repeated):
            raise self._another_runs()
        if not self.work.exists():  # It has been moved away.
            make_folder(self.work)
        if self._first is None or not self._writers.home_of(self._writers.run):
            self.keep_form()
            is_open = ends_are_open(self.coupling)
            self._writers.describe(self.handle.folder_id, self.handle.path.resolve(), is_open)
            self._signatures.sign()
            if self.course:
                self._signatures.witness(self.course)
            self._found = self.steps.names(self.file_of(t))
            is_past |= (self.is_guest or repeated) and self.file_of(t) in self._found
            self._first = t + self.coupling.input.every if is_past else t
        if has_outlived and self._first == t and self.file_of(t) in self._found:
            self._first = t + self.coupling.input.every
        self._signatures.note(self._first, t)

    def keep_form(self) -> None:
        """What later jobs must write in the same way."""
        keep_level_names(self.work, self.levels)
        if self.target.has_own_sphere:
            write_whole(self.work / _OWN_SPHERE, b"", 0o666)

    def check(self) -> None:
        """Raises if this rank may write here no more."""
        self.check_run_folder()
        if self._writers.is_abandoned():  # Ranks of the next history have begun elsewhere.
            log.warning("The run was rewound, and this rank is of the history that it left.")
            raise RunStopped(f"{REWOUND}{min(self._writers.unheeded(), default=0)}.")
        if self._writers.is_refused(self._writers.run) or self._signatures.show_a_twins_reads():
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

    def _forgotten(self, signatures: list[Path]) -> ConfigError:
        files = " and ".join(str(self._work_folder(self.content) / f.name) for f in signatures)
        return ConfigError(
            f"{self.out} has {self.coupling.name} from a job of an earlier release, and this "
            "machine's folder has since gone back to before that job. If all machines were "
            "restored, choose another folder with --out. If the run itself has not gone back, "
            f"delete {files}, and start again."
        )

    def bounds(self, t: int) -> tuple[int, int]:
        return _bounds(self.coupling, t)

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
        names = [named(read, digest)[:20] for digest in self.handle.lineage(grid)]
        return next((each for each in names if self._work_folder(each).exists()), names[0]), None


def ends_are_open(coupling: Coupling) -> bool:
    """Whether a file lacks the put at the end of its bounds."""
    return coupling.window(coupling.first)[1] < _bounds(coupling, coupling.first)[1]


def _bounds(coupling: Coupling, t: int) -> tuple[int, int]:
    """The model times that a read stands for. In a merge, each part has its own period."""
    if not coupling.reduced:
        return (coupling.window(t)[1],) * 2
    parts = [p.stands_for(*p.window(t)) for p in coupling.each_part() if p.reduced]
    return min(begin for begin, _ in parts), max(end for _, end in parts)


def before_edits(handle: RunHandle, component: str, name: str) -> list[Coupling]:
    """An input in each earlier run file that is kept, and has it."""
    runs = (run.components for run in handle.earlier_specs() if component in run.components)
    return [found for each in runs if (found := inputs_of(each, component).get(name))]


def _removed_at(handle: RunHandle, coupling: Coupling) -> int | None:
    """The time of the last edit that removed this input, if its run files are kept."""
    runs = {run.edits or 0: run for run in handle.earlier_specs()}

    def has(number: int) -> bool:
        component = runs[number].components.get(coupling.consumer)
        return component is not None and coupling.name in component.inputs

    number = handle.spec().edits or 0
    while number - 1 in runs and not has(number - 1):
        number -= 1
    return (runs[number].edited_at or 0) if {number - 1, number} <= runs.keys() else None


def content_hash(token: str, read: InputSpec, digest: str) -> str:
    read = replace(read, max_behind=1, delivery="auto", grid="", gained_vectors=msgspec.UNSET)
    read = replace(read, first_read=msgspec.UNSET, repeats_from=msgspec.UNSET)
    read = replace(read, drops_strays=msgspec.UNSET)
    return hashlib.sha256(msgspec.json.encode([token, read, digest], order="sorted")).hexdigest()
