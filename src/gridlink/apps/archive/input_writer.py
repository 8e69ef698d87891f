"""One input's files in an archive, as one rank writes them."""

import logging
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import cache, partial
from itertools import chain
from pathlib import Path

from gridlink import Frame, Grid, Link
from gridlink.apps.archive.bands import cells_in
from gridlink.apps.archive.digests import Digests, digested_bands
from gridlink.apps.archive.drafts import Extents
from gridlink.apps.archive.late_months import end_in_part
from gridlink.apps.archive.layout import Layout
from gridlink.apps.archive.months import (
    Month,
    drop_copies,
    has_copies,
    months,
    take_back,
    totals_until,
)
from gridlink.apps.archive.place import Place
from gridlink.apps.archive.recount import Uncountable, earlier_reads
from gridlink.apps.archive.series import order
from gridlink.apps.archive.sourceless import Shares, has_no_source, without_sources
from gridlink.dates import month_around
from gridlink.errors import ConfigError, GridlinkError, RunStopped, Timeout
from gridlink.spec import PENDING, cut_period, due_times, next_due
from gridlink.util.durable import make_folder, write_whole

log = logging.getLogger(__name__)
_STEP, _MONTH = "step", "month"
_AHEAD = "ahead"
"""The note of a rank that can only keep totals which reach further, while its reads agree."""

_Parts = list[tuple[range, Extents]]
"""Of one file: bands of cells, with their bytes."""


