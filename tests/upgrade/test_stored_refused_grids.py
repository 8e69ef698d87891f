"""A run that 0.3.0 began goes on with its grids, though a new run would get others, or none."""

import netCDF4
import numpy as np
import pytest

import gridlink
from gridlink.upgrade.grids import deferring_refusals
from tests.support import stored
from tests.support.stories import pair
from tests.support.upgrade.refused_grids import IN_CODE, NAMED, job, lay_out


def unpacked(place, **options):
    lay_out(place, **options)
    stored.unpack("refused_grids_of_0.3.0.tar.gz", place)
    (place / "frames").mkdir()


def test_the_next_job_gets_the_frames_that_0_3_0_gave(tmp_path):
    unpacked(tmp_path)
    done = job(tmp_path, 4)
    assert done.returncode == 1 and "--keep-old-grid" in done.stdout + done.stderr
    done = job(tmp_path, 4, "--keep-old-grid")
    assert done.returncode == 0, done.stdout + done.stderr
    for name in (f"{model}-{day}.npy" for model in NAMED | IN_CODE for day in (2, 3)):
        ours, theirs = (np.load(tmp_path / each / name) for each in ("frames", "expected"))
        assert ours.tobytes() == theirs.tobytes()
    archived = list((tmp_path / "expected/archive").glob("*.nc"))
    assert len(archived) == 4
    for path in archived:
        with (
            netCDF4.Dataset(path) as theirs,
            netCDF4.Dataset(tmp_path / "archive" / path.name) as f,
        ):
            for name in ("lon", "lat", "x"):
                assert np.array_equal(f[name][:], theirs[name][:])
    said = done.stdout + done.stderr
    assert said.count("as Gridlink 0.3.0 made it") == 7
    assert said.count("A new run would refuse it") == 4


def test_a_refused_file_that_has_changed_since_stays_refused(tmp_path):
    unpacked(tmp_path, shift=1)
    done = job(tmp_path, 4, "--keep-old-grid")
    assert done.returncode == 1 and 'the axis "lat" jumps' in done.stdout + done.stderr
    assert not [*(tmp_path / "frames").glob("holed*"), *(tmp_path / "frames").glob("coded*")]


@pytest.mark.parametrize("name", ["coded", "stray"])
def test_no_new_run_takes_a_refused_grid(start_run, tmp_path, monkeypatch, name):
    lay_out(tmp_path)
    monkeypatch.chdir(tmp_path)
    with pytest.raises(gridlink.ConfigError) as refused:
        IN_CODE[name]()
    with deferring_refusals():  # As GRIDLINK_EARLIER_GRIDS does for a whole process.
        grid = IN_CODE[name]()
    with pytest.raises(gridlink.ConfigError) as deferred:
        start_run(pair()).join("air", grid=grid)
    assert str(refused.value) in str(deferred.value)


def test_only_a_rank_on_the_same_grid_is_told_to_redecompose(start_run):
    run, grid = start_run(pair()), gridlink.Grid.rectilinear([0, 180, 360], [-90, 0, 90])
    with run.join("ocean", grid=grid) as ocean, run.join("air", grid=grid) as air:
        ocean.put("out", 0, {"x": np.zeros((2, 2))})
        air.get("ocean", 0)
    with pytest.raises(gridlink.ConfigError, match=r"its cells differ.*--redecompose"):
        run.join("air", grid=grid, cells=[0, 1])
    with pytest.raises(gridlink.ConfigError, match="grids or masks differ") as refused:
        run.join("air", grid=gridlink.Grid.rectilinear([0, 90, 360], [-90, 0, 90]), cells=[0, 1])
    assert "redecompose" not in str(refused.value)
