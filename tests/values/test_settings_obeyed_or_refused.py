"""No setting of an input is ignored. A run that was stored with such a one still goes on."""

import numpy as np
import pytest
import xarray as xr

from gridlink import ConfigError
from gridlink.launch import resume
from gridlink.regrid.export import write_map
from tests.harness import cli
from tests.support.plan.maps import saved
from tests.support.stories import globe, pair, put, table

RUN = """
[components.a]
ranks = 1
outputs.co2 = { every = 1, fields = ["x"], scalars = true }
[components.a.outputs.out]
every = 1
fields.x = {}
fields.sea = "1"
fields.warming = { units = "K", difference = true }
fields.river = { extensive = true }
fields.u = { units = "1", levels = { values = [5, 50], units = "m", positive = "down" } }
fields.flipped = { units = "1", levels = { values = [50, 5], units = "m", positive = "down" } }
fields.high = { units = "1", levels = { values = [5, 50], units = "m", positive = "up" } }
fields.deep = { units = "1", levels = { values = [5, 50], units = "km" } }
fields.v = { units = "1", levels = { values = [-5, -50], units = "metres", positive = "up" } }
fields.same = { units = "1", levels = { values = [500, 5000], units = "cm" } }
fields.counted = { units = "1", levels = 2 }
[components.b]
ranks = 1
"""
OUT, CO2 = 'from = "a.out", ', 'from = "a.co2", '
REFUSED = {
    OUT + 'weights = "plain.nc", fields.x.method = "conservative"': "decides the method",
    OUT + 'weights = "plain.nc", method = "conservative"': "decides the method",
    "merge.p = {" + OUT + 'weights = "plain.nc", method = "conservative"}': "decides the method",
    OUT + 'vectors = [["u", "flipped"]]': "levels differ",
    OUT + 'vectors = [["u", "high"]]': "levels differ",
    OUT + 'fields.u.weight_by = "flipped"': "levels differ",
    OUT + 'fields.e = { expr = "2 * u", weight_by = "deep" }': "levels differ",
    OUT + 'fields = ["u"], budget = "flipped"': "levels differ",
    "merge.p = {" + OUT + 'fields.u.weight_by = "flipped"}': "levels differ",
    OUT + 'strays = "nearest"': 'normalize = "cell"',
    OUT + 'weights = "heaped.nc"': "a fraction of 2",
    OUT + 'weights = "moved.nc"': "lies apart",
    "merge.p = {" + OUT + 'weights = "heaped.nc"}': 'normalize = "cell"',
    OUT + 'fields.river.method = "conservative2"': "first order",
    OUT + 'fields = ["river"], budget = "sea"': "budget = true",
    OUT + 'fields.warming = { units = "degC", difference = false }': "as a difference",
    CO2 + "fields.x.fill = 0": "needs a grid",
}
TAKEN = [
    OUT + 'weights = "plain.nc"',
    OUT + 'weights = "heaped.nc", normalize = "covered"',
    OUT + 'strays = "nearest", fields = ["river"]',
    OUT + 'vectors = [["u", "v"], ["high", "counted"]]',
    OUT + 'method = "conservative2"',
    OUT + 'fields.u.weight_by = "same"',
    OUT + 'initial = "plain.nc"',
    OUT + 'initial = "plain.nc", reduce = "mean", every = 2',
    'merge.p = "a.out", initial = "plain.nc"',
    CO2 + 'grid = "t"',
]


@pytest.fixture
def maps(tmp_path):
    coast = globe(36, 18, np.arange(648).reshape(18, 36) % 5 > 1)
    write_map(tmp_path / "plain.nc", "conservative", coast.cells(), globe(7, 5).cells(), 1)
    for name, goal, weight in ("heaped", 300, 2), ("moved", 310, 0.3):
        matrix = np.zeros((648, 648))
        matrix[goal, 300] = weight
        saved(tmp_path, matrix, globe(36, 18), globe(36, 18), map_method="Conservative")
        (tmp_path / "map.nc").rename(tmp_path / f"{name}.nc")
    return tmp_path


def check(folder, text):
    (folder / "run.toml").write_text(RUN + text)
    return cli("check", folder / "run.toml")


