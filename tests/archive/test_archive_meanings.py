"""An edit in mid-month takes the mean of just those fields whose meaning it changes."""

import pytest
import xarray

from gridlink import Grid, RunHandle
from gridlink.apps.archive.archiver import archive
from gridlink.apps.consumer import Consumer
from tests.support.archive.gains import GRID
from tests.support.archive.meanings import TOTAL, job, text, with_a_mean
from tests.support.edits.editing import edit

RENAMED = 'vectors = [["u", "w"]]\nfields = { a = {}, u = {}, w.from = "v" }'


@pytest.mark.parametrize(
    ("texts", "wanted"),
    [
        ((text(), text("{}"), text(TOTAL)), "auv"),
        ((text("{}"), text("{}"), text(TOTAL)), "auv"),
        ((text(TOTAL), text(TOTAL), text()), "auv"),
        ((text(), text(), text(read="")), "a"),
        ((text(), text(TOTAL), text(TOTAL)), "abuv"),
        ((text(), text(), text(read=RENAMED)), "au"),
    ],
    ids=[
        "an added field gains",
        "a field gains",
        "a total goes",
        "a vector goes",
        "no edit",
        "a partner is renamed",
    ],
)
def test_only_the_changed_fields_have_no_mean(start_run, texts, wanted):
    texts = [each.replace("02-01", "01-31") for each in texts]
    run = start_run(texts[0], up=False)
    for each, days in zip(texts, ([0], range(1, 9), range(9, 29)), strict=True):
        job(edit(run, each), days)
    assert with_a_mean(run) == wanted


def test_a_merge_whose_first_part_is_on_the_archives_grid_mixes_no_meanings(start_run):
    plain = """
        run.start = "2030-02-01"
        [components]
        land = { ranks = 1, outputs.surface = { every = "1d", fields = { a = "1", b = {} } } }
        ocean = { ranks = 1, outputs.surface = { every = "1d", fields = { a = "1", b = {} } } }
        archiver.ranks = 1
        [components.archiver.inputs.sea]
        every = "1d"
        merge.land = { from = "land.surface", reduce = "mean", lag = "1d" }
        merge.ocean = { from = "ocean.surface", reduce = "mean", lag = "1d" }
    """
    grids = ("land", Grid.rectilinear([0, 1], [-1, 0, 1])), ("ocean", GRID)
    job(run := start_run(plain, up=False), range(9), grids)
    job(edit(run, plain.replace("{}", TOTAL)), range(9, 28), grids)
    assert with_a_mean(run) == "a"


def test_a_day_or_month_that_was_moved_away_does_not_come_back_with_another_meaning(start_run):
    """Only with an end does the next job make the last read again."""
    job(run := start_run('run.end = "28d"' + text("{}"), up=False), range(28))
    for file in list(run.dir.glob("archive/**/*.nc")):
        file.unlink()
    job(edit(run, text(TOTAL)), [28])
    assert [file.name for file in run.dir.glob("archive/**/*.nc")] == ["sea_2030-03-01.nc"]


def test_components_in_unlike_units_are_turned_as_one_vector(start_run):
    run = start_run("""
        [components.ocean]
        ranks = 1
        outputs.surface.every = "1d"
        outputs.surface.fields = { u = "m s-1", v = "m s-1" }
        outputs.surface.vectors = [["u", "v"]]
        [components.archiver]
        ranks = 1
        inputs.sea = { from = "ocean.surface", fields = { u = {}, v.units = "cm s-1" } }
    """)
    with run.join("ocean", grid=GRID) as link:
        link.put("surface", 0, {"u": [[1.0]], "v": [[2.0]]})
    own = Grid.rectilinear(GRID.lon, GRID.lat, angle=[[30]])
    archive(Consumer(RunHandle(run.dir), "archiver", grid=own), out := run.dir / "archive")
    day = xarray.load_dataset(out / "sea_1970-01-01.nc")
    assert (day.u.item(), day.v.item()) == pytest.approx((1, 200))
