import json

import netCDF4
import numpy as np

import gridlink
from gridlink.client import admin
from gridlink.plan.disk_use import LOGGED_STEPS
from tests.harness import PATIENCE, cli, wait_until

RUN = """
[components.ocean]
ranks = 2
grid = "north.nc"
outputs.surface = { every = 10, fields = ["sst"] }

[components.atmosphere]
ranks = 1
grid = "globe.nc"
inputs.sea = "ocean.surface"

[components.viewer]
ranks = 1
inputs.sea = "ocean.surface"
"""


def write_grids(folder):
    """Four rows of ocean under the northern of the atmosphere's two rows of four cells."""
    for name, edges in {"north": [0, 10, 30, 60, 90], "globe": [-90, 0, 90]}.items():
        with netCDF4.Dataset(folder / f"{name}.nc", "w") as file:
            file.createDimension("two", 2)
            for axis, units, at in [
                ("lat", "degrees_north", np.array(edges)),
                ("lon", "degrees_east", np.linspace(0, 360, 5)),
            ]:
                file.createDimension(axis, len(at) - 1)
                centres = file.createVariable(axis, "f8", [axis])
                centres.setncatts({"units": units, "bounds": f"{axis}_bnds"})
                centres[:] = (at[:-1] + at[1:]) / 2
                file.createVariable(f"{axis}_bnds", "f8", [axis, "two"])[:] = np.c_[at[:-1], at[1:]]


def test_a_forecast_counts_pairs_and_uncovered_cells(tmp_path):
    write_grids(tmp_path)
    (tmp_path / "run.toml").write_text(RUN)
    report = json.loads(cli("plan", tmp_path / "run.toml", "--json").stdout)
    sea = report["inputs"]["atmosphere.sea"]
    assert (sea["pairs"], sea["uncovered"]) == (2, 4)
    assert report["inputs"]["viewer.sea"] is None
    assert max(report["storage"].values()) >= 5 * 16 * 8
    assert "atmosphere.sea" in cli("plan", tmp_path / "run.toml").stdout


def test_a_forecast_counts_the_logs_of_puts_that_a_job_would_keep(tmp_path):
    write_grids(tmp_path)

    def most(settings):
        (tmp_path / "run.toml").write_text(settings + RUN)
        report = json.loads(cli("plan", tmp_path / "run.toml", "--json").stdout)
        return max(report["storage"].values())

    assert most("") - most('storage.durability = "disk"\n') >= LOGGED_STEPS * 16 * 8


def test_check_opens_the_grids(tmp_path):
    write_grids(tmp_path)
    (tmp_path / "run.toml").write_text(RUN)
    assert "shape (4, 4), 16 of 16 unmasked" in cli("check", tmp_path / "run.toml").stdout
    (tmp_path / "run.toml").write_text(
        RUN.replace('"globe.nc"', '{ file = "globe.nc", mak = "m" }')
    )
    assert 'components.atmosphere.grid: "mak"' in cli("check", tmp_path / "run.toml").stderr


def test_a_forecast_says_which_grids_it_lacks(tmp_path):
    write_grids(tmp_path)
    (tmp_path / "run.toml").write_text(RUN.replace('grid = "north.nc"', ""))
    assert "ocean lacks the grid" in cli("plan", tmp_path / "run.toml").stderr


def test_a_live_run_shows_its_own_schedule(start_run, tmp_path):
    write_grids(tmp_path)
    run = start_run(RUN.replace('grid = "', 'grid = "../'))

    def ocean(rank):
        with gridlink.join("ocean", cells=np.arange(8) + 8 * rank) as link:
            link.put("surface", 0, {"sst": np.ones(8)})

    run.spawn_all("ocean", ocean)
    with run.join("atmosphere") as link:
        link.get("sea", 0)

    def report():
        return json.loads(cli("plan", "--dir", run.dir, "--json").stdout)

    sea = wait_until(lambda: report()["inputs"]["atmosphere.sea"])
    assert (sea["pairs"], sea["uncovered"]) == (2, 4)
    assert sum(report()["storage"].values()) >= 2 * 5 * 16 * 8


def test_the_schedule_is_shown_though_a_shard_moves_while_it_is_asked_for(
    start_run, tmp_path, monkeypatch
):
    write_grids(tmp_path)
    run = start_run(RUN.replace('grid = "', 'grid = "../'), brokers=4)
    with run.join("atmosphere") as atmosphere:
        for rank in (0, 1):
            with run.join("ocean", rank, cells=np.arange(8) + 8 * rank) as ocean:
                ocean.put("surface", 0, {"sst": np.ones(8)})
        atmosphere.get("sea", 0)
    before = admin.browse(run.folder, PATIENCE)
    (shard,) = before.components["atmosphere"].shards
    old = before.placements[shard]
    run.kill_broker(old.far.name)
    wait_until(lambda: admin.browse(run.folder, PATIENCE).placements[shard].epoch > old.epoch)

    views, fresh = [before], admin.browse
    monkeypatch.setattr(admin, "browse", lambda *given: views.pop() if views else fresh(*given))
    assert admin.plan(run.folder, 30).inputs["atmosphere.sea"].pairs == 2
