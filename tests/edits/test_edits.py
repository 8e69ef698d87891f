"""Editing the run file between jobs."""

import shutil

import netCDF4
import numpy as np
import pytest

import gridlink
from tests.harness import Run, cli
from tests.support.edits.editing import edit, steps, text, variables
from tests.support.experiment import run_file
from tests.support.rewind.jobs import job, rewind
from tests.support.stories import GRID, NORTH, SOUTH, check, globe, pair, values

EDITS = [
    ('fields = ["x"], every = "1d"', 'fields = ["x", "y"], every = "1d"'),
    ('lag = "12h" }', 'lag = "12h", max_behind = 9 }\ninputs.more = "ocean.out"'),
    ('checkpoint_every = "1d"', 'checkpoint_every = "2d"'),
    (
        'fields = ["x", "y"] }',
        'fields = ["a", "x", "y"] }\noutputs.new = { every = "6h", fields = ["x"] }',
    ),
    ('fields = ["x", "y"], every = "1d"', 'fields = ["a", "x"], every = "1d"'),
]


def test_a_chain_of_jobs_with_an_edit_each_loses_and_doubles_nothing(tmp_path):
    plain, chain = Run(tmp_path / "plain", run_file(34)), Run(tmp_path / "chain", run_file(4))
    job(plain)
    job(chain)
    text, days = chain.file.read_text(), 4
    for (old, new), until in zip(EDITS, (8, 12, 16, 20, 34), strict=True):
        assert old in text
        text = text.replace(old, new).replace(f' {days}"', f' {until}"')
        chain.file.write_text(text)
        assert "Edit for the next job" in cli("check", chain.file, "--dir", chain.dir).stdout
        job(chain)
        days = until
    for calls in plain.path.glob("*.calls"):
        assert (chain.path / calls.name).read_text() == calls.read_text()
    wanted, found = variables(plain.dir), variables(chain.dir)
    assert found.keys() == wanted.keys()
    for name, fields in wanted.items():
        assert found[name]["x"].tobytes() == fields["x"].tobytes(), name
    days = [found[name] for name in sorted(found) if name.startswith("sea")]
    assert ["".join(day) for day in days] == ["x"] * 4 + ["xy"] * 16 + ["ax"] * 13
    for day in days[4:]:
        other = "a" if "a" in day else "y"
        np.testing.assert_allclose(day[other] - day["x"], ord(other) - ord("x"))
    assert found["monthly/sea_2030-02.nc"]["a"].mask.all()


def first_job(story, last=30, **settings):
    run = story(text(**settings))
    ocean, air = run.link("ocean"), run.link("air", grid=COARSE)
    for t in range(0, last + 10, 10):
        steps(ocean, t)
        if air.due("ocean", t):
            air.get("ocean", t)
    ocean.checkpoint(40)
    ocean.close(), air.close(), run.down()
    return run


COARSE = globe(4, 3)


@pytest.mark.parametrize("delivery", ["direct", "bundled"])
def test_lagged_frames_have_the_fields_and_the_method_that_they_had_before(story, delivery):
    rest = f', delivery = "{delivery}"'
    run = first_job(story, fields='["x", "y"]', rest=rest)
    fields = '{ x = { method = "nearest" }, a = {} }'
    edit(
        run,
        text(
            '["a", "x", "y"]', fields, rest, '[components.new]\nranks = 1\ninputs.o = "ocean.out"'
        ),
    )
    said = cli("check", run.file, "--dir", run.dir).stdout
    assert "air.ocean has its new fields from the read at t=60" in said
    assert "The first read of new.o is at t=40" in said
    run.up()
    ocean, air, new = run.link("ocean"), run.link("air", grid=COARSE), run.link("new")
    steps(ocean, 40, 50, 60)
    assert (new.due("o", 30), new.next_time("o")) == (False, 40)
    check(new.get("o", 40), 40)
    frames = {t: air.get("ocean", t) for t in range(40, 90, 10)}
    assert [sorted(frame) for frame in frames.values()] == [["x", "y"]] * 2 + [["a", "x"]] * 3
    for t, frame in frames.items():
        assert np.isin(frame["x"], values(t - 20)).all() == (t >= 60)
        other = "y" if t < 60 else "a"
        assert (frame[other] - frame["x"]).mean() == pytest.approx(ord(other) - ord("x"), abs=0.1)


