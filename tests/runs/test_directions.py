"""350 and 10 degrees are not blended into 180, in space or in time."""

import numpy as np
import pytest

from gridlink import ConfigError
from gridlink.config.runfile import parse
from gridlink.regrid.export import write_map
from tests.runs.meanings import band, first_frames, reduced, row, run_file

WIND = 'fields = { x = { units = "degree", standard_name = "wind_from_direction" }, y = "K" }'


def test_a_direction_is_its_nearest_sources(story):
    puts = [dict.fromkeys("xy", row(350, 10))]
    frame = first_frames(story, WIND, band(0, 1, 2), puts, one=(band(0, 1.25), ""))["one"]
    np.testing.assert_allclose([frame["x"].item(), frame["y"].item()], [350, 282])


@pytest.mark.parametrize("keys", [reduced("mean", 2), 'method = "bilinear"', 'weights = "map.nc"'])
def test_an_input_that_would_blend_it_is_refused(keys, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_map(tmp_path / "map.nc", "conservative", band(0, 1, 2).cells(), band(0, 2).cells(), 1)
    with pytest.raises(ConfigError, match="is a direction"):
        parse(run_file(WIND, one=keys))
    parse(run_file(WIND, one=keys + '\nfields = ["y"]'))


def test_its_own_method_stands_and_one_put_is_no_blend():
    run = parse(run_file(WIND, one=reduced("mean", 1) + 'fields.x.method = "conservative"'))
    assert run.components["b"].inputs["one"].fields["x"].method == "conservative"
