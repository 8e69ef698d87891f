"""Periods, lags and producers change at a cut. The saved steps go to the reads that then exist."""

import numpy as np
import pytest

from gridlink import ConfigError
from gridlink.launch.preview import preview
from gridlink.launch.rewind import rewind
from tests.support.edits.editing import edit
from tests.support.edits.initial_file import initial_file
from tests.support.edits.retiming import MEAN, job, text
from tests.support.stories import GRID, check, globe, model, put, table

DAY = 86400


SAME_OUTPUT = {
    "shorter_lag": ({"lag": 20}, {"lag": 10}, [(60, 50, 50, 50), (70, 60, 60, 60)]),
    "longer_lag": ({"lag": 10}, {"lag": 20}, [(70, 50, 50, 50), (80, 60, 60, 60)]),
    "longer_mean": (
        MEAN | {"lag": 10, "every": 20},
        MEAN | {"lag": 10, "every": 40},
        [(80, 40, 70, 55), (120, 80, 110, 95)],
    ),
    "shorter_mean": (
        MEAN | {"lag": 10, "every": 100},
        MEAN | {"lag": 10, "every": 40},
        [(80, 0, 70, 35), (120, 80, 110, 95)],
    ),
    "mean_begun_late": (
        MEAN | {"every": 20},
        MEAN | {"every": 100},
        [(100, 50, 100, 75)],
    ),
    "nothing_saved": (MEAN | {"every": 10}, MEAN | {"every": 100}, [(100, 60, 100, 80)]),
    "shifted": (
        MEAN | {"lag": 30, "every": 20},
        MEAN | {"lag": 20, "every": 20},
        [(60, 20, 30, 25), (80, 40, 60, 50)],
    ),
    "lag_gained": (
        MEAN | {"every": 100},
        MEAN | {"lag": 10, "every": 100},
        [(100, 10, 90, 50)],
    ),
    "lag_lost": (
        MEAN | {"lag": 10, "every": 100},
        MEAN | {"every": 100},
        [(100, 0, 100, 50)],
    ),
    "sum": (
        {"reduce": "sum", "lag": 10, "every": 30},
        {"reduce": "sum", "lag": 20, "every": 30},
        [(90, 30, 70, 250), (120, 80, 100, 270)],
    ),
}
HALVED = {
    "lagged": ({"lag": 10}, {"lag": 5}, [(60, 50, 50, 50), (65, 60, 60, 60)]),
    "same_lag": ({"lag": 10}, {"lag": 10}, [(60, 50, 50, 50), (65, 50, 50, 50), (70, 60, 60, 60)]),
    "open": (
        MEAN | {"lag": 10, "every": 80},
        MEAN | {"lag": 5, "every": 80},
        [(80, 0, 75, (150 * 10 + 270 * 5) / 80)],
    ),
    "whole": (
        MEAN | {"lag": 10, "every": 30},
        MEAN | {"lag": 10, "every": 30},
        [(60, 30, 50, 40), (90, 60, 80, 70), (120, 85, 110, 97.5)],
    ),
    "least": ({"reduce": "min", "every": 80}, {"reduce": "min", "every": 80}, [(80, 5, 80, 10)]),
}
DOUBLED = {
    "lagged": ({"lag": 10}, {"lag": 20}, [(60, 50, 50, 50), (80, 60, 60, 60)]),
    "open": (
        MEAN | {"lag": 10, "every": 100},
        MEAN | {"lag": 20, "every": 100},
        [(100, 0, 80, (150 * 10 + 140 * 20) / 100)],
    ),
}


@pytest.mark.parametrize("recover", ["alone", "together"])
@pytest.mark.parametrize("period, cases", [(10, SAME_OUTPUT), (5, HALVED), (20, DOUBLED)])
def test_saved_steps_cross_an_edit_of_times_and_a_rewind_to_it(story, period, cases, recover):
    before, after, right = ({name: case[k] for name, case in cases.items()} for k in range(3))
    job(run := story(text(10, before, recover=recover)), 60)
    run.down(), edit(run, text(period, after, recover=recover)).up()
    got = job(run, 125, checkpoint=False)
    assert {name: got[name][: len(reads)] for name, reads in right.items()} == right
    assert rewind(run.folder, None)[0] == 60
    assert job(run, 125, checkpoint=False) == got
    rewind(run.folder, 0)
    assert job(run, 125, checkpoint=False) == job(story(text(period, after)), 125, checkpoint=False)


def test_a_yearly_mean_goes_on_when_daily_puts_become_monthly(story):
    def calendar(period, every):
        reads = {"year": MEAN | {"every": "1year", "lag": period}}
        reads |= {"short": MEAN | {"every": every, "lag": period}}
        return text(period, reads, "1month", head=table("run", start="2001-01-01"))

    job(run := story(calendar("1d", "1month")), 31 * DAY, DAY)
    run.down(), edit(run, calendar("1month", "3months")).up()
    starts = np.cumsum([31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31, 31]).tolist()
    jobs = [job(run, end * DAY, DAY) for end in starts[1:]]
    by_day = DAY * np.array([*range(31), *np.repeat(starts[:-1], np.diff(starts))])
    assert jobs[2]["short"] == [(90 * DAY, 0, 59 * DAY, pytest.approx(by_day[:90].mean()))]
    assert jobs[-1]["year"] == [(365 * DAY, 0, 334 * DAY, pytest.approx(by_day[:365].mean()))]


