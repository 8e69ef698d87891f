"""The dates of a put's arrays and of an initial file, and zeros that stand for land."""

import netCDF4
import numpy as np
import pytest
import xarray as xr

from gridlink import ConfigError, Grid, RunHandle, UsageError
from gridlink.forcing import Forcing, ForcingData
from tests.harness import gridlink_command
from tests.support.arrays.dated import HOUR, put_dated, with_land
from tests.support.netcdf_files import dataset, grid_of
from tests.support.stand_in.forced import DAY, forced, refused, run_file, saved


@pytest.mark.parametrize(
    ("first", "hours"),
    [
        ("2030-01-01", [0, 1, 2, 3]),
        ("2030-01-01", [1, 2, 3, 4]),
        ("2030-01-01", [0, 0, 6, 6]),
        ("1999-07-01", [0, 0, 0, 0]),
        ("1981-01-01", [0, 1, 2, 3]),
    ],
    ids=["on time", "dated at its end", "the nearest", "left over", "a climatology"],
)
def test_a_put_may_be_dated_near_its_time(start_run, first, hours):
    assert put_dated(start_run, first, hours) == 4


@pytest.mark.parametrize(
    ("first", "hours"),
    [("2030-03-01", [0, 1]), ("2030-01-01", [0, 6, 12]), ("1981-07-01", [0, 1])],
    ids=["months off", "too fast", "another season"],
)
def test_a_put_of_another_times_record_is_refused(start_run, first, hours):
    with pytest.raises(UsageError, match=r'"x" is dated .* but this put is at 2030-01-01 0'):
        put_dated(start_run, first, hours)


@pytest.mark.parametrize(
    ("records", "overdue"),
    [
        ([0, 1, 2, 3], range(4, 9)),
        ([0, 1, 2, 3, 6], [4, 5]),
        ([0, 2, 4, 12], [7, 8]),
        ([0, 1, 2, 4, 5, 6, 7, 8], [3]),
    ],
    ids=["the file ends", "a forecast", "four times as sparse", "one is missing"],
)
def test_a_record_that_is_overdue_is_put_only_without_its_date(start_run, records, overdue):
    run, refused = start_run(run_file(every="1h", read="max_behind = 99")), []
    with run.join("files", grid=grid_of(4)) as link:
        for hour in range(9):
            age = np.timedelta64(max(each for each in records if each <= hour), "h")
            date = np.datetime64("2030-01-01", "ns") + age
            record = dataset(np.ones((2, 4))).assign_coords(time=date)
            try:
                link.put("out", hour * HOUR, record)
            except UsageError as error:
                assert '.drop_vars("time")' in str(error)
                link.put("out", hour * HOUR, record.drop_vars("time"))
                refused.append(hour)
    assert refused == list(overdue)


def put_daily(link, day, date):
    record = dataset(np.ones((2, 4))).assign_coords(time=np.datetime64(date, "ns"))
    link.put("out", day * DAY, record)


def test_the_first_put_past_the_end_of_a_file_is_refused_and_may_be_made_again(start_run):
    with start_run(run_file(read="max_behind = 9")).join("files", grid=grid_of(4)) as link:
        for day in 0, 1, 2:
            put_daily(link, day, f"2030-01-0{day + 1}")
        for _ in range(2):
            with pytest.raises(UsageError, match=r"dated 2030-01-03.* put is at 2030-01-04"):
                put_daily(link, 3, "2030-01-03")
        put_daily(link, 3, "2030-01-04")
        assert link.next_time("out") == 4 * DAY


def put_in_jobs(start_run, *jobs):
    """Puts daily, from records of these days. Each job has a new link. Gives the refused day."""
    run, day = start_run(run_file(read="max_behind = 999")), 0
    for job in jobs:
        with run.join("files", grid=grid_of(4)) as link:
            for dated in job:
                try:
                    put_daily(link, day, np.datetime64("2030-01-01") + dated)
                except UsageError:
                    return day
                day += 1
    return None


@pytest.mark.parametrize(
    ("jobs", "refused_day"),
    [
        ([[0, 1, 2], [2, 2]], 3),
        ([[0, 1], [2, 2, 2]], 3),
        ([[0, 0, 2, 2], [2, 2, 2]], 5),
        ([[0, 0, 2], [2, 4, 4]], None),
        ([[0, 0], [2, 2, 2, 2, 2, 2]], None),
        ([range(365), [0, 1, 2]], None),
    ],
    ids=["ends with a job", "ends at once", "held, and ends", "held", "restart files", "new year"],
)
def test_the_check_of_dates_goes_on_in_the_next_job(start_run, jobs, refused_day):
    assert put_in_jobs(start_run, *jobs) == refused_day


def test_a_restart_does_not_get_a_stale_record_past_the_check(start_run):
    text = run_file(read="max_behind = 99")
    run = start_run(
        text.replace("[components.files]", '[components.files]\ncheckpoint_every = "2d"')
    )
    for begin in 0, 2, 2:
        with (
            pytest.raises(UsageError, match=r"dated 2030-01-03.* put is at 2030-01-04"),
            run.join("files", grid=grid_of(4)) as link,
        ):
            assert link.restart_time == begin * DAY
            for day in range(begin, 4):
                if link.checkpoint_due(day * DAY):
                    link.checkpoint(day * DAY)
                put_daily(link, day, np.datetime64("2030-01-01") + min(day, 2))


