"""An exchange between ranks that give only their own corners."""

import numpy as np

from gridlink import Grid
from tests.support.arrays.tiles import curvilinear
from tests.support.edits.redecompose import resume

WHOLE = curvilinear()
RUN = """
components.a = { ranks = 3, outputs.out = { every = 1, fields = ["t"] } }
components.b = { ranks = 1, inputs.in = "a.out" }
"""


def join(run, rank, picture, broker="0", shape=WHOLE.shape):
    kinds = np.tile(list(picture), 4)
    cells = np.flatnonzero(kinds != ".")
    mask, halo = np.char.islower(kinds[cells]), np.char.lower(kinds[cells]) == "h"
    own = Grid.polygons(WHOLE.lon[cells], WHOLE.lat[cells], mask, cells=cells, shape=shape)
    return run.link("a", rank, f"b{broker}", grid=own, cells=cells, halo=halo), cells


def exchange(run, pictures, brokers="012", t=0):
    ranks = [join(run, rank, pictures[rank], brokers[rank]) for rank in range(3)]
    for link, cells in ranks:
        with link:
            link.put("out", t, {"t": 1.0 * cells})
    with run.link("b", grid=WHOLE) as link:
        return link.get("in", t)["t"].tolist()


def edited(run):
    run.down()
    return resume(run, redecompose=True)