def test_an_edit_waits_until_the_ranks_are_level_and_begins_after_their_steps(story):
    def two_ranks(fields):
        return text(fields=fields).replace("ranks = 1", "ranks = 2", 1)

    def ranks():
        return [
            (run.link("ocean", k, cells=cells), cells) for k, cells in enumerate((SOUTH, NORTH))
        ]

    def put(link, cells, *times):
        for t in times:
            link.put("out", t, {"x": values(t, cells), "y": values(t + 1, cells)})

    run = story(two_ranks('["x"]'))
    south, north = ranks()
    put(*south, 0, 10, 20), put(*north, 0)
    run.down()
    with pytest.raises(
        gridlink.ConfigError, match=r"some ranks of ocean.*rewind, or finish the job"
    ):
        edit(run, two_ranks('["x", "y"]')).up()
    edit(run, two_ranks('["x"]')).up()
    for link, cells in ranks():
        put(link, cells, 0, 10, 20, 30), link.checkpoint(40)
    run.down(), edit(run, two_ranks('["x", "y"]')).up()
    for rank in ranks():
        put(*rank, 40)
    air = run.link("air")
    frames = [air.get("ocean", t) for t in (20, 30, 40, 50, 60)]
    assert [sorted(frame) for frame in frames] == [["x"]] * 4 + [["x", "y"]]
    for frame in frames:
        check(frame, frame.time - 20)


def test_after_a_rewind_past_an_edit_no_frame_has_a_field_that_was_not_put(story):
    run = first_job(story)
    edit(run, text('["a", "x"]', '["a", "x"]')).up()
    ocean, air = run.link("ocean"), run.link("air", grid=COARSE)
    for t in range(40, 100, 10):
        steps(ocean, t)
        air.get("ocean", t)
    run.down()
    rewind(run, "--to", 40)
    ocean, air = run.up().link("ocean"), run.link("air", grid=COARSE)
    steps(ocean, 40)
    assert sorted(air.get("ocean", 60)) == ["a", "x"]


@pytest.mark.parametrize(
    ("change", "words"),
    [
        ({"output": '["x", "y", "z"]'}, "past its restart_time.*gridlink rewind"),
        ({"every": 20}, "past its restart_time.*gridlink rewind"),
        ({"rest": ", every = 20"}, "past its restart_time.*gridlink rewind"),
        ({"output": '{ x = { units = "K" }, y = {} }'}, "outputs.out.fields.x.units was"),
    ],
)
def test_an_edit_that_gives_saved_steps_another_meaning_is_refused(story, change, words):
    run = first_job(story, last=50)
    before = run.folder.manifest()
    with pytest.raises(gridlink.ConfigError, match=words):
        edit(run, text(**change)).up()
    assert cli("check", run.file, "--dir", run.dir).returncode == 1
    assert run.folder.manifest() == before


def test_an_experiment_with_an_initial_file_goes_on_after_it_is_moved(tmp_path):
    source = text(rest=', initial = "first.nc"')
    (tmp_path / "here").mkdir()
    with netCDF4.Dataset(tmp_path / "here/first.nc", "w") as file:
        file.createDimension("y", 4), file.createDimension("x_", 6)
        file.createVariable("x", "f8", ("y", "x_"))[:] = 7
    Run(tmp_path / "here", source).up().down()
    shutil.move(tmp_path / "here", tmp_path / "there")
    run = Run(tmp_path / "there", source).up()
    try:
        with run.join("air", grid=GRID) as air:
            assert (air.get("ocean", 0)["x"] == 7).all()
    finally:
        run.down()


def test_check_names_a_later_end_once(start_run):
    run = start_run("run.end = 20\n" + pair())
    assert cli("down", "--dir", run.dir).returncode == 0
    run.file.write_text(run.file.read_text().replace("run.end = 20", "run.end = 40"))
    said = cli("check", run.file, "--dir", run.dir).stdout.splitlines()
    assert [line for line in said if line.startswith("Edit")] == [
        "Edit for the next job: end was 20 and is now 40."
    ]
