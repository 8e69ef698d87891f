"""What a single component gets from all members, and what it puts for each."""

import pickle
import sys
from itertools import count

import numpy as np
import pytest
import xarray
from msgspec.structs import replace

from gridlink import OutOfRange, Timeout, UsageError
from gridlink.client.putting.output import Output
from gridlink.config.coupling import Coupling
from gridlink.errors import ReplayMismatch
from gridlink.plan.path_choice import MOST_LANES, Traffic, is_direct
from tests.harness import PATIENCE, gridlink_command, wait_until
from tests.support.browser import browser, expect, figures, page, start_viewer, visit  # noqa: F401
from tests.support.compiling import build
from tests.support.interrupts import call_in_python
from tests.support.plan.exchange import couple
from tests.support.stories import GRID, globe

RUN = """
run.members = 3
[components.ocean]
per_member = true
ranks = 1
outputs.out = { every = 10, fields = { x = "K", deep = { levels = 2, dtype = "float32" } } }
outputs.total = { every = 10, scalars = true, fields = ["heat"] }
inputs.push = "filter.push"

[components.filter]
ranks = 1
outputs.push = { every = 10, per_member = true, fields.y = { levels = 2, valid = [0, 1000] } }
inputs.total = { from = "ocean.total", fields = { heat = "heat", mean = { from = "heat", across = "mean" } } }

[components.filter.inputs.all]
from = "ocean.out"
fields.x = "x"
fields.deep = "deep"
fields.mean = { from = "x", across = "mean", units = "degC" }
fields.spread = { from = "x", across = "std", units = "degC" }
fields.deep_spread = { from = "deep", across = "std" }
"""  # noqa: E501
RANDOM = np.random.default_rng(0)
X = np.ma.masked_array(1e6 + RANDOM.random((3, *GRID.shape)) / 1000, False)
X[0, 0, :3] = X[1, 0, :2] = X[2, 0, :1] = np.ma.masked
DEEP = RANDOM.random((3, 2, *GRID.shape), np.float32)
Y = np.arange(3 * 2 * GRID.size, dtype=float).reshape(3, 2, *GRID.shape)


@pytest.fixture
def links(story):
    run = story(RUN)
    return run.link("filter"), [run.link(f"ocean@{member}") for member in range(3)]


def put(ocean, t):
    ocean.put("out", t, {"x": X[ocean.member] + t, "deep": DEEP[ocean.member]})


def assert_close(found, wanted, rtol):
    np.testing.assert_array_equal(np.ma.getmaskarray(found), np.ma.getmaskarray(wanted))
    np.testing.assert_allclose(np.asarray(found), np.ma.filled(wanted, np.nan), rtol)


def test_a_frame_has_a_member_axis_and_statistics_leave_out_missing_members(links):
    single, oceans = links
    assert [(each.member, each.members) for each in (single, oceans[2])] == [(None, 3), (2, 3)]
    for ocean in oceans:
        put(ocean, 0)
        ocean.put("total", 0, {"heat": ocean.member**2})
    frame = pickle.loads(pickle.dumps(single.get("all", 0)))
    assert_close(frame["x"], X, 1e-15)
    assert_close(frame["deep"], DEEP, 1e-7)
    assert_close(frame["mean"], X.mean(0) - 273.15, 1e-14)
    assert_close(frame["spread"], X.std(0, ddof=1), 1e-5)  # A sum of squares would have no digit.
    assert_close(frame["deep_spread"], DEEP.std(0, ddof=1, dtype=float), 1e-6)
    assert frame["deep_spread"].dtype == np.float32
    np.testing.assert_allclose(frame.fraction("x"), ~X.mask)
    np.testing.assert_allclose(frame.fraction("mean")[0, :4], [0, 1 / 3, 2 / 3, 1])
    np.testing.assert_allclose(frame.fraction("spread")[0, :4], [0, 0, 2 / 3, 1])
    dataset = frame.to_xarray()
    assert dataset.deep.dims == ("member", "level_2", "y", "x")
    assert dataset.member.standard_name == "realization" and "member" not in dataset.spread.dims
    total = single.get("total", 0)
    assert (total["heat"].tolist(), float(total["mean"])) == ([0, 1, 4], pytest.approx(5 / 3))


def test_plans_read_all_members_but_the_last(links):
    (single, oceans), times = links, count(0, 10)

    def is_native():
        before, t = single._native_calls[1], next(times)
        for ocean in oceans:
            put(ocean, t)
        frame = single.get("all", t)
        assert_close(frame["x"], X + t, 1e-15)
        assert_close(frame["mean"], X.mean(0) + t - 273.15, 1e-14)
        return single._native_calls[1] == before + len(oceans) - 1

    wait_until(is_native, 60)


