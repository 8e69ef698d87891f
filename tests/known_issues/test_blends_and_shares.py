"""Open bugs of values that are averaged as what they are not."""

from gridlink import ConfigError
from gridlink.config.coupling import gets_of
from gridlink.config.runfile import parse
from gridlink.regrid.export import write_map
from tests.bindings.test_forcing_dates import opened
from tests.bindings.test_totals_and_means import monthly, rain
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.plan.exchange import Exchange
from tests.plan.test_merges_through_maps import RUN
from tests.runs.meanings import band


@open_bug("values31/08")
def test_a_mean_of_totals_is_refused_in_a_merges_second_variable(tmp_path):
    history = "Mon: cdo merge m.nc z.nc o.nc\nMon: cdo monmean i.nc m.nc"
    (data,) = monthly("time: sum", history=history)
    got = outcome(opened, [data.rename(x="snow").assign(x=data.x)], tmp_path, rain("1month"))
    promised(isinstance(got, ConfigError), "it is put as the month's total")


@open_bug("methods/10")
def test_a_merge_refuses_an_interpolation_from_a_region_that_ends_amid_a_cell(tmp_path):
    sea, air = band(0, 0.6, 1.2), band(0, 2)
    write_map(tmp_path / "map.nc", "nearest", sea.cells(), air.cells(), 1)
    merged = gets_of(parse(RUN, tmp_path / "run.toml").components, "b")["in"]
    got = outcome(Exchange, merged.parts["sea"], sea, air)
    promised(isinstance(got, ConfigError), "the sea's 60% count as the whole cell")
