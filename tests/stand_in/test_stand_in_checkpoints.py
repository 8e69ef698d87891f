import numpy as np

from tests.harness import gridlink_command
from tests.support.netcdf_files import dataset, grid_of

RUN = """
[components.sea]
ranks = 1
checkpoint_every = "1d"
outputs.out = { every = "1d", fields.x = "K" }
inputs.wind = "air.out"
[components.air]
ranks = 1
outputs.out = { every = "1d", fields = ["u"] }
"""


def test_a_stand_in_goes_on_taking_checkpoints_when_an_input_has_ended(start_run, tmp_path):
    dataset(np.full((6, 2, 4), 280.0), days=range(6)).to_netcdf(tmp_path / "x.nc")
    run = start_run(RUN)
    with run.join("air", grid=grid_of(4)) as air:
        air.put("out", 0, {"u": np.zeros((2, 4))})
    run.start(gridlink_command("stand-in", "sea", tmp_path / "x.nc")).result()
    assert run.status().components[0].restart_time == 6 * 86400


SHORT_JOBS = """
timeouts.lost = "1h"
[components.sea]
ranks = 1
command = "gridlink stand-in sea x.nc"
outputs.out = { every = "1d", fields.x = "K" }
[components.air]
ranks = 1
command = "python air.py"
inputs.sea = "sea.out"
"""
TWO_DAYS = """
import gridlink
from tests.support.netcdf_files import grid_of

with gridlink.join("air", grid=grid_of(4)) as link:
    print("got", [round(link.get("sea", link.next_time("sea"))["x"].mean()) for _ in range(2)])
"""


def test_a_stand_in_ends_with_its_readers_and_their_next_job_misses_nothing(start_run):
    run = start_run(SHORT_JOBS, up=False)
    (run.path / "air.py").write_text(TWO_DAYS)
    days = np.arange(20.0)[:, None, None] * np.ones((2, 4))
    dataset(days, days=range(20)).to_netcdf(run.path / "x.nc")
    for got in [0, 1], [2, 3]:
        job = run.start(gridlink_command("run", run.file, "--dir", run.dir))
        assert f"got {got}" in job.result()
