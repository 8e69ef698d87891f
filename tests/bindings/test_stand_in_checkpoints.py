import numpy as np

from tests.bindings.netcdf_files import dataset, grid_of
from tests.harness import gridlink_command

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
    assert run.status().components[0].restart_time == 5 * 86400