def test_a_get_that_lacks_one_member_is_made_again_whole(links):
    single, oceans = links
    for t, late in (0, 1), (10, 2), (20, 0):
        for ocean in oceans[:late] + oceans[late + 1 :]:
            put(ocean, t)
        with pytest.raises(Timeout):
            single.get("all", t, timeout=0.5)
        assert single.next_time("all") == t
        put(oceans[late], t)
        out = {"x": np.ma.masked_array(np.zeros(X.shape), False), "deep": np.zeros_like(DEEP)}
        single.get("all", t, timeout=PATIENCE, out=out)
        assert_close(out["x"], X + t, 1e-15)
        assert_close(out["deep"], DEEP, 1e-7)


def test_each_member_gets_its_share_of_a_put_in_any_form(links):
    single, oceans = links
    labelled = xarray.DataArray(Y, {"member": range(3)}, ("member", "level", "y", "x"))
    forms = [Y, list(Y), labelled.transpose("level", "member", ...), np.asfortranarray(Y)]
    for t, form in zip(range(0, 40, 10), forms, strict=True):
        assert single.due("push", t) and single.next_time("push") == t
        if receipt := single.put("push", t, {"y": form}, wait=t < 30):
            receipt.wait()
        for ocean in oceans:
            assert_close(ocean.get("push", t)["y"], Y[ocean.member], 1e-14)


def test_a_put_that_is_refused_saves_no_member(links):
    single, oceans = links
    labelled = xarray.DataArray(Y, {"member": [2, 1, 0]}, ("member", "level", "y", "x"))
    mistakes = [
        (Y[0], UsageError, "its first axis must have the 3 members"),
        ([Y[0] + 1, Y[1], Y[2, 0]], UsageError, "with 2 levels it must have"),
        (labelled, UsageError, "must count from 0, in order"),
        (labelled.rename(member="run"), UsageError, 'Give it a dimension "member"'),
        (Y * 10 + 1, OutOfRange, 'put\\("push@2"'),
    ]
    for values, kind, words in mistakes:
        with pytest.raises(kind, match=words):
            single.put("push", 0, {"y": values})
    with pytest.raises(UsageError, match=r"It has: push\."):
        single.put("pull", 0, {"y": Y})
    single.put("push", 0, {"y": Y})
    assert_close(oceans[0].get("push", 0)["y"], Y[0], 1e-14)


def test_a_put_that_is_broken_off_between_members_is_made_again(links, monkeypatch):
    single, oceans = links
    begin = Output.begin

    def interrupted(self, time, fields):
        if self is single._outputs["push@2"]:
            monkeypatch.setattr(Output, "begin", begin)
            raise KeyboardInterrupt
        return begin(self, time, fields)

    monkeypatch.setattr(Output, "begin", interrupted)
    with pytest.raises(KeyboardInterrupt):
        single.put("push", 0, {"y": Y})
    assert single.next_time("push") == 0
    with pytest.raises(ReplayMismatch):
        single.put("push", 0, {"y": Y + 1})
    single.put("push", 0, {"y": Y})
    for ocean in oceans:
        assert_close(ocean.get("push", 0)["y"], Y[ocean.member], 1e-14)


@pytest.mark.parametrize("wait", [True, False])
@pytest.mark.parametrize("native", [True, False], ids=["native", "in Python"])
def test_a_put_that_is_interrupted_at_any_of_its_own_points_is_made_again(story, native, wait):
    text = RUN.replace(", valid = [0, 1000]", "")
    run = story(text.replace('"filter.push"', '{ from = "filter.push", max_behind = 1000 }'))
    single, oceans = run.link("filter"), [run.link(f"ocean@{member}") for member in range(3)]
    if not native:
        call_in_python(single)
    times = count(0, 10)

    def put_and_read(t):
        single.put("push", t, {"y": Y + t})
        for ocean in oceans:
            assert_close(ocean.get("push", t)["y"], Y[ocean.member] + t, 1e-14)

    def is_interrupted(point, t):
        """Handlers run as a function begins, and after a call to C."""
        points = count()

        def hook(frame, event, _):
            caller = frame.f_back if event == "call" else frame
            is_own = caller.f_code.co_name == "_put_for_members" and event in ("call", "c_return")
            if is_own and next(points) == point:
                raise KeyboardInterrupt

        sys.setprofile(hook)
        try:
            single.put("push", t, {"y": Y + t}, wait=wait)
        except KeyboardInterrupt:
            return True
        finally:
            sys.setprofile(None)
        return False

    for point in count():
        put_and_read(next(times))
        put_and_read(next(times))
        if not is_interrupted(point, t := next(times)):
            break
        put_and_read(t)
    assert point > 6 and bool(single._native_calls[0]) == native


COMPILED = """
run.members = 2
[components.ocean]
per_member = true
ranks = 1
outputs.out = { every = 10, fields.x.levels = 3 }
inputs.push = "filter.push"
[components.filter]
ranks = 1
inputs.all = "ocean.out"
outputs.push = { every = 10, per_member = true, fields.x.levels = 3 }
"""


