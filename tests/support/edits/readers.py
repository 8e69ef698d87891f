"""A producer on two halves of a sea, for readers that change their ranks."""

from tests.support.stories import INDEX, NORTH, SOUTH, globe, put

HALVES = SOUTH, NORTH
SEA = globe(6, 4, mask=INDEX < 12)
"""The north is land."""


def halves(run, component, **options):
    return [run.link(component, r, cells=cells, **options) for r, cells in enumerate(HALVES)]


def put_halves(oceans, *times):
    for link, cells in zip(oceans, HALVES, strict=True):
        put(link, *times, cells=cells)
