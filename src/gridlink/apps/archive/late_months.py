"""Months whose first days are in no totals, because the run went back to a time without any.

Those days can be counted from their files. If the files have been moved away, the totals of the
later days are kept, and the first job that finds the files again writes the month.
"""

import logging
import shutil
from contextlib import suppress
from itertools import chain
from pathlib import Path

from gridlink.apps.archive.digests import Digests, digested_bands
from gridlink.apps.archive.drafts import Drafts
from gridlink.apps.archive.months import AWAITING, Month, months
from gridlink.apps.archive.place import Place
from gridlink.apps.archive.recount import Uncountable, earlier_reads
from gridlink.dates import date_of, month_around

log = logging.getLogger(__name__)
_KIND = "month"


def end_in_part(place: Place, month: Month, t: int) -> None:
    """The read at `t` has ended a month, and these totals lack its first days."""
    assert month.reach
    first, _ = month_around(place.run, month.reach[0])
    number = place.number(place.read_ending_from(first + 1))
    why = ": it was read only in part"
    bands = digested_bands(place.work) if first >= place.run.begin else ()
    if any(Digests(place.work, band).knows(number) for band in bands):
        month.set_aside()
        counted = place.file_of(place.read_ending_from(month.reach[0] + 1))
        why = f" yet. A later job writes it, if it finds the files before {counted} unchanged"
    name = date_of(place.run, first).strftime("%Y-%m")
    log.warning("%s: no mean for %s%s", place.coupling.key, name, why)


def write_late_months(place: Place, unread: int) -> None:
    """Those that ended before this read, and whose files are back. One rank does it for all."""
    for folder in sorted(place.work.glob(f"{AWAITING}/[0-9]*")) if place.monthly else ():
        if (t := place.read_ending_from(int(folder.name))) < unread:
            with suppress(Uncountable):
                if place.month_of(t) not in place.months.names():
                    _write(place, folder, t)
                shutil.rmtree(folder)


def _write(place: Place, folder: Path, t: int) -> None:
    """The month that the read at `t` ended, from the totals in that folder and the files."""
    drafts, layout = Drafts(folder / "drafts", "late", 0), place.version(t)[1]
    (first, last), cells = month_around(place.run, place.bounds(t)[0]), range(layout.size)
    place.meaning.follow(t)
    drafts.clear()
    for band in months(place.run, place.coupling, folder, cells, place.meaning):
        if not band.reach:
            raise Uncountable
        since = place.read_ending_from(band.reach[0] + 1)
        band.add_earlier(t, earlier_reads(place, layout, since, band.cells))
        means = layout.extents(first, last, band.means(), band.cells)
        drafts.write(t, _KIND, chain(layout.opening(band.cells), means))
    place.months.insert(place.finished(drafts.file(_KIND), t), place.month_of(t))
    log.warning(
        "%s: its files are back, so monthly/%s is written.", place.coupling.key, place.month_of(t)
    )
