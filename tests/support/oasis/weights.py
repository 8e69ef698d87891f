"""Regrids a smooth field through the OASIS library."""

import numpy as np
import pytest

from gridlink.oasis.namcouple import parse
from gridlink.oasis.planning import scrip
from gridlink.oasis.planning.grid_files import FileGrid
from tests.support.oasis.jobs import Boxes, entry, namcouple, write_file

GLOBE = Boxes("to", (1.1, 361.1, 60), (-90, 90, 30))


def scripr(setting):
    return parse(namcouple(10, entry("A B", grids="from to", SCRIPR=setting))).entries[0]


@pytest.fixture
def regrid(tmp_path):
    def mapped(setting, source, target, field):
        planes = {g.name: g.planes.reshape(-1, *g.shape) for g in (source, target)}
        centres = {"lon": 0, "lat": 1, "clo": slice(2, 6), "cla": slice(6, 10)}
        for file, places in {"grids": centres, "masks": {"msk": 10}, "areas": {"srf": 11}}.items():
            own = {f"{n}.{key}": planes[n][at] for n in planes for key, at in places.items()}
            write_file(tmp_path / f"{file}.nc", **own)
        grids = (FileGrid(tmp_path, g.name, g.size) for g in (source, target))
        links = scrip.compute(scripr(setting).scrip, *grids)
        return np.bincount(links.targets, links.weights[:, 0] * field[links.sources], target.size)

    return mapped


def reduced():
    """With every seventh cell masked."""
    rows = np.linspace(81.1, -81.3, 18)
    lengths = (12 + 30 * np.cos(np.radians(rows))).astype(int)
    grid = Boxes("from", (0, 360, lengths.sum()), (0, 1, 1), range(0, lengths.sum(), 7))
    grid.planes[0] = np.concatenate([1.3 + np.arange(n) * 360 / n for n in lengths])
    grid.planes[1] = rows.repeat(lengths)
    return grid


def smooth(grid):
    lon, lat = np.radians(grid.planes[:2])
    return 2 + np.cos(lat) ** 2 * np.cos(2 * lon)
