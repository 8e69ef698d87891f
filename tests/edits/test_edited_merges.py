"""The fields of a merged input are edited like any other's."""

import netCDF4
import numpy as np
import pytest

import gridlink
from tests.harness import cli, gridlink_command
from tests.support.edits.editing import edit
from tests.support.rewind.jobs import rewind
from tests.support.stories import INDEX, globe, values

WET = INDEX % 2 == 0
GRIDS = {"sea": globe(6, 4, WET), "land": globe(6, 4, ~WET), "air": globe(6, 4)}
SHIFTS = {"sea": 0, "land": 1000}


def source(
    sea='{ t = "x" }',
    land='{ t = "x" }',
):
    models = "".join(
        f"[components.{name}]\nranks = 1\ncheckpoint_every = 40\n"
        'outputs.out = { every = 10, fields = { x = { units = "K" }, y = { units = "K" } } }\n'
        for name in SHIFTS
    )
    return f"""{models}
[storage]
keep_checkpoints = 4
[components.air]
ranks = 1
checkpoint_every = 40
[components.air.inputs.below]
every = 20
merge.sea = {{ from = "sea.out", fields = {sea}, lag = 10, reduce = "mean" }}
merge.land = {{ from = "land.out", fields = {land}, lag = 30 }}
"""


def job(run, begin, end):
    run.up()
    links, frames = {name: run.link(name, grid=grid) for name, grid in GRIDS.items()}, {}
    for t in range(begin, end, 10):
        for name, shift in SHIFTS.items():
            links[name].put("out", t, {"x": values(t + shift), "y": values(t + shift + 1)})
        if links["air"].due("below", t):
            frames[t] = links["air"].get("below", t)
        for link in links.values() if t % 40 == 30 else ():
            link.checkpoint(t + 10)
    for link in links.values():
        link.close()
    run.down()
    return frames


def merged(t, sea=0, land=0):
    return pytest.approx(np.where(WET, values(t - 15 + sea), values(t + 970 + land)))


def test_a_frame_has_the_old_fields_if_any_part_of_it_is_older_than_the_edit(story):
    run = story(source(), up=False)
    job(run, 0, 80)
    edit(run, source('{ t = "x", u = "y" }', '{ t = "y", u = "y" }'))
    said = cli("check", run.file, "--dir", run.dir).stdout
    assert "air.below has its new fields from the read at t=120" in said
    for cut in (80, 40):
        frames = job(run, cut, 160)
        assert [*frames] == [*range(cut, 160, 20)]
        for t, frame in frames.items():
            new = t - 30 >= cut
            assert [*frame] == ["t", "u"][: 1 + new]
            assert frame["t"].data == merged(t, land=new)
            assert frame.fraction("t", "sea") == pytest.approx(WET * 1.0)
        assert frames[140]["u"].data == merged(140, 1, 1)
        rewind(run, "--to", 40)


def test_its_units_hold_from_the_first_frame(story):
    run = story(source(), up=False)
    job(run, 0, 40)
    celsius = '{ t = { from = "x", units = "degC" } }'
    for t, frame in job(edit(run, source(celsius, celsius)), 40, 80).items():
        assert frame["t"].data + 273.15 == merged(t)


def test_other_parts_are_refused_while_a_mean_is_open(story):
    run = story(source(), up=False)
    job(run, 0, 40)
    with pytest.raises(gridlink.ConfigError, match="no read of the edited input could take"):
        edit(run, source().replace("merge.land", "merge.soil")).up()


def test_its_archive_goes_on_in_the_same_series(story):
    def archived(**fields):
        air = "[components.air]\nranks = 1\n"
        text = source(**fields).replace(
            f"{air}checkpoint_every = 40", f'{air}command = "gridlink archive"'
        )
        return '[run]\nstart = "2030-01-01"\n' + text

    def write(begin, end):
        run.up()
        archiver = run.start(gridlink_command("archive", "--component", "air", "--grid", "6x4"))
        for name, shift in SHIFTS.items():
            with run.link(name, grid=GRIDS[name]) as link:
                for t in range(begin, end, 10):
                    link.put("out", t, {"x": values(t + shift), "y": values(t + shift + 1)})
                link.checkpoint(end)
        archiver.result()
        run.down()

    run = story(archived(), up=False)
    write(0, 80)
    edit(run, archived(sea='{ t = "x", u = "y" }', land='{ t = "x", u = "y" }'))
    write(80, 160)
    found = []
    for name in sorted((run.dir / "archive").glob("*.nc")):
        with netCDF4.Dataset(name) as file:
            found.append("".join(field for field in "tu" if field in file.variables))
    assert found == ["t"] * 4 + ["tu"] * 3
