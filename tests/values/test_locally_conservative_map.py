"""OASIS's LOCC maps give each source cell whole to a target, so a row's sum is no fraction."""

import pytest
import xarray

from gridlink import ConfigError
from tests.support.meanings import band, first_frames, holds, row


def test_it_keeps_the_integral_or_is_refused(story, tmp_path):
    links = {"src_address": [1, 2, 3], "dst_address": [1, 1, 2], "remap_matrix": [2 / 3] * 3}
    sizes = {"src_grid_dims": ("rank", [3, 1]), "dst_grid_dims": ("rank", [2, 1])}
    xarray.Dataset(
        {name: ("num_links", values) for name, values in links.items()} | sizes,
        attrs={"map_method": "Locally conservative remapping", "normalization": "no norm"},
    ).to_netcdf(tmp_path / "map.nc")

    def read(keys):
        target = band(0, 1.5, 3), f'weights = "{tmp_path}/map.nc"\n{keys}'
        puts = [{"x": row(3, 6, 9)}]
        return first_frames(story, 'fields = ["x"]', band(0, 1, 2, 3), puts, one=target)["one"]

    holds(read('normalize = "cell"'), "x", [6, 6])
    with pytest.raises(ConfigError, match='Give normalize = "cell"'):
        read("")