def test_a_partly_valid_mean_outlasts_an_edit_to_means_of_one_put(story):
    run = story(text(10, {"in": MEAN | {"every": 60, "lag": 10}}))
    with run.link("ocean") as ocean, run.link("air") as air:
        for t in range(0, 60, 10):
            ocean.put("out", t, {"x": np.ma.array(np.full(GRID.shape, t), mask=t < 40)})
        ocean.checkpoint(60), air.checkpoint(60)
    for t, ranks, right in (60, 1, (45, 1 / 3)), (120, 2, (60, 1)), (180, 1, (120, 1)):
        edited = text(60, {"in": MEAN | {"every": 60, "lag": 60}}) + model("idle", ranks, puts=True)
        run.down(), edit(run, edited).up()
        with run.link("ocean") as ocean, run.link("air") as air:
            frame = air.get("in", t)
            assert (frame["x"][0, 0], frame.fraction("x")[0, 0]) == pytest.approx(right)
            ocean.put("out", t, {"x": np.full(GRID.shape, t)})
            ocean.checkpoint(t + 60), air.checkpoint(t + 60)


def test_a_consumer_without_checkpoints_misses_no_put_as_its_mean_lengthens(story):
    def means(every):
        reads = {"ocean": MEAN | {"every": every, "lag": 10}}
        return model("ocean", puts=True, checkpoint_every=60) + model("air", reads=reads)

    with (run := story(means(60))).link("ocean") as ocean, run.link("air") as air:
        put(ocean, *range(0, 60, 10)), ocean.checkpoint(60), air.get("ocean", 60)
    run.down(), edit(run, means(100)).up()
    put(run.link("ocean"), *range(60, 100, 10))
    air = run.link("air")
    assert air.next_time("ocean") == 100
    check(frame := air.get("ocean", 100), 75)
    assert frame.window == (60, 90)


def test_an_edit_that_would_drop_an_open_mean_is_refused(story):
    job(run := story(text(10, {"in": MEAN | {"every": 100}})), 60)
    run.down()
    with pytest.raises(ConfigError, match=r"air\.in at t=100, and no read of the edited input"):
        edit(run, text(10, {"in": {"reduce": "max", "every": 100}})).up()


def test_so_is_one_whose_period_would_give_an_open_mean_another_weight(story):
    before = text(10, {"in": MEAN | {"every": 50, "lag": 20}})
    after = text(20, {"in": MEAN | {"every": 80, "lag": 20}})
    job(run := story(before), 120)
    run.down()
    with pytest.raises(ConfigError, match="holds 30 s, which would count as 20 s"):
        edit(run, after).up()
    job(edit(run, before).up(), 180)
    run.down()
    assert job(edit(run, after).up(), 300) == {"in": [(240, 140, 220, (155 * 2 + 200 * 3) / 5)]}


def test_so_is_one_whose_next_window_would_begin_before_the_run(story):
    job(run := story(before := text(10, {"in": MEAN | {"every": 10}})), 60)
    run.down()
    after = text(10, {"in": MEAN | {"every": 100, "lag": 20}})
    with pytest.raises(ConfigError, match="would hold the puts from t=60, before t=90"):
        edit(run, after).up()
    job(edit(run, before).up(), 120)
    run.down()
    assert job(edit(run, after).up(), 240) == {"in": [(200, 120, 180, 150)]}


def test_only_another_initial_file_answers_the_reads_that_a_longer_lag_lacks(story, tmp_path):
    (tmp_path / "later").mkdir()
    first, later = (str(initial_file(tmp_path / d, [v])) for d, v in (("", -1), ("later", -2)))
    run, grid = story(text(10, {"in": {"lag": 10, "initial": first}}, 20)), globe(2, 2)
    with run.link("ocean") as ocean, run.link("air", grid=grid) as air:
        put(ocean, 0, 10), air.get("in", 0), air.get("in", 10)
        ocean.checkpoint(20), air.checkpoint(20)
    run.down()
    with pytest.raises(ConfigError, match="`initial` file is of the run's beginning"):
        edit(run, text(10, {"in": {"lag": 20, "initial": first}}, 20)).up()
    edit(run, text(10, {"in": {"lag": 20, "initial": later}}, 20))
    assert any("air.in from t=20, before t=30" in each for each in preview(run.spec, run.folder))
    run.up().link("ocean")
    air = run.link("air", grid=grid)
    assert air.next_time("in") == 20 and air.get("in", 20)["x"].max() == -2
    assert air.get("in", 30).window == (10, 10)


@pytest.mark.parametrize("recover", ["alone", "together"])
def test_a_new_producer_begins_at_the_cut_and_at_an_earlier_one_after_a_rewind(story, recover):
    run = story(text(10, {"in": {}}, 20, recover))
    job(run, 20), job(run, 40), run.down()
    ice = model("ice", puts=True, checkpoint_every=20, reads={"ocean": {}})
    edit(run, text(10, {"in": {"source": "ice"}}, 20, recover) + ice)
    for cut in 40, 20:
        run.up()
        ocean, ice, air = map(run.link, ("ocean", "ice", "air"))
        assert ice.restart_time == ice.next_time("out") == air.next_time("in") == cut
        put(ocean, cut), ice.put("out", cut, {"x": -ice.get("ocean", cut)["x"]})
        assert air.get("in", cut)["x"][0, 0] == -cut
        run.down(), rewind(run.folder, 20)
