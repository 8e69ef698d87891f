"""Which lives a restore has abandoned, where machines share no run folder.

A machine's folder knows only its own lives, and may be old while the run is not. So each life
notes how far it saw the run's records come. If they now lack that, the run has gone back.
"""

from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from gridlink import RunHandle
from gridlink.apps.archive.signatures import course_seen, reads_in
from gridlink.spec import Coupling
from gridlink.util import lives
from gridlink.util.lives import Course


class Excess(NamedTuple):
    """A life's reads from `first` on, which the run's history may lack."""

    signature: Path
    first: int
    is_certain: bool


def excesses(
    handle: RunHandle, signatures: Iterable[Path], now: Course, coupling: Coupling, is_guest: bool
) -> Iterator[Excess]:
    """A component that was broken off goes on where the run has it, and compares what it finds."""
    for file in signatures:
        if not (reads := reads_in(file)):
            continue
        life, seen = file.name.partition(".")[0], course_seen(file)
        if (start := lives.start_of(life)) not in now.starts:
            if seen and now.has_abandoned(start, seen.starts):
                yield Excess(file, reads[0], True)
            continue
        # A life may outlast a cold start of the brokers.
        outlasted = [name for name in (seen.starts if seen else ()) if name in now.starts]
        if is_guest and (end := now.broken_off.get([start, *outlasted][-1])):
            has_gone_back = seen is not None and seen.reached > end
            noted = lives.noted_progress(handle.path, life)
            is_old = life.startswith(f"{handle.folder_id}-") and (
                noted is None or noted < reads[-1]
            )
            first = max(reads[0], coupling.first_abandoned(end[1]))
            if is_old and noted is not None and noted >= first:
                first = noted + coupling.input.every
            if (has_gone_back or is_old) and first <= reads[-1]:
                yield Excess(file, first, has_gone_back and is_old)
