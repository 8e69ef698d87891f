"""Regrid workers' runs are dealt out by an estimate, so one may have no sources under it."""

import numpy as np

import gridlink
from tests.harness import PATIENCE, results
from tests.support.stories import pair


def test_a_coarse_reader_of_a_small_fine_region_gets_its_frame(start_run):
    run = start_run(pair(ocean={"ranks": 5}, every=20, reduce="mean"), brokers=6)

    def ocean(rank):
        coast = gridlink.Grid.rectilinear(np.linspace(9, 11, 801), np.linspace(55, 57, 801))
        cells = np.arange(800 * 800).reshape(5, -1)[rank]
        with gridlink.join("ocean", grid=coast, cells=cells) as link:
            for t in (0, 10, 20):
                link.put("out", t, {"x": np.full(cells.shape, float(t))})

    def air():
        region = gridlink.Grid.rectilinear(np.linspace(0, 30, 301), np.linspace(48, 66, 181))
        with gridlink.join("air", grid=region) as link:
            return link.get("ocean", 20, timeout=PATIENCE / 2)["x"].compressed()

    oceans = [run.spawn(ocean, k, rank=k, broker=f"b{k}") for k in range(5)]
    means = run.spawn(air, rank=0, broker="b5").result()
    assert len(means) >= 400
    np.testing.assert_allclose(means, 15)
    results(oceans)
