"""Under a real limit, which the kernel enforces by killing."""

import numpy as np

from tests.support.exchange.limits import confine  # noqa: F401
from tests.support.stories import globe, pair, put, read, table

GRID = globe(1024, 512)
CELLS = np.asarray(GRID.index)


def test_a_backlog_that_grows_fast_kills_no_holder(confine, story):  # noqa: F811
    run = story(table("storage", durability="memory") + pair(max_behind=1000))
    ocean, air = run.link("ocean", broker="b0", grid=GRID), run.link("air", broker="b2", grid=GRID)
    put(ocean, 0, cells=CELLS), read(air, 0, cells=CELLS)
    brokers = run.broker_processes()
    confine([brokers[name] for name in run.holders("ocean")], 100 << 20)
    put(ocean, *range(10, 800, 10), cells=CELLS)
    assert run.broker_processes() == brokers
    read(air, *range(10, 800, 10), cells=CELLS)
    assert run.broker_processes() == brokers
