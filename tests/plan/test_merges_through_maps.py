"""A part's share of a cell is of its area, whatever map it comes through."""

import pytest

from gridlink import ConfigError
from gridlink.config.coupling import gets_of
from gridlink.config.runfile import parse
from gridlink.regrid.export import write_map
from tests.plan.exchange import Exchange
from tests.runs.meanings import band

RUN = """
components.a = { ranks = 1, outputs.out = { every = 1, fields = ["x"] } }
components.c = { ranks = 1, outputs.out = { every = 1, fields = ["x"] } }
[components.b]
ranks = 1
inputs.in.merge.sea = { from = "a.out", weights = "map.nc" }
inputs.in.merge.land = { from = "c.out", rest = true }
"""


def planned(tmp_path, method, mask):
    sea, air = band(0, 1, 2, mask=mask), band(0, 2)
    write_map(tmp_path / "map.nc", method, sea.cells(), air.cells(), 1)
    merged = gets_of(parse(RUN, tmp_path / "run.toml").components, "b")["in"]
    return Exchange(merged.parts["sea"], sea, air)


@pytest.mark.parametrize("method", ["bilinear", "nearest"])
def test_an_interpolation_is_refused_only_where_it_has_coasts(tmp_path, method):
    planned(tmp_path, "conservative", [1, 0])
    planned(tmp_path, method, None)
    with pytest.raises(ConfigError, match="share of a coastal cell"):
        planned(tmp_path, method, [1, 0])
