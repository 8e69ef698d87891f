"""A month's earlier reads, taken from their files, for when no totals reach to the next read."""

from collections.abc import Iterator

from gridlink import Frame
from gridlink.apps.archive.contents import before_edits
from gridlink.apps.archive.digests import Digests, digested_bands
from gridlink.apps.archive.layout import Layout
from gridlink.apps.archive.meaning import quantities as quantities_of
from gridlink.apps.archive.place import Place
from gridlink.dates import month_around


class Uncountable(Exception):
    """A file is gone, or is not known to have what was read, in the present meaning."""

    def __init__(self, gone: str = "") -> None:
        self.gone = gone
        """The file, if it was written here, and cannot be read now."""


def earlier_reads(place: Place, layout: Layout, t: int, cells: range) -> Iterator[Frame]:
    """Those of its month before the one at `t`, latest first."""
    bands = [b for b in digested_bands(place.work) if b.start < cells.stop and cells.start < b.stop]
    reach, quantities = place.bounds(t)[0], place.quantities(t)
    first, _ = month_around(place.run, reach)
    # Stored digests may come without quantities.
    is_unedited = _has_kept_its_fields(place) and len([*place.work.glob("*.meaning")]) == 1
    while reach > first:
        t -= place.coupling.input.every
        (begin, end), number = place.bounds(t), place.number(t)
        if place.plain or end != reach or begin < place.run.begin:
            raise Uncountable
        if not layout.fits(record := place.steps.record(place.file_of(t))):
            was_here = any(Digests(place.work, band).knows(number) for band in bands)
            raise Uncountable(place.file_of(t) if was_here and not record else "")
        vouched = cells.start
        for band in bands:
            extents = layout.extents(begin, end, layout.frame(t, record, band), band)
            if (
                vouched in band
                and Digests(place.work, band).has(number, extents, unknown=False)
                and Digests(place.work, band, "quantities").has(number, quantities, is_unedited)
            ):
                vouched = band.stop
        if vouched < cells.stop:
            raise Uncountable
        yield layout.frame(t, record, cells)
        reach = begin


def _has_kept_its_fields(place: Place) -> bool:
    if not (now := place.coupling).input.original:
        return True
    earlier = before_edits(place.handle, now.consumer, now.name)
    return len(earlier) == place.run.edits and all(
        (was.fields, quantities_of(was)) == (now.fields, quantities_of(now)) for was in earlier
    )
