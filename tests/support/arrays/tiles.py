"""A producer on tiles, for tests of the arrays that it puts."""

import numpy as np

from gridlink import Grid

GRID = Grid.rectilinear(np.linspace(0, 360, 11), np.linspace(-80, 80, 5))
TRUTH = 1.0 * GRID.index
TILES = [np.s_[:, :4], np.s_[:, 4:9], np.s_[:1, 9:], np.s_[1:, 9:]]
"""A square, an oblong, one cell and one column."""


def run_of(start_run, fields, ranks=1):
    return start_run(f"""
        [components.a]
        ranks = {ranks}
        outputs.out = {{ every = 1, fields = {fields} }}
        [components.b]
        ranks = 1
        inputs.in = {{ from = "a.out", max_behind = 99 }}
    """)


def curvilinear():
    lon, lat = np.meshgrid(np.linspace(0, 100, 11), np.linspace(-40, 40, 5))
    corners = [np.stack([c[:-1, :-1], c[:-1, 1:], c[1:, 1:], c[1:, :-1]], -1) for c in (lon, lat)]
    return Grid.polygons(*corners)


def join_tiles(run, grid, turn=lambda cells: cells):
    return [
        run.join("a", rank=n, grid=grid, cells=turn(GRID.index[t])) for n, t in enumerate(TILES)
    ]
