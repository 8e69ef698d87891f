"""After a rewind to before an edit, the edit holds from the cut, however the run went back."""

import pytest

import gridlink
from tests.harness import Run, cli
from tests.support.edits.editing import edit, steps, text, variables
from tests.support.experiment import run_file
from tests.support.rewind import jobs as rewinding
from tests.support.rewind.inexact import INEXACT, require_one_version
from tests.support.rewind.jobs import rewind
from tests.support.rewind.past_an_edit import KEPT, OUTPUT, job, source
from tests.support.stories import GRID, check, values

MORE = 'inputs.more = { from = "ocean.out", every = 20, reduce = "mean", lag = 10 }\n'


def go_back(run, way, cut):
    if way == "power cut":
        run.kill_broker(*run.broker_processes())
    elif way != "live":
        run.down()
    if way == "branch":
        assert cli("branch", run.path / "child", "--dir", run.dir, "--to", cut).returncode == 0
        run.dir = run.path / "child"
        run.folder = type(run.folder)(run.dir)
    else:
        rewind(run, "--to", cut)


@pytest.mark.parametrize(
    ("way", "cut"),
    [("down", 0), ("down", 40), ("live", 0), ("live", 40), ("power cut", 40), ("branch", 40)],
)
def test_the_steps_that_are_put_anew_have_its_fields_and_its_inputs(story, way, cut):
    run = story(source(), up=False)
    job(run, 0, 80)
    edit(run, source('{ x = "y", y = {} }', MORE))
    assert ("more", 80) not in job(run, 80, 120, down=False)
    go_back(run, way, cut)
    frames = job(run, cut, 120)
    for t in range(max(cut, 20), 120, 10):
        anew = t - 20 >= cut
        assert sorted(frames["ocean", t]) == ["x", "y"][: 1 + anew]
        check(frames["ocean", t], t - 20 + anew)
    assert [t for name, t in frames if name == "more"] == [*range(cut + 20, 120, 20)]
    for t in range(cut + 20, 120, 20):
        check(frames["more", t], t - 15)


@pytest.mark.parametrize("cut", [0, 40])
def test_they_have_its_units(story, cut):
    run = story(source('["x", "y"]'), up=False)
    job(run, 0, 80)
    job(edit(run, source('{ x = { units = "degC" }, y = {} }')), 80, 120)
    rewind(run, "--to", cut)
    frames = job(run, cut, 120)
    assert [t for _, t in frames] == [*range(max(cut, 20), 120, 10)]
    for (_, t), frame in frames.items():
        assert "y" in frame
        assert frame["x"].data == pytest.approx(values(t - 20) - 273.15)


def test_a_field_that_was_redefined_two_edits_ago_is_still_in_the_cut_s_lagged_frames(story):
    run = story(source('{ p = "x" }'), up=False)
    job(run, 0, 40)
    job(edit(run, source('{ p = "y" }')), 40, 80)
    job(edit(run, source('{ p = "y", q = "x" }')), 80, 120)
    rewind(run, "--to", 40)
    frames = job(run, 40, 80)
    assert [sorted(frame) for frame in frames.values()] == [["p"]] * 2 + [["p", "q"]] * 2
    for (_, t), frame in frames.items():
        assert frame["p"].data == pytest.approx(values(t - 20 + (t >= 60)))


def test_a_recording_that_goes_back_too_replays_what_was_read(story, monkeypatch, tmp_path):
    run = story(source(), up=False)
    job(run, 0, 80)
    link = run.link

    def recording(component):
        with monkeypatch.context() as patch:
            patch.setenv("GRIDLINK_RECORD", str(tmp_path / component))
            return link(component)

    run.link = recording
    job(edit(run, source('["x", "y"]', MORE)), 80, 120)
    rewind(run, "--to", 40)
    frames = job(run, 40, 120)
    monkeypatch.setenv("GRIDLINK_REPLAY", str(tmp_path / "air"))
    replay = gridlink.join("air", grid=GRID)
    for (name, t), frame in frames.items():
        assert replay.get(name, t).to_xarray().identical(frame.to_xarray())


def test_so_it_does_when_inexact_models_go_back_by_themselves(tmp_path):
    def with_y(days, **settings):
        plain = run_file(days, **settings)
        return plain.replace('fields = ["x"], every = "1d"', 'fields = ["x", "y"], every = "1d"')

    rewinding.job(run := Run(tmp_path, run_file(6, air="3d")))
    rewinding.job(edit(run, with_y(8, air="3d")))
    (tmp_path / "round-off").touch()
    said = rewinding.job(edit(run, with_y(11, **INEXACT))).stderr
    assert "at a cut. Rewound to t=518400 (2030-02-04 00:00)" in said
    days = sorted(variables(run.dir).items())
    assert ["".join(fields) for _, fields in days] == ["x"] * 6 + ["xy"] * 4
    require_one_version(run, 11, run.dir)


def test_a_branch_says_where_components_begin_by_the_run_file_that_it_gets(story):
    run = story(text(OUTPUT, '["x"]', more=KEPT), up=False)
    ocean, air = run.up().link("ocean"), run.link("air")
    for t in range(0, 80, 10):
        steps(ocean, t), air.due("ocean", t) and air.get("ocean", t)
    ocean.checkpoint(80), ocean.close(), air.close(), run.down()
    edit(run, source()).up().down()
    said = cli("branch", run.path / "child", "--dir", run.dir, "--to", 40).stdout
    assert 'air gets "ocean" again from t=60' in said and "air begins" not in said, said
