"""A month that the archiver must count again after a rewind."""

import numpy as np

from tests.harness import results
from tests.support.archive.archiver import start_archiver
from tests.support.archive.histories import rewind
from tests.support.archive.ocean import DAY
from tests.support.edits.editing import edit, lenient
from tests.support.stories import globe

TEXT = """
run.start = "2030-02-01"
[components.ocean]
ranks = 1
checkpoint_every = "{interval}d"
outputs.s = {{ every = "1d", fields.a = {a}, fields.b = {{ levels = 2, dtype = "float32" }} }}
[components.archiver]
ranks = 3
inputs.sea = {{ from = "ocean.s", reduce = "mean", lag = "1d", max_behind = 40 }}
"""
COAST = globe(8, 6, np.arange(48).reshape(6, 8) >= 21)
SECOND, MONTH = "archive/sea_2030-02-02.nc", "archive/monthly/sea_2030-02.nc"


def job(run, days, later=0):
    """Valid cells differ from day to day. From the fourth day on, values are higher by `later`."""
    options = "--monthly", "--grid", "4x3"
    run.up()
    ranks = [start_archiver(run, *options, rank=rank) for rank in range(3)]
    with run.join("ocean", grid=COAST) as link:
        for day in days:
            if (interval := link.spec.checkpoint_every) and day * DAY % interval == 0:
                link.checkpoint(day * DAY)
            values, chance = np.random.default_rng(day).uniform(1, 2, (2, 3, 6, 8))
            values = np.ma.array(values + later * (day >= 3), mask=chance < 1.5)
            link.put("s", day * DAY, {"a": values[0], "b": values[1:].astype("f4")})
    results(ranks)
    run.down()
    return "".join(rank.output for rank in ranks)


def rewound_to_a_new_cut(start_run, days=5, a="{}"):
    job(run := start_run(TEXT.format(interval=40, a="{}"), up=False), range(days))
    job(edit(run, lenient(TEXT.format(interval=3, a=a))), range(6))
    rewind(run, "3d")
    return run
