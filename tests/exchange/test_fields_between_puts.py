import numpy as np
import pytest

import gridlink

COARSE = gridlink.Grid.rectilinear(np.linspace(0, 360, 7), [-90, -20, 30, 90])
FINE = gridlink.Grid.rectilinear(np.linspace(0, 360, 11), np.linspace(-90, 90, 6))
RUN = """
[components.air]
ranks = 1
outputs.gases = { every = 4, scalars = true, fields = ["co2"] }
outputs.state.every = 4
outputs.state.fields.heat = { dtype = "float32", levels = 2 }
outputs.state.fields.wind = { units = "degree", standard_name = "wind_from_direction" }

[components.sea]
ranks = 1
inputs.gases = { from = "air.gases", every = 1, between = "linear" }
inputs.state = { from = "air.state", every = 1, between = "linear" }
"""


def test_scalars_levels_and_bearings_are_interpolated_once_the_later_put_is_there(start_run):
    run, ones = start_run(RUN), np.ones((2, *COARSE.shape), "float32")
    with run.join("air", grid=COARSE) as air, run.join("sea", grid=FINE) as sea:
        air.put("gases", 0, {"co2": 400.0})
        air.put("state", 0, {"heat": ones, "wind": np.full(COARSE.shape, 350.0)})
        with pytest.raises(gridlink.UsageError, match="would skip the read at t=0"):
            sea.get("state", 1)
        assert sea.get("gases", 0).window == sea.get("state", 0).window == (0, 0)
        with pytest.raises(gridlink.Timeout):
            sea.get("state", 1, timeout=0)
        air.put("gases", 4, {"co2": 408.0})
        air.put("state", 4, {"heat": 5 * ones, "wind": np.full(COARSE.shape, 70.0)})
        assert sea.get("gases", 1)["co2"] == 402
        frame = sea.get("state", 1)
        assert (frame.window, frame["heat"].dtype) == ((0, 4), "float32")
        np.testing.assert_allclose(frame["heat"].filled(), np.full((2, *FINE.shape), 2))
        np.testing.assert_allclose(frame.to_xarray()["wind"], 10)


@pytest.mark.parametrize("rule", ["scale", "add"])
def test_a_conserved_field_has_the_integral_between_those_of_its_puts(start_run, rule):
    read = f'"air.state", fields = ["heat"], method = "nearest", conserve = "{rule}"'
    run = start_run(RUN.replace('"air.state"', read))
    puts = np.random.default_rng(0).uniform(1, 9, (2, 2, *COARSE.shape)).astype("float32")
    before, after = (puts * COARSE.area).sum((2, 3))
    with run.join("air", grid=COARSE) as air, run.join("sea", grid=FINE) as sea:
        for t, heat in zip((0, 4), puts, strict=True):
            air.put("state", t, {"heat": heat, "wind": np.zeros(COARSE.shape)})
        for t in range(5):
            got = (sea.get("state", t)["heat"].filled() * FINE.area).sum((1, 2))
            np.testing.assert_allclose(got, before + (after - before) * t / 4, rtol=1e-6)


@pytest.mark.parametrize("end", ["close", "abort"])
@pytest.mark.parametrize("later", [3, 4, 7])
def test_a_new_life_cannot_skip_gets(start_run, end, later):
    run = start_run(RUN)
    with run.join("air", grid=COARSE) as air:
        sea = run.join("sea", grid=FINE)
        for t in (0, 4):
            air.put("gases", t, {"co2": 400.0 + t})
        assert [sea.get("gases", t)["co2"] for t in (0, 1)] == [400, 401]
        air.put("gases", 8, {"co2": 408.0})
        getattr(sea, end)()
        with run.join("sea", grid=FINE) as sea:
            with pytest.raises(gridlink.UsageError, match="would skip the read"):
                sea.get("gases", later)
            assert sea.get("gases", 2)["co2"] == 402