class InputWriter:
    def __init__(self, place: Place, link: Link, grid: Grid, shares: Shares) -> None:
        """The rank has joined with that `grid`."""
        self._place, self._link, self._grid, self.shares = place, link, grid, shares
        self._coupling, self._drafts = place.coupling, place.drafts
        self._is_guest, self._was_monthly = place.is_guest, bool(digested_bands(place.work))
        self._fitters: dict[tuple[Layout, range], Callable[[Frame], Frame]] = {}
        self._openings: dict[tuple[Layout, range], Extents] = {}
        self._months: dict[range, list[Month]] = {}
        self._counted: dict[range, int] = {}
        """By band, the last read that this life has taken into its totals."""
        self._recounted: dict[range, tuple[str, str]] = {}
        """By band, the last month whose files could not be counted, and any file that was gone."""
        self._missed = ""
        """The last month for which this life has asked for its files."""
        self._written: tuple[int, list[str]] = -1, []
        """The last read that this rank wrote, and the kinds of its drafts."""
        self._has_published = False

    def write(self, t: int, frame: Frame) -> None:
        """This rank's cells, unless the drafts have them. The step's mark tells of any month."""
        if not (self.is_written(t) or (self.is_published(t) and self._written[0] == t)):
            step, month = self._parts(t, frame)
            if month:
                self._drafts.write(t, _MONTH, self._with_openings(t, month))
            is_whole = sum(len(band) for band, _ in month) == sum(map(len, self.shares.bands))
            totals, end = chain.from_iterable(self._months.values()), self._place.bounds(t)[1]
            is_ahead = any(each.has_passed(end + 1) for each in totals)
            note = _MONTH if is_whole else _AHEAD if is_ahead else _STEP
            note += f"-{self._place.version(t)[1].record_at}"
            self._drafts.write(t, _STEP, self._with_openings(t, step), note)
            self._written = t, [_STEP, _MONTH] if month else [_STEP]

    def _with_openings(self, t: int, parts: _Parts) -> Extents:
        _, layout = self._place.version(t)
        for band, extents in parts:
            if (layout, band) not in self._openings:
                self._openings[layout, band] = list(layout.opening(band))
            yield from chain(self._openings[layout, band], extents)

    def is_written(self, t: int) -> bool:
        last, kinds = self._written
        is_there = last == t and all(self._drafts.is_written(t, kind) for kind in kinds)
        return is_there or not self.shares.bands

    def is_published(self, t: int) -> bool:
        return self._drafts.is_published(t)

    def publish(self, t: int) -> None:
        """If that falls to this rank, and all have written."""
        place, drafts, writers = self._place, self._drafts, self.shares.writers
        if self._link.rank != writers[0] or (notes := drafts.notes(t, _STEP)).keys() != {*writers}:
            return
        kinds, offsets = map(set, zip(*(note.split("-") for note in notes.values()), strict=True))
        if len(offsets) > 1:
            raise ConfigError(
                f"The ranks of {self._link.component} disagree on the header of "
                f"{place.file_of(t)}. Start them all again, with one command: no read is lost."
            )
        has_month = kinds == {_MONTH}
        if has_month and drafts.notes(t, _MONTH).keys() != notes.keys():
            return
        place.check_run_folder()
        if not self._has_published:
            if not place.stored.exist() and place.may_take_back_from(t):
                self._take_back_months(t, _AHEAD in kinds)
            self._go_on_from(t)
            self._has_published = True
        place.publish(t, self._finished(t, _STEP), self._finished(t, _MONTH) if has_month else None)
        drafts.note_published(t)

    def drop_copies(self, t: int) -> None:
        """Once that read is published. No other machine can reach this one's own run folder."""
        place = self._place
        if not place.monthly:
            return
        is_first = self._link.rank == self.shares.writers[0]
        with suppress(Timeout, RunStopped):
            ends_at_cuts = cache(partial(self._ends_at_cuts, t))
            for folder in place.totals:
                if is_first or (place.is_apart and folder == place.spare):
                    drop_copies(place.run, folder, ends_at_cuts)

    def _finished(self, t: int, kind: str) -> Path:
        return self._place.finished(self._drafts.file(kind), t)

    def _take_back_months(self, t: int, is_ahead: bool) -> None:
        """Those that hold later reads than this, unless they could not be made again."""
        place, (begin, end) = self._place, self._place.bounds(t)
        is_spared = is_ahead or end == month_around(place.run, begin)[1]
        later = place.months.names(own := place.month_of(t))
        if abandoned := [name for name in later if name != own or not is_spared]:
            place.months.take_back(abandoned)

    def _go_on_from(self, t: int) -> None:
        """All ranks are at this read, so the run will make any later one again.

        Files that a rewind has spared, or that another folder wrote, stay while the reads agree.
        """
        place = self._place
        name, first = place.file_of(t), place.file_of(self._coupling.first)
        if place.may_take_back_from(t) and not self._outlived_a_rewind(t):
            place.take_back_after(t)
        if place.stored.exist():
            place.stored.publish_whole(self._grid.size, lambda each: order(each) < order(name))
            place.stored.remove(
                lambda each: order(first) <= order(each) < order(name) and not self._is_guest
            )
        earlier = [each for each in place.steps.names() if order(each) < order(name)]
        if earlier and order(earlier[-1]) < order(place.file_of(t - self._coupling.input.every)):
            log.warning(
                "%s: the archive has a gap between %s and %s. The run no longer has those reads.",
                *(self._coupling.key, earlier[-1], name),
            )

    def pass_over(self, t: int, frame: Frame) -> None:
        """Another rank is past this read, so its file was published, here or in another folder."""
        if not self.shares.bands:
            return
        place = self._place
        self._add_to_stored(t, *self._parts(t, frame), again=frame.repeated)
        file = place.out / place.file_of(t)
        is_excused = self._is_guest or frame.repeated or place.stored.exist()
        if not (is_excused or file.name in place.steps.names()):
            log.warning("%s is not written again: another rank had made that read", file)

    def catch_up(self, t: int, frame: Frame) -> None:
        """Stored drafts and totals may lack the cells of a rank over land that was left behind."""
        own, every = self._place.cells, self._coupling.input.every
        for share in self.shares.bands:
            for band, last, was_blank in self._place.stored.bands(share):
                places = slice(band.start - own.start, band.stop - own.start)
                if last < t and (
                    was_blank
                    or share != own
                    or not cells_in(self._grid, band).mask.any()
                    or has_no_source(self._link, self._coupling.name, frame, places)
                ):
                    for past in due_times(every, max(last, self._coupling.first), t):
                        self._add_to_stored(past, *self._part(past, band, None), again=True)
        self._months.clear()

    def _add_to_stored(self, t: int, step: _Parts, month: _Parts, again: bool) -> None:
        place, (_, layout) = self._place, self._place.version(t)
        files = {place.file_of(t): step, f"monthly/{place.month_of(t)}": month}
        for name, parts in files.items() if place.stored.exist() else ():
            for band, extents in parts:
                place.stored.add(place.out / name, band, extents, layout, place.meaning.name, again)

    def _parts(self, t: int, frame: Frame) -> tuple[_Parts, _Parts]:
        """Of the read's file, and of the month's that it completes. Repeating this is harmless."""
        self._place.enter(t)
        own, *others = self.shares.bands
        parts = [self._part(t, own, frame), *(self._part(t, band, None) for band in others)]
        return [p for step, _ in parts for p in step], [p for _, month in parts for p in month]

    def _part(self, t: int, band: range, frame: Frame | None) -> tuple[_Parts, _Parts]:
        """A band without sources has no frame."""
        place, (target, layout) = self._place, self._place.version(t)
        is_same = frame is None or self._is_exact_repeat(frame) or self._outlived_a_rewind(t)
        if frame is None:
            frame = without_sources(self._coupling, self._grid, band, t)
        if (layout, band) not in self._fitters:
            self._fitters[layout, band] = target.fitter(self._grid, band, bool(place.plain))
        frame = self._fitters[layout, band](frame)
        extents = list(layout.extents(*place.bounds(t), frame, band))
        place.meaning.follow(t)
        place.meaning.keep()
        if not place.monthly:
            if self._was_monthly:  # A later job may count this read from its file.
                self._note_digests(t, band, extents)
            return [(band, extents)], []
        self._uncount(t, band, extents, is_same or self._counted.get(band) == t)
        self._counted[band] = t
        whole = list(self._count(t, band, frame, layout))
        self._ask_for_files(t, band)
        return [(band, extents)], whole

    def _uncount(self, t: int, band: range, extents: Extents, is_same: bool) -> None:
        """Bring the totals to where this read begins. With no digest of it, `is_same` decides."""
        place, (begin, end) = self._place, self._place.bounds(t)
        digests, number = Digests(place.work, band), place.number(t)
        spares, recounted = {}, None
        if any(month.has_passed(end) for month in self._totals(band)):
            is_same = digests.has(number, extents, unknown=is_same)
            is_ahead = any(month.has_passed(end + 1) for month in self._totals(band))
            if is_same and (not is_ahead or place.stored.exist()):
                return
            is_first = begin == month_around(place.run, begin)[0]
            is_kept = is_first or has_copies(place.work, begin, band)
            if not (is_kept or (spares := self._spares(begin, band))):
                recounted = self._recount(t, band)
            if is_same and not (is_kept or spares or recounted):
                return
            if not is_same:
                place.take_back_months(t)
            del self._months[band]
            for folder in place.totals:
                take_back(folder, begin, band)
        elif any(month.lacks_days_before(begin) for month in self._totals(band)):
            recounted = self._recount(t, band)
            spares = {} if recounted else self._spares(begin, band)
        if recounted:
            self._months.pop(band, None)
            recounted.save()
        for cells, content in spares.items():
            self._months.pop(band, None)
            write_whole(place.work / f"{cells.start}-{cells.stop}.totals", content)
        self._note_digests(t, band, extents)

    def _note_digests(self, t: int, band: range, extents: Extents) -> None:
        place = self._place
        Digests(place.work, band, "quantities").note(place.number(t), place.quantities(t))
        Digests(place.work, band).note(place.number(t), extents)

    def _spares(self, end: int, band: range) -> dict[range, bytes]:
        spare = self._place.spare
        return totals_until(spare, end, band) if spare and spare.exists() else {}

    def _recount(self, t: int, band: range) -> Month | None:
        """The totals up to this read, if the month's files still have what was read."""
        place, (begin, end) = self._place, self._place.bounds(t)
        has_failed = self._recounted.get(band, ("", ""))[0] == place.month_of(t)
        if not has_failed or end == month_around(place.run, begin)[1]:  # They may be back by then.
            month = Month(
                place.run, self._coupling, place.work, band, band.start, place.meaning, place.spare
            )
            try:
                month.recount(t, begin, earlier_reads(place, self._place.version(t)[1], t, band))
                return month
            except Uncountable as error:
                self._recounted[band] = place.month_of(t), error.gone
        return None

    def _ask_for_files(self, t: int, band: range) -> None:
        """As soon as it is known that nothing else can give the month a mean."""
        month, gone = self._recounted.get(band, ("", ""))
        if not gone or month != self._place.month_of(t) or month == self._missed:
            return
        first, _ = month_around(self._place.run, self._place.bounds(t)[0])
        if not all(each.begins_at(first) for each in self._totals(band)):
            self._missed = month
            log.warning(
                "%s: the totals for monthly/%s were not kept up to this read, and %s is gone. The "
                "month gets its mean once the files before this read's are back in %s.",
                *(self._coupling.key, month, gone, self._place.out),
            )

    def _count(
        self, t: int, band: range, frame: Frame, layout: Layout
    ) -> Iterator[tuple[range, Extents]]:
        begin, end = self._place.bounds(t)
        for month in self._totals(band):
            if whole := month.add(begin, end, frame):
                yield month.cells, list(layout.extents(*whole, month.means(), month.cells))
            elif month.reach and month.reach[1] == end == month_around(self._place.run, begin)[1]:
                end_in_part(self._place, month, t)

    def _totals(self, band: range) -> list[Month]:
        if band not in self._months:
            place = self._place
            self._months[band] = months(
                place.run, self._coupling, place.work, band, place.meaning, place.spare
            )
        return self._months[band]

    def keep_totals(self) -> None:
        """For the next job, if the archive has been moved away since the last read."""
        with suppress(GridlinkError, FileNotFoundError):
            if self._months:
                self._place.pass_fence()
                self._place.check_run_folder()
                make_folder(self._place.work)
                self._place.keep_form()
                self._place.meaning.keep()
                for month in chain.from_iterable(self._months.values()):
                    month.keep()

    def _ends_at_cuts(self, t: int) -> list[int]:
        """An edit may bring back the cut before the oldest, or one that a component skipped."""
        place, coupling = self._place, self._coupling
        if (period := cut_period(place.run)) and (cuts := place.handle.cuts(place.run.lost)):
            last = cuts[-1]
            if t > (pending := next_due(period, last) + PENDING * period) and self._cuts_are_held():
                cuts += [*due_times(period, last, pending), t]
            cuts += due_times(period, cuts[0] - period, last)
            reads = *map(coupling.first_after, cuts), *map(coupling.first_forgotten, cuts)
            if any(part.input.first_read for part in coupling.each_part()):  # With any lag before.
                reads += tuple(coupling.round_up(cut + lag) for cut in cuts for lag in (0, 1))
                reads += tuple(map(coupling.first_abandoned, cuts))
            return [place.bounds(t)[0] for t in reads]
        return []

    def _cuts_are_held(self) -> bool:
        """By a model that has closed. The copies past the last cut would then grow without end."""
        ranks, components = self._place.handle.status().ranks, self._place.run.components
        return any(
            {rank.state for rank in ranks if rank.component == name} == {"closed"}
            for name, spec in components.items()
            if spec.checkpoint_every
        )

    def _is_exact_repeat(self, frame: Frame) -> bool:
        """A power cut may have given other values to an archiver that keeps a lost step.

        So may a producer under `keep-first`.
        """
        own = self._link.spec
        if own.lost_reads == "accept" or own.restarts_alone:
            return False
        producers = (self._link.run.components[p.producer] for p in self._coupling.each_part())
        return frame.repeated and all(each.replay != "keep-first" for each in producers)

    def _outlived_a_rewind(self, t: int) -> bool:
        """Its puts are before the cut. But with checkpoints it is made again."""
        coupling, cuts = self._coupling, self._link.rewinds
        return any(coupling.first_after(cut) <= t < coupling.first_forgotten(cut) for cut in cuts)
