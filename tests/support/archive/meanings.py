"""Jobs with a monthly mean, for edits that change what a field means."""

import numpy as np
import xarray

from tests.support.archive.archiver import start_archiver
from tests.support.archive.gains import DAY, GRID, OPTIONS

TOTAL, PAIR = "{ extensive = true }", 'vectors = [["u", "v"]]'


def text(b=None, read=PAIR):
    return f"""
        run.start = "2030-02-01"
        [components.ocean]
        ranks = 1
        checkpoint_every = "1d"
        [components.ocean.outputs.surface]
        every = "1d"
        fields = {{ u = {{}}, v = {{}}, a = {TOTAL} {f", b = {b}" if b else ""} }}
        [components.archiver]
        ranks = 1
        [components.archiver.inputs.sea]
        from = "ocean.surface"
        reduce = "mean"
        lag = "1d"
        {read}
    """


def job(run, days, grids=(("ocean", GRID),)):
    rank = start_archiver(run.up(), *OPTIONS)
    links = [run.join(name, grid=grid) for name, grid in grids]
    for day in days:
        for link in links:
            names = link.spec.outputs["surface"].fields
            link.put("surface", day * DAY, dict.fromkeys(names, np.ones(link.cell_shapes[""])))
            if link.spec.checkpoint_every:
                link.checkpoint((day + 1) * DAY)
    for link in links:
        link.close()
    rank.result()
    run.down()


def with_a_mean(run):
    month = xarray.load_dataset(run.dir / "archive/monthly/sea_2030-02.nc")
    return "".join(name for name in "abuv" if name in month and month[name].notnull().any())