@pytest.mark.parametrize("keys", REFUSED)
def test_a_setting_that_would_be_ignored_or_guessed_is_refused(maps, keys):
    done = check(maps, f"inputs.in = {{ {keys} }}")
    assert done.returncode and REFUSED[keys] in done.stderr and "b.inputs.in" in done.stderr


def test_settings_that_are_obeyed_are_taken(maps):
    done = check(maps, "".join(f"inputs.in{n} = {{ {keys} }}\n" for n, keys in enumerate(TAKEN)))
    assert done.returncode == 0, done.stderr


def test_a_command_may_be_commented_out_while_its_settings_stay(tmp_path):
    done = check(tmp_path, '# command = "./b"\nenv.A = "1"\ncwd = "."\nstarts_ranks = true')
    assert done.returncode == 0, done.stderr


def test_the_initial_file_of_an_added_input_answers_earlier_times_with_no_lag(story, tmp_path):
    run = story(pair())
    with run.link("ocean") as ocean, run.link("air") as air:
        put(ocean, 0, 10, 20)
        for t in 0, 10, 20:
            air.get("ocean", t)
    run.down()
    xr.Dataset({"x": (("j", "i"), np.full((4, 6), 7.0))}).to_netcdf(file := tmp_path / "first.nc")
    added = table("components.air.inputs.added", **{"from": "ocean.out", "initial": str(file)})
    run.file.write_text(run.file.read_text() + added)
    done = cli("up", run.file, "--dir", run.dir)
    assert done.returncode == 0, done.stderr
    with run.link("ocean"), run.link("air") as air:
        assert air.get("added", 10)["x"].mean() == 7


def test_a_new_run_an_edit_and_a_guest_are_refused_alike(story, maps):
    run, wrong = story(RUN, up=False), maps / "wrong.toml"
    wrong.write_text(RUN + 'inputs.in = { from = "a.out", fields.u.weight_by = "flipped" }')
    assert "levels differ" in cli("up", wrong, "--dir", run.dir).stderr
    run.up()
    with pytest.raises(ConfigError, match="levels differ"):
        run.guest("g", {"in": {"from": "a.out", "vectors": [["u", "flipped"]]}})
    with pytest.raises(ConfigError, match="a fraction of 2"):
        run.guest("g", {"in": {"from": "a.out", "weights": maps / "heaped.nc"}})
    run.down()
    assert "levels differ" in cli("up", wrong, "--dir", run.dir).stderr
    assert run.folder.manifest().run.components["b"].inputs == {}


STORED = """
[components.a]
ranks = 1
[components.a.outputs.out]
every = 1
fields = { u.levels.values = [5, 50], v.levels.values = [50, 5] }
%s
[components.b]
ranks = 1
[components.b.inputs.in]
from = "a.out"
%s
"""


@pytest.mark.parametrize(
    "keys",
    [
        ('vectors = [["u", "v"]]', ""),
        ("", 'vectors = [["u", "v"]]'),
        ("", 'fields = { u.weight_by = "v", v = {} }'),
    ],
)
def test_a_run_that_was_stored_with_unlike_levels_goes_on_and_can_be_mended(
    story, monkeypatch, keys
):
    with monkeypatch.context() as as_in_0_5:
        as_in_0_5.setattr(resume, "refuse_unheeded", lambda *_: [])
        run = story(STORED % keys)
    u = np.ones((2, 4, 6))
    v = np.ma.array(u, mask=np.arange(48).reshape(u.shape) < 24)

    def valid_cells_of_u(t):
        with run.link("a") as a, run.link("b") as b:
            a.put("out", t, {"u": u, "v": v})
            count = b.get("in", t)["u"].count()
        run.down()
        return count

    assert valid_cells_of_u(0) == 24
    done = cli("up", run.file, "--dir", run.dir)
    assert done.returncode == 0 and "levels differ" in done.stderr
    assert valid_cells_of_u(1) == 24
    run.file.write_text(STORED % ("", ""))
    done = cli("up", run.file, "--dir", run.dir)
    assert done.returncode == 0 and "levels differ" not in done.stderr, done.stderr
    assert valid_cells_of_u(2) == 48
