"""Which steps exist, in what order they are made, and what each read holds."""

from datetime import datetime, timedelta

import numpy as np
import pytest

import gridlink
from tests.harness import cli
from tests.support.stories import Pending, check, model, pair, put, read, table, values


def test_puts_go_in_order_on_the_period_and_a_refused_one_changes_nothing(story):
    run = story(pair())
    ocean, air = run.link("ocean"), run.link("air")
    for wrong in (10, 5, -10):
        with pytest.raises(gridlink.UsageError, match=rf'ocean rank 0: put\("out", t={wrong}\)'):
            put(ocean, wrong)
    put(ocean, 0)
    for wrong in (0, 15, 20):
        with pytest.raises(gridlink.UsageError):
            put(ocean, wrong)
    put(ocean, 10)
    read(air, 0, 10)


def test_gets_go_in_order_on_the_inputs_own_period(story):
    run = story(pair(every=20))
    ocean, air = run.link("ocean"), run.link("air")
    put(ocean, 0, 10, 20, 30, 40)
    for wrong in (10, 20, -20):
        with pytest.raises(gridlink.UsageError, match=rf'air rank 0: get\("ocean", t={wrong}\)'):
            air.get("ocean", wrong)
    read(air, 0)
    for wrong in (0, 10, 40):
        with pytest.raises(gridlink.UsageError):
            air.get("ocean", wrong)
    read(air, 20, 40)


def test_model_time_is_whole_seconds_and_never_a_float(story):
    run = story(pair())
    ocean, air = run.link("ocean"), run.link("air")
    for wrong in (0.1 + 0.2, 0.0, np.float64(0)):
        with pytest.raises(gridlink.UsageError, match="whole"):
            put(ocean, wrong)
        with pytest.raises(gridlink.UsageError, match="whole"):
            air.get("ocean", wrong)
    put(ocean, np.int64(0))
    read(air, np.int32(0))


def test_an_output_that_nobody_reads_is_accepted_and_never_held(story):
    with story(model("ocean", puts=True)).link("ocean") as ocean:
        put(ocean, *range(0, 1000, 10))
        assert ocean.next_time("out") == 1000


def test_a_wrong_name_or_a_closed_link_is_a_usage_error(story):
    run = story(pair())
    ocean, air = run.link("ocean"), run.link("air")
    with pytest.raises(gridlink.UsageError, match="It has: out"):
        ocean.put("surface", 0, {"x": values(0)})
    with pytest.raises(gridlink.UsageError, match="It has: ocean"):
        air.get("sea", 0)
    with pytest.raises(gridlink.UsageError):
        air.due("sea", 0)
    ocean.close()
    ocean.close()
    with pytest.raises(gridlink.UsageError, match="closed"):
        put(ocean, 0)


def test_an_input_period_that_is_no_multiple_is_refused_by_check_with_both_numbers(tmp_path):
    (tmp_path / "run.toml").write_text(pair(every=2700).replace("every = 10", "every = 1800"))
    refusal = cli("check", tmp_path / "run.toml")
    assert refusal.returncode
    assert "1800" in refusal.stderr and "2700" in refusal.stderr


def test_every_lag_period_and_reduction_reads_exactly_its_window(story):
    inputs = {
        f"{reduce}-{every}-{lag}": {"source": "ocean", "reduce": reduce, "every": every, "lag": lag}
        for reduce in ("instant", "mean", "sum", "min", "max")
        for every in (10, 30)
        for lag in (0, 10, 40)
    }
    text = model("air", reads={name: {**keys, "max_behind": 6} for name, keys in inputs.items()})
    run = story(model("ocean", puts=True) + text)
    ocean, air = run.link("ocean"), run.link("air")
    series = np.random.default_rng(1).normal(size=(16, 4, 6))
    reads = 0
    for t in range(0, 160, 10):
        ocean.put("out", t, {"x": series[t // 10]})
        for name, keys in inputs.items():
            reduce, every, last = keys["reduce"], keys["every"], t - keys["lag"]
            first = last if reduce == "instant" else last - every + 10
            assert air.due(name, t) == (t % every == 0 and first >= 0)
            if not air.due(name, t):
                with pytest.raises(gridlink.UsageError):
                    air.get(name, t)
                continue
            frame, window = air.get(name, t), series[first // 10 : last // 10 + 1]
            expected = window[0] if reduce == "instant" else getattr(window, reduce)(axis=0)
            np.testing.assert_allclose(frame["x"].filled(np.nan), expected, rtol=0, atol=1e-14)
            assert frame.window == (first, last)
            reads += 1
    assert reads > 250


def test_a_mean_leaves_out_invalid_steps_and_gives_their_share_as_the_fraction(story):
    run = story(pair(reduce="mean", every=40, lag=10))
    ocean, air = run.link("ocean"), run.link("air")
    for step in range(4):
        field = np.ma.masked_array(np.full((4, 6), step + 1.0), False)
        field[0, 0] = np.ma.masked
        field[0, 1] = np.ma.masked if step == 3 else field[0, 1]
        field.data[field.mask] = np.nan
        ocean.put("out", 10 * step, {"x": field})
    frame = air.get("ocean", 40)
    assert frame["x"][0, :3].tolist() == [None, 2.0, 2.5]
    assert frame.fraction("x")[0, :3].tolist() == [0, 0.75, 1]


def test_two_models_that_get_before_they_put_run_with_a_lag(story):
    run = story(
        model("ocean", puts=True, reads={"air": {"lag": 10}})
        + model("air", puts=True, reads={"ocean": {}})
    )

    def loop(link, input, lag):
        for t in range(0, 300, 10):
            if link.due(input, t):
                check(link.get(input, t), t - lag)
            put(link, t)

    ocean = Pending(loop, run.link("ocean"), "air", 10)
    loop(run.link("air"), "ocean", 0)
    ocean.result()


def test_steps_put_before_a_declared_consumer_starts_are_its_first_reads(story):
    run = story(pair())
    put(run.puppet("ocean"), 0, 10, 20)
    air = run.link("air")
    assert air.next_time("ocean") == 0
    read(air, 0, 10, 20)


def test_time_may_be_a_timedelta_or_a_date(story):
    run = story(table("run", start="2030-01-01", calendar="noleap") + pair())
    ocean, air = run.link("ocean"), run.link("air")
    spellings = [timedelta(0), datetime(2030, 1, 1, 0, 0, 10), np.datetime64("2030-01-01T00:00:20")]
    for t, spelling in zip((0, 10, 20), spellings, strict=True):
        ocean.put("out", spelling, {"x": values(t)})
        assert air.due("ocean", spelling)
        assert air.get("ocean", spelling).time == t