@pytest.mark.parametrize(("member", "single"), [("c", "f90"), ("f90", "c")])
def test_members_and_filters_in_c_and_fortran(start_run, tmp_path, member, single):
    """The filter gives each member the other's values."""
    run = start_run(COMPILED)
    ocean, filter_ = (build(f"ensemble.{language}", tmp_path) for language in (member, single))
    members = [run.start([ocean, "ocean"], env={"GRIDLINK_MEMBER": str(m)}) for m in range(2)]
    assert run.start([filter_, "filter"]).result().split() == ["-1", "2", "0"]
    assert [each.result().split() for each in members] == [["0", "2", "0"], ["1", "2", "0"]]


def test_the_viewer_shows_the_mean_the_spread_and_a_member(story, page):  # noqa: F811
    viewer = '[components.viewer]\nranks = 1\ninputs.sea = "ocean.out"\n'
    run = story(COMPILED.replace("members = 2", "members = 3") + viewer)
    _, place = start_viewer(run, "--component", "viewer", "--grid", "12x6")
    for member, value in enumerate([10, 20, 60]):
        levels = np.arange(1.0, 4)[:, None, None] * np.ones(globe(4, 2).shape)
        run.link(f"ocean@{member}", grid=globe(4, 2)).put("out", 0, {"x": value * levels})
    visit(page, place)
    expect(page.locator("#subtitle")).to_contain_text("mean · level 0")
    expect(figures(page).first).to_have_text("30")
    page.locator("#level").fill("2")
    for choice, figure in {"member 2": "180", "spread": "79.37", "mean": "90"}.items():
        page.locator("#member").select_option(choice)
        expect(page.locator("#subtitle")).to_contain_text(f"{choice} · level 2")
        expect(figures(page).first).to_contain_text(figure)


def test_members_are_archived_on_other_levels_at_stations(story, tmp_path):
    labels = {"cf_role": "timeseries_id"}
    places = {
        "lon": ("site", [30.0, 200], {"standard_name": "longitude", "units": "degrees_east"}),
        "lat": ("site", [-60.0, 10], {"standard_name": "latitude", "units": "degrees_north"}),
        "name": ("site", ["south", "east"], labels),
    }
    xarray.Dataset(places, attrs={"featureType": "timeSeries"}).to_netcdf(tmp_path / "sites.nc")
    run = story(f"""
        run = {{ members = 3, end = 10 }}
        [components.ocean]
        per_member = true
        ranks = 1
        outputs.out = {{ every = 10, fields.x.levels = {{ values = [0, 100], units = "m" }} }}
        [components.archiver]
        ranks = 1
        grid = "{tmp_path}/sites.nc"
        [components.archiver.inputs.sea]
        from = "ocean.out"
        fields.x.levels = {{ values = [25, 50, 75], units = "m" }}
        fields.mean = {{ from = "x", across = "mean", levels = {{ values = [50], units = "m" }} }}
    """)
    archiver = run.start(gridlink_command("archive", "--component", "archiver"))
    for member in range(3):
        with run.link(f"ocean@{member}") as ocean:
            ocean.put("out", 0, {"x": Y[member]})
    archiver.result()
    (file,) = (run.dir / "archive").glob("sea_*.nc")
    found, (top, bottom) = xarray.load_dataset(file), np.moveaxis(Y[..., [0, 2], [0, 3]], 1, 0)
    assert found.x.dims == ("time", "member", "level_3", "station")
    wanted = np.stack([top + share * (bottom - top) for share in (0.25, 0.5, 0.75)], axis=1)
    np.testing.assert_allclose(found.x[0], wanted, rtol=1e-13)
    np.testing.assert_allclose(found["mean"][0, 0], wanted[:, 1].mean(axis=0), rtol=1e-13)


SHARED = """
run.members = {}
[components.weather]
ranks = 1
outputs.out = {{ every = 10, fields = ["x"] }}
[components.ocean]
per_member = true
ranks = 1
inputs.weather = "weather.out"
"""


@pytest.mark.parametrize(
    ("members", "layout"), [(MOST_LANES, "packets"), (MOST_LANES + 1, "bundles")]
)
def test_a_rank_that_all_members_read_sends_no_more_packets_than_any_other(story, members, layout):
    run = story(SHARED.format(members))
    weather, ocean = run.link("weather"), run.link("ocean@0")
    weather.put("out", 0, {"x": X[2]})
    assert_close(ocean.get("weather", 0)["x"], X[2], 1e-15)
    assert ocean._inputs["weather"].layout == layout


@pytest.mark.parametrize(
    ("consumer", "producer", "output", "direct"),
    [
        ("air@1", "sea@1", "out", True),
        ("air", "sea", "out", True),
        ("air@1", "weather", "out", False),
        ("air@1", "filter", "out@1", False),
        ("filter", "sea@1", "out", False),
    ],
)
def test_only_a_shared_component_has_lanes_for_each_member(consumer, producer, output, direct):
    plain = couple()
    read = replace(plain.input, producer=producer, output=output)
    coupling = Coupling(consumer, "in", read, plain.output)
    assert is_direct(coupling, Traffic(8, 2, 2, 10**6), cores=8, members=17) == direct
