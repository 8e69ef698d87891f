"""The rule for stale files: those that an archive or a recording has, but the run's history lacks.

A file is stale if the run does not list the start that wrote it, or if a later start began before
the file's end. Nothing here reads a disk.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from gridlink.util.starts import Past

EARLIER = "earlier:"
"""Begins the name of a start that an earlier release made. A run does not list those."""


class Stretch(Struct, frozen=True, array_like=True):
    """The files of one input that one start wrote, from the time `first` to the time `last`.

    An archived file goes by the end of its time bounds, and a recorded frame by its last put.
    """

    start: str
    seal: str
    """The seal name of the folder that wrote or adopted them."""
    rewinds: int
    """How many the run had had by then."""
    first: int
    last: int
    lag: int | None
    """How long after its last put a file ends. None if that is not known."""
    lag_months: int = 0
    """If the lag is a number of calendar months, this has it instead."""
    is_noted: bool = False
    """Whether the writer noted each file in the run's folder, as a `Progress`."""


class Progress(NamedTuple):
    """The last file of an input, as the run's own folder noted it. A backup has an earlier one."""

    start: str
    time: int


class Verdict(NamedTuple):
    kept: list[Stretch]
    stale: list[Stretch]

    def keeps(self, time: int) -> bool:
        """A file from before the first stale one stays, even if no stretch tells of it."""
        is_early = all(time < each.first for each in self.stale)
        return is_early or any(each.first <= time <= each.last for each in self.kept)


class Facts(NamedTuple):
    """What is known of one input's files, apart from their stretches."""

    remembers: Callable[[str], bool]
    """Whether the folder knows this start of an earlier release."""
    months_after: Callable[[int, int], int]
    """The time that lies a number of months after another."""
    progress: Progress | None = None
    is_guest: bool = False
    heeded: tuple[int, ...] = ()
    """The cuts of the rewinds that the last writer's history had."""
    is_apart: bool = False
    """Whether the folder is one machine's own, which may have missed a rewind."""

    def first_abandoned(self, stretch: Stretch, cut: int) -> int:
        """The files from this time on hold a put from the cut on."""
        if stretch.lag_months:
            return self.months_after(cut, stretch.lag_months)
        return cut + (stretch.lag or 0)


def judge(stretches: Sequence[Stretch], past: Past, facts: Facts) -> Verdict:
    """Divide the stretches into what the run's history has and what it lacks."""
    listed = {start.id for start in past.starts}
    known = [
        facts.remembers(each.start) if each.start.startswith(EARLIER) else each.start in listed
        for each in stretches
    ]
    latest = max((n for n, is_known in enumerate(known) if is_known), default=None)
    verdict, shared = Verdict([], []), count_shared(facts.heeded, past.rewinds)
    for n, stretch in enumerate(stretches):
        cuts = past.rewinds[count_heeded(stretch, shared) :]
        if stretch.start == EARLIER and not facts.is_apart:
            # Nobody signed these. Those past a rewind that the run lacks were written after it.
            cuts += facts.heeded[shared : stretch.rewinds]
        ends = [facts.first_abandoned(stretch, cut) for cut in cuts]
        if not known[n]:
            ends.append(stretch.first)
        elif n == latest:
            ends += _unclean_end(stretch, past, facts)
        end = max(stretch.first, min([*ends, stretch.last + 1]))
        if end > stretch.first:
            verdict.kept.append(replace(stretch, last=end - 1))
        if end <= stretch.last:
            verdict.stale.append(replace(stretch, first=end))
    return verdict


def count_shared(rewinds: tuple[int, ...], others: tuple[int, ...]) -> int:
    """How many rewinds two histories had before they parted."""
    pairs = enumerate(zip(rewinds, others, strict=False))
    return next((n for n, (one, other) in pairs if one != other), min(len(rewinds), len(others)))


def count_heeded(stretch: Stretch, shared: int) -> int:
    """How many of the run's rewinds came before the stretch.

    An earlier release's stretches all count that release's last rewinds, which a backup may lack.
    """
    return min(stretch.rewinds, shared) if stretch.start.startswith(EARLIER) else stretch.rewinds


def unclean_start_after(stretch: Stretch, past: Past) -> int | None:
    """The checkpoint at which the run went on, if the stretch's start did not stop in order."""
    names = [start.id for start in past.starts]
    following = names.index(stretch.start) + 1 if stretch.start in names else 0
    for start in past.starts[following : following + 1]:
        if start.kind == "unclean":
            return start.time
    return None


def _unclean_end(stretch: Stretch, past: Past, facts: Facts) -> list[int]:
    """The time of the first file that an unclean start abandoned, if it may have abandoned any.

    The folder may be a backup from the middle of the stretch. The files before its last cut are
    valid in any case, and its own note tells how far the writer had come. If the writer kept no
    notes, only a folder with another seal name can be such a backup. A component then goes on at
    its next read, and compares what it finds. A guest makes no read again, so nothing vouches for
    its files after the cut.
    """
    cut = unclean_start_after(stretch, past)
    if cut is None:
        return []
    after_cut, progress = facts.first_abandoned(stretch, cut), facts.progress
    if progress and progress.start == stretch.start:
        return [max(after_cut, progress.time + 1)]
    if stretch.is_noted:
        names = [start.id for start in past.starts]
        is_later = progress and progress.start in names[names.index(stretch.start) :]
        return [] if is_later else [after_cut]
    return [after_cut] if facts.is_guest and stretch.seal != past.seal else []
