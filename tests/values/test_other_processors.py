"""A run goes on where its grids' derived geometry has other last bits.

Never write the archive anew to make this pass. It is what `store` wrote under 0.5.0.
"""

import tempfile
from pathlib import Path

import numpy as np
import pytest

import gridlink
from gridlink import ConfigError, Grid
from tests.harness import Run, cli
from tests.support import stored
from tests.support.grids.portable import DIGESTS, derived

TEXT = """
[components.sea]
ranks = 1
outputs.out = { every = 1, fields = ["x"] }
"""
READER = '[components.{}]\nranks = 1\ninputs.in = {{ from = "sea.out" }}\n'
ALL = TEXT + "".join(map(READER.format, DIGESTS))
GLOBE = Grid.rectilinear([0, 120, 240, 360], [-90, 0, 90])


def grid_of(kind, folder):
    path, options = derived(kind, folder)
    return Grid.from_file(path, **options)


def put(run, *times):
    with run.join("sea", grid=GLOBE) as sea:
        for t in times:
            sea.put("out", t, {"x": np.full(GLOBE.shape, 1.0 + t)})


def read(link, t):
    with link:
        np.testing.assert_allclose(link.get("in", t, timeout=60)["x"].filled(0), 1 + t)


def guest(run):
    grid = grid_of("rotated", Path(run.path))
    return gridlink.attach("guest", {"in": {"from": "sea.out"}}, grid=grid, cells=[0], run=run.dir)


def store():
    with tempfile.TemporaryDirectory() as scratch:
        crashed = guest(run := Run(scratch, ALL).up())
        put(run, 0, 1)
        for kind in DIGESTS:
            read(run.join(kind, grid=grid_of(kind, Path(scratch)), cells=np.arange(70)), 0)
        crashed.get("in", 0), crashed.abort(), run.down()
        stored.pack(run.dir, stored.HERE / "derived_grids_0.5.0.tar.gz")


def computed(grid, nudge=0.0, cells=None, mask=None):
    """As a model that makes its own geometry has it."""
    own = grid.cells(cells)
    shape = (*grid.shape, -1) if cells is None else own.lon.shape
    return Grid.polygons(
        own.lon.reshape(shape) + nudge,
        own.lat.reshape(shape) - nudge,
        mask,
        centres=None if own.lon_centres is None else (own.lon_centres + nudge, own.lat_centres),
        angle=None if own.angle is None else own.angle + nudge,
        **({} if cells is None else {"cells": cells, "shape": grid.shape}),
    )


@pytest.mark.parametrize("by_the_model", [False, True])
def test_a_run_of_0_5_0_goes_on_with_its_derived_grids(start_run, tmp_path, caplog, by_the_model):
    stored.unpack("derived_grids_0.5.0.tar.gz", (run := start_run(ALL, up=False)).dir)
    run.up()
    for kind in DIGESTS:
        grid = computed(grid_of(kind, tmp_path)) if by_the_model else grid_of(kind, tmp_path)
        read(run.join(kind, grid=grid, cells=np.arange(70)), 1)
    assert "made it" not in caplog.text


def test_so_does_its_recording(start_run, tmp_path, monkeypatch):
    """It is made here, since only the processor that made it has its bits."""
    from gridlink.upgrade.grids import OF_0_5

    run = start_run(TEXT + READER.format("air"))
    with OF_0_5.applied():
        put(run, 0)
        monkeypatch.setenv("GRIDLINK_RECORD", str(tmp_path / "recording"))
        read(run.join("air", grid=(old := grid_of("rotated", tmp_path))), 0)
    monkeypatch.delenv("GRIDLINK_RECORD")
    monkeypatch.setenv("GRIDLINK_REPLAY", str(tmp_path / "recording"))
    new = grid_of("rotated", tmp_path)
    assert new.digest != old.digest
    read(run.join("air", grid=new), 0)


@pytest.mark.parametrize("redecomposed", [False, True])
@pytest.mark.parametrize("cells", [None, np.arange(140)])
def test_a_models_own_geometry_may_differ_by_round_off_alone(
    start_run, tmp_path, cells, redecomposed
):
    run, grid = start_run(TEXT + READER.format("air")), grid_of("rotated", tmp_path)
    put(run, 0, 1)
    read(run.join("air", grid=computed(grid, 0, cells), cells=cells), 0)
    run.down()
    assert not cli("up", run.file, "--dir", run.dir, *["--redecompose"] * redecomposed).returncode
    put(run)
    mask = np.arange(grid.size).reshape(grid.shape) > 0 if cells is None else cells > 0
    for other in computed(grid, 1e-8, cells), computed(grid, 0, cells, mask):
        with pytest.raises(ConfigError, match="differ"):
            run.join("air", grid=other, cells=cells)
    read(run.join("air", grid=computed(grid, 1e-13, cells), cells=cells), 1)


if __name__ == "__main__":
    store()
