"""Open bugs of totals, and of what maps move."""

import netCDF4
import numpy as np
import pytest

from gridlink import ConfigError, Grid
from gridlink.config.spec import FieldSpec
from gridlink.regrid.export import write_map
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.plan.exchange import Exchange
from tests.plan.test_conserve import coupling, integral
from tests.runs.test_totals_of_0_4_0_through_cdo import resumed, total


@pytest.mark.parametrize("lack", ["no corners", "delivered in part"])
@open_bug("methods/08")
def test_conserve_deletes_none_of_the_little_that_a_map_moves(tmp_path, lack):
    is_land = np.tile([False, True], (100, 1))
    is_land[0, 0] = True
    land = Grid.rectilinear([0, 0.1, 0.2], np.linspace(0, 1, 101), is_land)
    sea = Grid.rectilinear([0.1, 0.5], [0, 1])
    write_map(path := tmp_path / "map.nc", "conservative", land.cells(), sea.cells(), 1, np.inf)
    with netCDF4.Dataset(path, "a") as file:
        if lack == "no corners":
            for name in "xv_a", "yv_a", "xv_b", "yv_b":
                file.renameVariable(name, f"unused_{name}")
        else:
            file["S"][:] *= np.where(file["col"][:] == 1, 0.5, 1)
    made = coupling("scale", fields={"f": FieldSpec()}, weights=str(path), normalize="cell")
    if not isinstance(exchange := outcome(Exchange, made, land, sea), ConfigError):
        got = exchange.read({"f": np.ones(land.size)})["fixed"]
        promised(integral(*got, "cell", sea.area) > 1.001 * land.area[:, 1].sum(), "it is deleted")


@open_bug("K69")
def test_a_total_of_0_4_0_is_kept_though_0_6_0_has_run_it(start_run, tmp_path):
    run = resumed(start_run, tmp_path, "totals_to_a_coast_0.6.0.tar.gz").up()
    promised(np.isclose(got := total(run, 2), 8), got)
