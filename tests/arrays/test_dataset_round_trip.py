"""What `to_xarray()` gives can be put again, whichever way a rank's cells run."""

import pickle

import numpy as np
import pytest

from gridlink import Grid

RUN = """
[components.source]
ranks = 1
outputs.out = { every = 1, fields = ["t"] }
[components.model]
ranks = 2
inputs.in = "source.out"
outputs.out = { every = 1, fields = ["t"] }
[components.reader]
ranks = 1
inputs.in = "model.out"
"""
GRID = Grid.rectilinear(np.linspace(0, 360, 11), np.linspace(-80, 80, 5))
SQUARE, OBLONG = GRID.index[:, :4], GRID.index[:, 4:]


@pytest.mark.parametrize(
    ("tiles", "dims"),
    [
        ([SQUARE, OBLONG], ("y", "x")),
        ([SQUARE.T, OBLONG.T], ("x", "y")),
        ([np.arange(16).reshape(4, 4).T, np.arange(16, 40).reshape(6, 4).T], ("y", "x")),
    ],
    ids=["rows first", "columns first", "in blocks"],
)
def test_a_frame_goes_through_xarray_and_back(start_run, tiles, dims):
    run = start_run(RUN)
    with run.join("source", grid=GRID) as source:
        source.put("out", 0, {"t": 10.0 * GRID.index})
    models = [run.join("model", rank=n, grid=GRID, cells=cells) for n, cells in enumerate(tiles)]
    for model in models:
        with model:
            frame = model.get("in", 0, timeout=60)
            assert pickle.loads(pickle.dumps(frame)).to_xarray().t.dims == dims
            model.put("out", 0, frame.to_xarray() + 1)
    with run.join("reader", grid=GRID) as reader:
        np.testing.assert_allclose(reader.get("in", 0, timeout=60)["t"].data, 10.0 * GRID.index + 1)