@pytest.mark.parametrize(
    "days",
    [[0, 0, 0, 0, 0], [0, 0, 2, 2, 4], [0, 1, 3, 3, 3], [*range(365), 0, 1, 2]],
    ids=["a constant", "held", "the nearest", "the first year as a climatology"],
)
def test_a_date_may_lag_where_that_shows_no_end_of_a_file(start_run, days):
    with start_run(run_file(read="max_behind = 999")).join("files", grid=grid_of(4)) as link:
        for day, dated in enumerate(days):
            put_daily(link, day, np.datetime64("2030-01-01") + dated)
        assert link.next_time("out") == len(days) * DAY


@pytest.mark.parametrize(
    ("records", "first_refused"),
    [([0, 8, 13, 21], 32), ([0, 4, 5, 8, 12], 17), ([0, 8, 9, 10, 11], 13)],
    ids=["a year's remainder", "an extra record", "denser for good"],
)
def test_an_interval_that_was_cut_short_is_no_new_spacing(start_run, records, first_refused):
    run = start_run(run_file(every="1d", read="max_behind = 99"))
    with run.join("files", grid=grid_of(4)) as link, pytest.raises(UsageError, match="is dated"):
        for day in range(40):
            age = np.timedelta64(max(each for each in records if each <= day), "D")
            date = np.datetime64("2030-01-01", "ns") + age
            link.put("out", day * 24 * HOUR, dataset(np.ones((2, 4))).assign_coords(time=date))
    assert day == first_refused


@pytest.mark.parametrize("days", [[7, 7.5], [7, 8]])
def test_initial_records_are_as_far_apart_as_their_reads(start_run, tmp_path, days):
    (path,) = saved(
        [dataset(np.arange(1, 3)[:, None, None] * np.ones((2, 4)), days=days)], tmp_path
    )
    run = start_run(run_file(every="12h", read=f'lag = "1d", initial = "{path}"'))
    with run.join("model", grid=grid_of(4)) as link:
        if days[1] == 8:
            with pytest.raises(ConfigError, match=r"86,400 s apart, but the reads .* 43,200 s"):
                link.get("in", 0)
        else:
            assert link.get("in", DAY // 2)["x"].mean() == 2


@pytest.mark.parametrize(
    "data",
    [with_land(290, "K"), with_land(17, "degC", standard_name="sea_surface_temperature")],
    ids=["kelvin", "by name"],
)
def test_zeros_over_land_are_refused_and_the_advice_is_right(start_run, tmp_path, data):
    fields, globe = '["x"]', Grid.rectilinear([0, 360], [-90, 90])
    refused("exactly 0 in 360 unmasked cells", run_file(fields), [data], tmp_path, until=0)
    (path,) = saved([data], tmp_path)
    grid = f'grid = {{ file = "{path}", mask = "x", mask_drop = 0 }}'
    with forced(start_run(run_file(fields, grid=grid)), [path], globe, "--until", "0") as get:
        assert get(0)["x"].item() == pytest.approx(data.x.max().item())


@pytest.mark.parametrize("named", [False, True], ids=["the data's grid", "the run file's"])
def test_a_run_that_is_under_way_goes_on_once_its_zeros_are_marked(named, start_run, tmp_path):
    (path,) = saved([with_land(290, "K")], tmp_path)
    run = start_run(run_file(grid=f'grid = "{path}"' * named))
    with run.join("files", grid=Grid.from_file(path), cells=np.arange(720)) as link:
        link.put("out", 0, {"x": np.zeros(720)})
    run.down()
    with pytest.raises(ConfigError, match="missing_value of 0"):
        ForcingData(RunHandle(run.up().folder), "files", Forcing([path], until=DAY))
    with netCDF4.Dataset(path, "a") as file:
        file["x"].missing_value = 0.0
    run.start(gridlink_command("stand-in", "files", path, "--until", "1d"), rank=0).result()
    with run.join("model", grid=Grid.rectilinear([0, 360], [-90, 90])) as link:
        assert [link.get("in", t)["x"].item() for t in (0, DAY)] == pytest.approx([0, 290])


def test_zeros_of_rain_or_of_a_difference_are_data(start_run, tmp_path):
    data = xr.merge([with_land(2, "K"), with_land(4, "mm").rename(x="rain")])
    globe, run = Grid.rectilinear([0, 360], [-90, 90]), start_run(run_file('["x", "rain"]'))
    with forced(run, saved([data], tmp_path), globe, "--until", "0") as get:
        assert sorted(value.item() for value in get(0).values()) == pytest.approx([1, 2])


@pytest.mark.parametrize("method", ["nearest", "bfill", "ffill"])
def test_monthly_records_may_be_selected_from_either_side(start_run, method):
    run = start_run("""
        run.start = "2030-11-01"
        components.a = { ranks = 1, outputs.out = { every = "1d", fields = ["x"] } }
    """)
    months = np.arange("2030-01", "2032-01", dtype="M8[M]").astype("M8[ns]")
    records = dataset(np.ones((2, 4))).x.expand_dims(time=months)
    with run.join("a", grid=grid_of(4)) as link:
        for day in np.arange("2030-11-01", "2031-04-01", dtype="M8[D]"):
            link.put("out", day, {"x": records.sel(time=day, method=method)})
        assert link.next_time("out") == 151 * DAY
