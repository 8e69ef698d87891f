"""Real models' grids through the distributed planner."""

import numpy as np
import pytest

from gridlink.config.spec import ReadField
from gridlink.grids.grid import Grid
from tests.support.grids.shapes import REAL_GRIDS
from tests.support.plan.exchange import Exchange, bits, couple, dealt

pytestmark = pytest.mark.skipif(not REAL_GRIDS.is_dir(), reason="the real grids are not here")


@pytest.mark.parametrize(
    ("source", "target"),
    [
        ("cf_orca2_tripolar_votemper.nc", "cf_icon_esm_lr_tas.nc"),
        ("cf_gaussian_t63_awi_esm_tas.nc", "cf_orca2_tripolar_votemper.nc"),
    ],
)
def test_a_real_pair_conserves_with_the_same_bits_under_three_decompositions(source, target):
    source, target = (Grid.from_file(REAL_GRIDS / name) for name in (source, target))
    methods = ("conservative", "conservative2", "bilinear", "nearest")
    reads = {method: ReadField(source="f", method=method) for method in methods}
    coupling = couple(reads=reads, fill="nearest", strays="nearest", budget=True)
    put = {"f": 2 + source.cells().points()[:, 0] * source.cells().points()[:, 2]}
    serial = bits(Exchange(coupling, source, target, everything=True).read(put))
    for ways, seed in ((6, None), (3, 1)):
        cells = dealt(source, ways + 1, seed), dealt(target, ways, seed)
        exchange = Exchange(coupling, source, target, *cells, (2, 1))
        assert bits(exchange.read(put)) == serial
    frames = exchange.frames(put).values()
    for method in methods[:2]:
        sent, received = np.sum([frame.budget(method) for frame in frames], axis=0)
        assert received == pytest.approx(sent, rel=1e-12)
