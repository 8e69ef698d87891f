"""The archiver and the viewer choose their own grids, and keep them when their inputs change."""

import numpy as np
import pytest

from gridlink import Grid
from tests.harness import gridlink_command
from tests.support.archive.histories import DAILY, SEA, daily_job, means, put_daily, rewind
from tests.support.archive.histories import NORTHERN as OCEAN_GRID
from tests.support.edits.editing import edit

MODELS = "".join(
    f'components.{name} = {{ ranks = 1, outputs.out = {{ every = "1d", fields = ["x"] }} }}\n'
    for name in ("ocean", "ice")
)
LON, LAT = np.linspace(-10, 10, 9), np.linspace(40, 60, 5)
GLOBE = Grid.rectilinear(np.linspace(0, 360, 9), np.linspace(-90, 90, 5))


@pytest.mark.parametrize(
    ("command", "ocean", "ice"),
    [
        ("view", Grid.rectilinear(LON, LAT), GLOBE),
        (
            "archive",
            Grid.rectilinear(LON, LAT, angle=np.full((4, 8), 10.0)),
            Grid.rectilinear(LON, LAT),
        ),
    ],
    ids=["view", "archive"],
)
def test_a_second_input_is_read_on_the_grid_of_the_first(start_run, command, ocean, ice):
    text = MODELS + '[components.tool]\nranks = 1\ninputs.sea = "ocean.out"\n'
    run = start_run(text)
    for day in range(3):
        tool = run.start(gridlink_command(command, "--component", "tool"))
        links = [run.join("ocean", grid=ocean), run.join("ice", grid=ice)]
        for link in links:
            link.put("out", day * 86400, {"x": np.zeros((4, 8))})
        for link in links:
            link.close()
        tool.result()
        run.down()
        edit(run, text + 'inputs.ice = "ice.out"').up()
    assert len(list(run.dir.glob("archive/ice_*.nc"))) == 2 * (command == "archive")


def test_a_viewer_keeps_its_map_when_the_model_that_gave_it_is_removed(start_run):
    tool = '[components.tool]\nranks = 1\ninputs.{0} = "{0}.out"\n'
    run = start_run(MODELS + tool.format("ocean"))
    for day, grids in enumerate([{"ocean": Grid.rectilinear(LON, LAT)}, {}]):
        viewer = run.start(gridlink_command("view", "--component", "tool"))
        for name, grid in (grids | {"ice": GLOBE}).items():
            with run.join(name, grid=grid) as link:
                link.put("out", day * 86400, {"x": np.zeros((4, 8))})
        viewer.result()
        run.down()
        edit(run, MODELS.partition("\n")[2] + tool.format("ice")).up()


def test_an_archiver_that_was_left_out_after_a_rewind_heeds_it_when_it_returns(start_run):
    run = start_run(text := DAILY.format(ranks=1, archiver=SEA))
    daily_job(run, range(4)).result()
    rewind(run, "2d")
    with (
        edit(run, text.partition("[components.archiver]")[0])
        .up()
        .join("ocean", grid=OCEAN_GRID) as link
    ):
        put_daily(link, range(2, 6), 100)
        link.checkpoint(6 * 86400)
    run.down()
    daily_job(edit(run, text), range(6, 8), value=100).result()
    assert means(run.dir / "archive") == [0, 1, 106, 107]
