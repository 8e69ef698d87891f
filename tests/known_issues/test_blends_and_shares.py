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
from tests.runs.stories import pair, put
from tests.runs.test_recording_is_faithful import tape
from tests.runs.test_recording_of_own_corners import columns, first_frames
from tests.runs.test_totals_of_0_4_0_through_cdo import resumed, total

__all__ = ["tape"]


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


@pytest.mark.parametrize(
    ("halo", "is_old"), [((0, 1), False), ((0, 13), True)], ids=["other halos", "by 0.6.0"]
)
@open_bug("methods/05")
def test_a_replay_on_two_ranks_counts_a_repeated_column_once(story, tape, tmp_path, halo, is_old):
    def received(link, halo):
        parts = [columns(*cut, width=14) for cut in ((0, 7), (7, 14))]
        parts = [part | {"halo": np.isin(part["cells"] % 14, halo)} for part in parts]
        frames = first_frames(link(rank=rank, **part) for rank, part in enumerate(parts))
        return sum(frame.budget("x").received for frame in frames)

    run = story(pair(air={"ranks": 2}, budget=True))
    put(run.link("ocean"), 0)
    live = received(lambda **options: tape.record(run, **options), (0, 13))
    notes = [*tmp_path.rglob("*.owned")]
    assert notes
    for note in notes if is_old else ():
        note.unlink()
    promised(np.isclose(again := received(tape.replay, halo), live), (again, live))


@open_bug("K69")
def test_a_total_of_0_4_0_is_kept_though_0_6_0_has_run_it(start_run, tmp_path):
    run = resumed(start_run, tmp_path, "totals_to_a_coast_0.6.0.tar.gz").up()
    promised(np.isclose(got := total(run, 2), 8), got)
