"""An archive goes on while its producer's mask and period change from day to day."""

import numpy as np
import xarray

from gridlink.launch import local
from tests.apps.test_archive import start_archiver
from tests.harness import results
from tests.runs.stories import INDEX, globe
from tests.runs.test_edits import edit

DAY = 86400
TEXT = """
run.start = "2030-02-01"
storage.recover = "together"
[components.ocean]
ranks = 1
checkpoint_every = "1d"
outputs.out = {{ every = {0}, fields = ["x"] }}
[components.archiver]
ranks = 2
command = "gridlink archive"
inputs.sea = {{ from = "ocean.out", every = "2d", reduce = "mean", lag = {0} }}
"""


def test_each_file_has_the_mean_of_the_days_on_which_a_cell_was_wet(start_run):
    run = start_run(TEXT.format(DAY), up=False)
    jobs = [(DAY // 2, 12), (DAY // 4, 3), (DAY // 4, 12), (DAY, 12)]
    for day, (period, coast) in enumerate(jobs):
        local.up(edit(run, TEXT.format(period)).spec, run.folder, remask=True)
        ranks = [start_archiver(run, rank=rank) for rank in range(2)]
        with run.join("ocean", grid=globe(6, 4, coast <= INDEX)) as ocean:
            for t in range(day * DAY, (day + 1) * DAY, period):
                ocean.put("out", t, {"x": np.full(INDEX.shape, day)})
            ocean.checkpoint((day + 1) * DAY)
        results(ranks), run.down()
    files = sorted(run.dir.glob("archive/*.nc"))
    found = [xarray.load_dataset(file).x[0].fillna(-1) for file in files]
    right = [np.select([INDEX >= 12, INDEX >= 3], [0.5, 1], -1), np.where(INDEX >= 12, 2.5, -1)]
    np.testing.assert_allclose(found, right, rtol=1e-14)
