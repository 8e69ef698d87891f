import numpy as np
import pytest

from tests.support.compiling import build
from tests.support.values.columns import STEP
from tests.support.values.soundings import DAY, at_stations, put, text


@pytest.mark.parametrize("source", ["stations.c", "stations.f90"])
def test_a_compiled_model_reads_other_levels_at_points(start_run, tmp_path, source):
    program, run = build(source, tmp_path), start_run(text(run='end = "2d"'))
    reader = run.start([program])
    put(run, 0, 2 * DAY)
    assert reader.wait() == 0, reader.output
    right = [at_stations([t])["a"][0] for t in range(0, 2 * DAY, STEP)]
    np.testing.assert_allclose(np.loadtxt(reader.output.splitlines()), np.ravel(right), rtol=1e-13)
