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
    """A rewind to a cut abandons the files from the cut plus this on. None if it is not known."""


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


def judge(
    stretches: Sequence[Stretch],
    past: Past,
    remembers: Callable[[str], bool],
    progress: Progress | None = None,
    is_guest: bool = False,
) -> Verdict:
    """Divide the stretches into what the run's history has and what it lacks.

    `remembers` says whether the folder knows a start of an earlier release.
    """
    listed = {start.id for start in past.starts}
    known = [
        remembers(each.start) if each.start.startswith(EARLIER) else each.start in listed
        for each in stretches
    ]
    latest = max((n for n, is_known in enumerate(known) if is_known), default=None)
    verdict = Verdict([], [])
    for n, stretch in enumerate(stretches):
        ends = [cut + (stretch.lag or 0) for cut in past.rewinds[stretch.rewinds :]]
        if not known[n]:
            ends.append(stretch.first)
        elif n == latest:
            ends += _unclean_end(stretch, past, progress, is_guest)
        end = max(stretch.first, min([*ends, stretch.last + 1]))
        if end > stretch.first:
            verdict.kept.append(replace(stretch, last=end - 1))
        if end <= stretch.last:
            verdict.stale.append(replace(stretch, first=end))
    return verdict


def unclean_start_after(stretch: Stretch, past: Past) -> int | None:
    """The checkpoint at which the run went on, if the stretch's start did not stop in order."""
    names = [start.id for start in past.starts]
    following = names.index(stretch.start) + 1 if stretch.start in names else 0
    for start in past.starts[following : following + 1]:
        if start.kind == "unclean":
            return start.time
    return None


def _unclean_end(
    stretch: Stretch, past: Past, progress: Progress | None, is_guest: bool
) -> list[int]:
    """The time of the first file that an unclean start abandoned, if it may have abandoned any.

    The folder may be a backup from the middle of the stretch. Its own note then tells how far the
    writer had come. Without a note, only a folder with another seal name can be such a backup. A
    component then goes on at its next read, and compares what it finds. A guest makes no read
    again, so nothing vouches for its files after the checkpoint.
    """
    checkpoint = unclean_start_after(stretch, past)
    if checkpoint is None:
        return []
    names = [start.id for start in past.starts]
    if progress and progress.start == stretch.start:
        return [progress.time + 1]
    if progress and stretch.start in names:
        is_later = progress.start in names[names.index(stretch.start) :]
        return [] if is_later else [stretch.first]
    return [checkpoint + (stretch.lag or 0)] if is_guest and stretch.seal != past.seal else []
