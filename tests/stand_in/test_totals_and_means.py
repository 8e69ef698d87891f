"""A total arrives once and whole, and a record whose dating has two readings is asked about."""

from contextlib import nullcontext
from pathlib import Path
from tempfile import mkdtemp

import netCDF4
import numpy as np
import pytest

from gridlink import ConfigError
from gridlink.client.offline.stored_field import GridCheck, StoredField
from gridlink.config.spec import FieldSpec
from gridlink.forcing import MissingWords, Years
from gridlink.grids.files.netcdf import open_file
from tests.support.netcdf_files import as_a_model_writes, as_xarray_writes, grid_of
from tests.support.stand_in.datasets import MONTHS, days, uniform
from tests.support.stand_in.dates import opened, put
from tests.support.stand_in.forced import DAY, run_file, saved

BOUNDS = np.column_stack([MONTHS[:-1], MONTHS[1:]])
NUMBERS = list(range(1, 13))


def rain(every, start="2030-01-01", more=""):
    return run_file('{ x = "mm" }', every, start, more)


def monthly(method, bounds=BOUNDS, stamps=None, history="", **attrs):
    stamps = bounds.mean(axis=1) if stamps is None else stamps
    data = uniform(1 + np.arange(len(stamps)), stamps, bounds, method, attrs, units="mm")
    return [data.assign_attrs(history=history)]


def climatology(stamps, bounds, method):
    data = uniform(np.arange(len(stamps)), stamps, bounds, method, since="2000-01-01")
    data.time.attrs["climatology"] = "time_bnds"
    return [data]


TOTALS = [
    monthly("time: sum"),
    monthly("time: mean within days time: sum over days"),
    monthly("area: time: mean time: sum"),
    monthly("time: sum within years time: mean over years"),
    monthly("time: mean", history="Mon: cdo -s selname,x b.nc c.nc\nMon: cdo monsum a.nc b.nc"),
    monthly("time: mean", history="Mon: cdo monsum -gtc,1 a.nc b.nc"),
    monthly("time: mean", history="Mon: cdo gtc,60 -monsum a.nc b.nc"),
    monthly("time: sum", BOUNDS + np.array([0.5, -0.5])),
]


def answered(files, folder, run, asked, **words):
    """The data as it opens with these words. Without them, just these options are asked for."""
    with pytest.raises(MissingWords) as refusal:
        opened(files, folder, run)
    assert [each for each in (STAMPED, TOTAL) if each in str(refusal.value)] == asked
    (other := folder / "answered").mkdir()
    return opened(files, other, run, **words)


STAMPED, TOTAL = "--stamped", "--total"
WHOLE, NO_TOTAL = {"totals": {"x": "record"}}, {"totals": {"x": "no"}}
DOUBTFUL_TOTALS = [
    monthly("time: point", history="Mon: cdo ymonmean -monsum a.nc b.nc"),
    monthly("time: mean", history="Mon: cdo ifthen mask.nc -monsum a.nc b.nc"),
    monthly("time: mean", history="Mon: cdo ifthen -gtc,0 -topo -monsum a.nc b.nc"),
    monthly("time: mean", history="Mon: cdo ifthen [ -gtc,0 m.nc ] -monsum a.nc b.nc"),
    monthly("time: mean", history="Mon: cdo mul -gtc,0 -timmean m.nc -monsum a.nc b.nc"),
    monthly("time: mean", history="Mon: cdo mul -gec,1 b.nc b.nc c.nc\nMon: cdo monsum a.nc b.nc"),
    monthly("time: sum", history="Mon: cdo ifthen -gtc,0 -timmean m.nc a.nc b.nc"),
    monthly("time: sum", history="Mon: cdo muldpm -monmean a.nc b.nc"),
    monthly("time: sum", history="Mon: cdo mulc,30 -monmean a.nc b.nc"),
    monthly("time: sum", history="Mon: cdo mulc,30.4 -monmean a.nc b.nc"),
    monthly("time: sum", history="Mon: cdo monmean -muldpm a.nc b.nc"),
    monthly("time: sum", history="Mon: cdo monmean -mulc,720 a.nc b.nc"),
    monthly("time: sum", history="Mon: cdo ymonmean monthly.nc b.nc"),
    monthly("time: sum", history="Mon: cdo merge a.nc -monmean y.nc b.nc"),
    monthly("time: mean", history="Mon: cdo merge -monsum a.nc b.nc c.nc"),
]


@pytest.mark.parametrize("files", DOUBTFUL_TOTALS)
def test_a_total_whose_history_is_unclear_is_put_whole_once_it_is_named(files, tmp_path):
    data = answered(files, tmp_path, rain("1month"), [TOTAL], **WHOLE)
    assert put(data, MONTHS[:-1]) == NUMBERS
    with pytest.raises(ConfigError, match="is a sum over 31d"):
        opened(files, mkdtemp_in(tmp_path), rain("1d"), **WHOLE)


def mkdtemp_in(folder):
    return Path(mkdtemp(dir=folder))


@pytest.mark.parametrize("files", TOTALS)
def test_each_total_is_put_whole(files, tmp_path):
    assert put(opened(files, tmp_path, rain("1month")), MONTHS[:-1]) == NUMBERS


@pytest.mark.parametrize("files", TOTALS)
@pytest.mark.parametrize("every", ["1d", "2months"])
def test_or_it_is_refused(files, every, tmp_path):
    with pytest.raises(ConfigError, match="is a sum over 31d"):
        opened(files, tmp_path, rain(every), between="hold")


@pytest.mark.parametrize(
    "command",
    [
        "ifnotthen -monsum ice.nc",
        "ifthenelse -timsum ice.nc s.nc",
        "mul -gtc,0 -timsum ice.nc",
        "mul s.nc -gt ice.nc -monsum",
        "mul m.nc a.nc b.nc\nMon: cdo gtc,0 -timsum",
    ],
)
def test_a_sum_that_went_into_a_mask_makes_no_total(command, tmp_path):
    files = monthly("time: mean", history=f"Mon: cdo {command} a.nc b.nc")
    assert put(answered(files, tmp_path, rain("1d"), [TOTAL], **NO_TOTAL), [30.25]) == [1.5]


def test_nor_does_a_sum_over_all_times_which_needs_no_word(tmp_path):
    files = monthly("time: mean", history="Mon: cdo ifthen -gtc,0 -timsum ice.nc a.nc b.nc")
    assert put(opened(files, tmp_path, rain("1d")), [30.25]) == [1.5]


def divided(command, units, method="time: mean"):
    (data,) = monthly(method, history=f"Mon: cdo {command} a.nc b.nc")
    return [data.assign(x=data.x.assign_attrs(units=units))], run_file(f'{{ x = "{units}" }}', "1d")


@pytest.mark.parametrize("method", ["time: mean", "time: point"])
@pytest.mark.parametrize(
    ("command", "units"),
    [
        ("div -monsum -mul s.nc ice.nc -monsum", "K"),
        ("-mulc,100 -div -monsum -mul s.nc ice.nc -monsum", "m"),
        ("div -monsum -mul s.nc -gec,1 s.nc -monsum -gec,1", "m"),
        ("div n.nc d.nc b.nc\nMon: cdo monsum -mul s.nc", "K"),
        ("addc,273.15 -divdpm -monsum", "K"),
        ("divdpm n.nc b.nc\nMon: cdo monsum", "mm"),
        ("ymonmean -divc,30 -monsum", "Pa"),
    ],
)
def test_a_sum_that_was_divided_into_a_mean_is_one(command, units, method, tmp_path):
    files, run = divided(command, units, method)
    if units == "Pa" or ("div " in command and units == "K"):
        data = opened(files, tmp_path, run)
    else:
        data = answered(files, tmp_path, run, [TOTAL], **NO_TOTAL)
    assert put(data, [30.25]) == [1.5]


@pytest.mark.parametrize(
    ("command", "units"),
    [
        ("div -monsum r.nc", "mm"),
        ("div -monsum r.nc -gec,1 -monsum", "mm"),
        ("div -monsum r.nc -setctomiss,0 -gt s.nc -monsum", "mm"),
        ("div n.nc mask.nc b.nc\nMon: cdo monsum", "mm"),
        ("div -monsum r.nc -timsum", "1"),
        ("mul -monsum r.nc -div -monsum o.nc -monsum", "mm"),
        ("mul r.nc -div -monsum o.nc -monsum", "mm"),
        ("muldpm -divdpm -monsum", "mm"),
        ("monsum -divdpm", "mm"),
        ("divc,3600 -monsum", "J m-2"),
        ("mulc,2 -monsum", "K"),
        ("mul -gec,1 -monsum r.nc", "mm"),
        ("mul wet.nc d.nc o.nc\nMon: cdo gec,1 -monsum", "mm"),
        ("merge r.nc -divdpm y.nc b.nc\nMon: cdo monsum", "mm"),
    ],
)
def test_other_divisions_leave_it_a_total(command, units, tmp_path):
    files, run = divided(command, units)
    with pytest.raises(ConfigError, match="is a sum over 31d"):
        answered(files, tmp_path, run, [TOTAL], **WHOLE)


def test_a_sum_of_states_in_other_units_is_a_total(tmp_path):
    files, run = divided("divc,100 -monsum", "K")
    with pytest.raises(ConfigError, match="is a sum over 31d"):
        opened(files, tmp_path, run)


def test_an_older_sum_that_went_into_a_mask_makes_no_total_of_a_state(tmp_path):
    mask = "gtc,1 -timmean d.nc wet.nc\nMon: cdo monsum"
    files, run = divided(f"setunit,K -mul wet.nc t.nc o.nc\nMon: cdo {mask}", "K")
    assert put(opened(files, tmp_path, run), [30.25]) == [1.5]


def test_what_accumulates_in_grib_is_a_total(tmp_path):
    files = monthly("", None, np.arange(4.0), GRIB_stepType="accum")
    with pytest.raises(ConfigError, match="is a sum over 1d"):
        opened(files, tmp_path, rain("6h"), stamped="start")


def after_rain(units, command):
    (data,) = monthly("time: mean", history=f"Mon: cdo {command} a.nc b.nc c.nc")
    return [data.rename(x="rain").assign(x=data.x.assign_attrs(units=units))]


@pytest.mark.parametrize("command", ["merge -monsum", "monsum"], ids=["by CDO", "by xarray"])
@pytest.mark.parametrize("units", ["K", "degC", "%", "hPa", "psu"])
def test_a_sum_before_a_merge_may_be_of_another_variable(command, units, tmp_path):
    data = opened(after_rain(units, command), tmp_path, run_file(f'{{ x = "{units}" }}', "1d"))
    assert put(data, [30.25]) == [1.5]


@pytest.mark.parametrize(
    "files",
    [
        after_rain("mm", "merge -monsum"),
        after_rain("mm", "merge -monmean t.nc -monsum"),
        monthly("time: mean", history="Mon: cdo selname,x -merge -monsum a.nc b.nc c.nc"),
    ],
)
def test_an_amount_that_may_have_been_summed_is_asked_about(files, tmp_path):
    with pytest.raises(ConfigError, match="may be a total"):
        opened(files, tmp_path, rain("1month"))


def test_an_amount_beside_a_weighted_mean_may_be_a_total(tmp_path):
    with pytest.raises(ConfigError, match="may be a total"):
        opened(after_rain("mm", "div -monsum w.nc -monsum"), tmp_path, rain("1d"))


@pytest.mark.parametrize("units", ["W m-2", "W m**-2", "kW/m2", "N m-2", "W m**-2 s", "Wh m-2"])
def test_what_had_accumulated_is_no_total_in_the_units_of_a_rate(units, tmp_path):
    files = [uniform([0, 2, 4], [0, 1, 2], attrs={"GRIB_stepType": "accum"}, units=units)]
    data = opened(files, tmp_path, run_file(f'{{ x = "{units}" }}'), stamped="start")
    assert put(data, [1, 2]) == ([2, 4] if units in ("W m**-2 s", "Wh m-2") else [1, 3])


@pytest.mark.parametrize(
    ("command", "reach"),
    [
        ("sub a.nc -timmean a.nc", [-1, 0]),
        ("-f nc -monsub /data/a -monmean /data/a", [-1, 0]),
        ("div a -timsum a", [-1, 0]),
        ("runmean,3 a.nc", [-1, 2]),
    ],
)
def test_snapshots_keep_their_dates_beside_other_means(command, reach, tmp_path):
    at = np.arange(12.0)
    files = monthly("time: point", np.add.outer(at, reach), at, f"Mon: cdo {command} b.nc")
    words = NO_TOTAL if "sum" in command else {}
    assert put(opened(files, tmp_path, rain("1d"), **words), at) == NUMBERS


@pytest.mark.parametrize(
    "commands",
    [
        ["monmean a.nc"],
        ["monmean -daysum a.nc", "setunit,mm -mulc,1000 m.nc"],
        ["monmean -mulc,24 a.nc"],
        ["mulc,1000 -monmean a.nc"],
        ["mulc,25.4 -monmean a.nc"],
        ["ymonmean -daysum a.nc"],
        ["ymonmean daily.nc"],
        ["merge a.nc y.nc", "monmean m.nc"],
    ],
)
def test_cdos_mean_of_totals_is_not_taken_for_their_sum(commands, tmp_path):
    history = "\n".join(f"Mon: cdo {each} b.nc" for each in commands)
    files = monthly("time: sum", stamps=MONTHS[1:] - 0.5, history=history)
    daily = {"totals": {"x": DAY}}
    assert put(answered(files, tmp_path, rain("1d"), [TOTAL], **daily), [0, 30, 31]) == [1, 1, 2]
    with pytest.raises(ConfigError, match="is a sum over 1d"):
        opened(files, mkdtemp_in(tmp_path), rain("1month"), **daily)


@pytest.mark.parametrize(
    "operands",
    [
        "-monmean a.nc -monmean -selname,x y.nc",
        "-monmean a.nc -monsum y.nc",
        "-monmean a.nc y.nc",
        "-monmean a.nc -muldpm -monmean y.nc",
        "m.nc z.nc o.nc\nMon: cdo monmean i.nc",
        "m.nc z.nc",
    ],
)
def test_nor_is_it_in_a_merge(operands, tmp_path):
    (data,) = monthly("time: sum", history=f"Mon: cdo merge {operands} b.nc")
    files = [data.rename(x="snow").assign(x=data.x)]
    data = answered(files, tmp_path, rain("1month"), [TOTAL], **WHOLE)
    assert put(data, MONTHS[:-1]) == NUMBERS


def beside_a_total(units):
    (data,) = after_rain(units, "monsum")
    data.rain.attrs["cell_methods"] = "time: sum"
    return data


@pytest.mark.parametrize("units", ["1", "m", "mm"])
@pytest.mark.parametrize("written", [as_a_model_writes, as_xarray_writes])
def test_an_amount_that_was_put_beside_a_sum_is_asked_about(units, written, tmp_path):
    files, run = [written(beside_a_total(units))], run_file(f'{{ x = "{units}" }}', "1d")
    if units == "1":
        data = opened(files, tmp_path, run)
    else:
        data = answered(files, tmp_path, run, [TOTAL], **NO_TOTAL)
    assert put(data, [30.25]) == [1.5]


def redated(command, method=""):
    return monthly(method, None, MONTHS[:-1], f"Mon: cdo {command} a.nc b.nc")


@pytest.mark.parametrize("method", ["", "time: point"])
@pytest.mark.parametrize(
    "command",
    [
        "setday,1 -monmean",
        "setday,1 -timselmean,30",
        "mul mask.nc -setday,1 -monmean",
        "ifthen -gtc,0 -timmean m.nc -setday,1 -monmean",
        "copy c.nc d.nc\nMon: ncks -A s.nc b.nc\nMon: cdo setday,1 -monmean",
        "merge -setday,1 -monmean m.nc",
        "inttime,2030-01-01,00:00:00,1mon -monmean",
        "selday,1 -daymean",
        "sub a.nc -timmean",
        "mul mask.nc",
    ],
)
def test_records_that_cdo_left_without_bounds_are_what_the_user_says(command, method, tmp_path):
    files, run = redated(command, method), rain("1d")
    means = answered(files, tmp_path, run, [STAMPED, TOTAL], stamped="start", **NO_TOTAL)
    assert put(means, [30.25]) == [1.5]
    snapshots = opened(files, mkdtemp_in(tmp_path), run, stamped="instant")
    assert put(snapshots, MONTHS[:-1]) == NUMBERS


@pytest.mark.parametrize(
    ("total", "at_midnight"), [("no", 1.5), (6 * 3600, 2)], ids=["a mean", "a quarter"]
)
@pytest.mark.parametrize("method", ["", "time: mean", "time: sum"])
def test_a_days_sum_that_was_divided_is_what_the_user_says(method, total, at_midnight, tmp_path):
    history = "Mon: cdo divc,4 -settime,12:00:00 -daysum a.nc b.nc"
    files = monthly(method, None, np.arange(4) + 0.5, history)
    data = answered(files, tmp_path, rain("6h"), [TOTAL], totals={"x": total})
    assert put(data, [1]) == [at_midnight]


def test_a_quarter_of_a_daily_total_is_put_every_six_hours(tmp_path):
    days = np.arange(4.0)[:, None] + [0, 1]
    files = monthly("time: sum", days, history="Mon: cdo -divc,4 -daysum a.nc b.nc")
    data = answered(files, tmp_path, rain("6h"), [TOTAL], totals={"x": 6 * 3600})
    assert put(data, [0, 0.75, 1]) == [1, 1, 2]


@pytest.mark.parametrize(
    "files",
    [
        redated("mul -gtc,1 -setday,1 -monsum a.nc -setday,1 -monsum"),
        redated("mul -setctomiss,0 -gtc,0 -topo -setday,1 -monsum"),
        redated("setday,1 -monsum"),
        redated("setday,1 -monsum", "time: mean"),
        redated("setday,1 -monsum", "time: point"),
        redated("setday,1 -monmean", "time: sum"),
    ],
)
def test_totals_without_bounds_need_both_words(files, tmp_path):
    data = answered(files, tmp_path, rain("1month"), [STAMPED, TOTAL], stamped="start", **WHOLE)
    assert put(data, MONTHS[:-1]) == NUMBERS
    with pytest.raises(ConfigError, match="is a sum over 31d"):
        opened(files, mkdtemp_in(tmp_path), rain("1d"), stamped="start", **WHOLE)


def test_means_dated_anew_are_asked_about_if_each_has_its_file(tmp_path):
    (data,) = redated("setday,1 -monmean")
    with pytest.raises(ConfigError, match="--stamped x=start"):
        opened([data.isel(time=[n]) for n in range(12)], tmp_path, rain("1d"))


@pytest.mark.parametrize("division", ["divdpm", "divc,30"])
def test_a_sum_that_was_divided_before_it_was_dated_anew_may_be_a_mean(division, tmp_path):
    files, words = redated(f"setday,1 -{division} -monsum"), {"stamped": "start"} | NO_TOTAL
    assert put(answered(files, tmp_path, rain("1d"), [STAMPED, TOTAL], **words), [30.25]) == [1.5]


@pytest.mark.parametrize(
    ("method", "words", "on_day_31"),
    [
        ("time: mean", {"stamped_by_variable": {"x": "instant"}}, 2),
        ("time: sum", {"stamped_by_variable": {"x": "instant"}}, 2),
        ("time: point", {"stamped_by_variable": {"x": "start"}}, 1 + 15.5 / 29.5),
        ("time: sum", NO_TOTAL, 1 + 15.5 / 29.5),
    ],
)
def test_the_options_overrule_any_label(method, words, on_day_31, tmp_path):
    files = monthly(method, stamps=MONTHS[:-1])
    assert put(opened(files, tmp_path, rain("1d"), **words), [31]) == [on_day_31]


def test_a_part_of_a_day_does_not_pass_for_a_total_that_is_stated_as_daily(tmp_path):
    files = by_cdo("time: mean", np.arange(6, 96) / 24, range(9))
    with pytest.raises(ConfigError, match="but the run needs"):
        opened(files, tmp_path, rain("1d"), totals={"x": DAY})


@pytest.mark.parametrize(("day", "stamped"), [(15, None), (1, "start")])
def test_months_dated_anew_may_keep_their_clocks(day, stamped, tmp_path):
    """CDO dates a month of 6-hourly values at 09:00 or at 21:00, by its length."""
    stamps = np.array(MONTHS[:-1]) + day - 1 + np.where(np.diff(MONTHS) % 2, 9, 21) / 24
    files = monthly("", None, stamps, f"Mon: cdo setday,{day} -monmean a.nc b.nc")
    assert put(opened(files, tmp_path, rain("1d"), stamped=stamped, **NO_TOTAL), [30.25]) == [1.5]


def test_a_mean_of_daily_totals_is_put_daily(tmp_path):
    files = monthly("time: sum within days time: mean over days")
    assert put(opened(files, tmp_path, rain("1d")), [0, 30, 31]) == [1, 1, 2]
    (other := tmp_path / "other").mkdir()
    with pytest.raises(ConfigError, match="is a sum over 1d"):
        opened(files, other, rain("6h"))


@pytest.mark.parametrize("first", [0, 0.5, 1])
def test_cdos_daily_sums_run_from_stamp_to_stamp(first, tmp_path):
    bounds = np.arange(4)[:, None] + np.array([first, first + 23]) / 24
    assert put(opened(monthly("time: sum", bounds), tmp_path, rain("1d")), range(4)) == NUMBERS[:4]


def by_cdo(method, stamps, starts):
    """A record for each period that has any of these stamps."""
    period = np.searchsorted(starts, stamps, "right")
    return monthly(method, np.array([stamps[period == n][[0, -1]] for n in np.unique(period)]))


@pytest.mark.parametrize("method", ["time: mean", "time: point", ""])
@pytest.mark.parametrize(
    ("stamps", "starts"),
    [
        (np.arange(0.25, 4, 0.25), range(4)),
        (np.arange(6.5, 80) / 24, range(4)),
        (np.delete(np.arange(0, 96), 48) / 24, range(4)),
        (np.arange(0.5, 91), MONTHS[:4]),
        (np.add.outer(365 * np.arange(4), BOUNDS.mean(axis=1)).ravel()[:36], [0, 365, 730]),
    ],
    ids=["from 06:00", "from 06:30", "a stamp is missing", "to 1 April", "years of months"],
)
def test_a_part_of_a_period_shifts_no_other_held_mean(stamps, starts, method, tmp_path):
    run = rain("6h", "2030-01-02")
    data = opened(by_cdo(method, stamps, starts), tmp_path, run, between="hold")
    later = np.array(starts[1:]) - 1
    assert put(data, later) == NUMBERS[1 : len(starts)]
    assert put(data, later[1:] - 0.25) == NUMBERS[1 : len(later)]


@pytest.mark.parametrize(("first", "last"), [(23, 120), (23, 96), (6, 100)])
def test_parts_of_totals_at_the_ends_are_refused_only_if_needed(first, last, tmp_path):
    files = by_cdo("time: sum", np.arange(first, last + 1) / 24, range(9))
    data = opened(files, tmp_path, rain("1d", "2030-01-02"), until=None)
    assert put(data, range(3)) == [2, 3, 4] and data.last == (last // 24 - 1) * DAY - 1
    (other := tmp_path / "other").mkdir()
    with pytest.raises(ConfigError, match="but the run needs"):
        opened(files, other, rain("1d"))


@pytest.mark.parametrize("start", ["2030-10", "2031-01", "2024-02"])
def test_monthly_totals_repeat_from_any_start(start, tmp_path):
    data = opened(TOTALS[0], tmp_path, rain("1month", f"{start}-01"), cycle=Years(1))
    firsts = days(np.datetime64(start) + np.arange(12))
    assert put(data, firsts - firsts[0]) == list(np.roll(NUMBERS, 1 - int(start[-2:])))


@pytest.mark.parametrize("method", ["time: sum", "time: mean", ""])
def test_the_last_record_is_not_held_past_its_bounds(method, tmp_path):
    files, options = monthly(method), {"between": "hold", "until": None}
    assert opened(files, tmp_path, rain("1month"), **options).last == 365 * DAY - 1
    (other := tmp_path / "other").mkdir()
    with pytest.raises(ConfigError, match="but the run needs"):
        opened(files, other, rain("1month", more='run.end = "13months"'), **options)


@pytest.mark.parametrize("share", [0, 0.5, 1])
@pytest.mark.parametrize("between", ["hold", "linear"])
def test_cdos_means_keep_the_label_of_their_snapshots(share, between, tmp_path):
    bounds = BOUNDS - [0, 0.25]
    history = "Mon: cdo monmean a.nc b.nc" * (share != 0.5)
    files = monthly("time: point", bounds, bounds @ [1 - share, share], history)
    at = MONTHS[:-1] if between == "hold" else bounds.mean(axis=1)
    assert put(opened(files, tmp_path, rain("1d"), between=between), at) == NUMBERS


@pytest.mark.parametrize("end", [0, 1])
@pytest.mark.parametrize("stamped", [None, "start", "instant"])
def test_an_unlabelled_record_at_an_end_of_its_bounds_is_asked_about(end, stamped, tmp_path):
    files = monthly("", stamps=BOUNDS[:, end])
    if stamped:
        at = BOUNDS[:, end] if stamped == "instant" else BOUNDS.mean(axis=1)
        assert put(opened(files, tmp_path, rain("1d"), stamped=stamped), at) == NUMBERS
    else:
        with pytest.raises(ConfigError, match="--stamped x="):
            opened(files, tmp_path, rain("1d"))


@pytest.mark.parametrize("years", [(1991, 2005, 2020), (1981, 2004, 2010), (1992, 2004, 2020)])
def test_a_daily_climatology_of_any_years(years, tmp_path):
    dates = np.arange(f"{years[1]}", f"{years[1] + 1}", dtype="M8[D]")
    months = dates.astype("M8[M]")
    first, _, last = (days(months + 12 * (y - years[1]) + (dates - months)) for y in years)
    method = "time: mean within years time: mean over years"
    files = climatology(days(dates) + 0.5, np.column_stack([first, last + 1]), method)
    data = opened(files, tmp_path, run_file(start=f"{years[1]}-01-01"), cycle=Years(1))
    assert put(data, np.arange(55, 65) + 0.5) == list(range(55, 65))


def test_a_climatology_of_snapshots(tmp_path):
    first, own, last = (
        days(np.datetime64(f"{y}-01") + np.arange(12)) + 14 for y in (1981, 1995, 2010)
    )
    method = "time: point within years time: mean over years"
    files = climatology(own, np.column_stack([first, last]), method)
    assert put(opened(files, tmp_path, cycle=Years(1)), MONTHS[:-1] + 14) == list(range(12))


@pytest.mark.parametrize(
    "name",
    [
        "wind_from_direction",
        "direction_of_sea_ice_velocity",
        "sea_surface_wave_from_direction_at_variance_spectral_density_maximum",
    ],
)
@pytest.mark.parametrize(
    ("ends", "quarters"),
    [
        ((-20, -20), [-20, -20]),
        ((-10, 10), [-5, 5]),
        ((170, -170), [175, -175]),
        ((350, 10), [355, 5]),
        ((360, 360), [360, 360]),
    ],
)
def test_a_direction_goes_the_short_way_in_its_own_range(name, ends, quarters, tmp_path):
    files = [uniform(ends, [0, 1], attrs={"standard_name": name}, units="degree")]
    assert put(opened(files, tmp_path, run_file('{ x = "degree" }')), [0.25, 0.75]) == quarters


@pytest.mark.parametrize(("mark", "remedy"), [("-999.f", "as a number"), (327.66, "Make it 32766")])
def test_a_missing_value_that_would_mark_nothing_is_refused(mark, remedy, tmp_path):
    data = uniform([1, 2], [0, 1])
    data.x.encoding = {"dtype": "i2", "scale_factor": 0.01, "_FillValue": -32767}
    (path,) = saved([data], tmp_path)
    with netCDF4.Dataset(path, "a") as file:
        file["x"].setncatts({"missing_value": mark})
    with open_file(path) as file, pytest.raises(ConfigError, match=remedy):
        StoredField(file, "x", FieldSpec(), GridCheck(grid_of(4)))


def test_a_lone_sum_by_cdo_may_be_of_a_part_of_its_day(tmp_path):
    whole, part = (by_cdo("time: sum", np.arange(0, 19, n) / 24, [0]) for n in (6, 1))
    assert whole[0].identical(part[0])
    with pytest.raises(ConfigError, match="cdo settbounds"):
        opened(part, tmp_path, rain("1d"), until=0)


@pytest.mark.parametrize(("stamped", "at_midnight"), [(None, 0), ("middle", 3), ("instant", 2)])
def test_a_held_climatology_that_is_dated_at_noon_is_asked_about(stamped, at_midnight, tmp_path):
    files = monthly("", None, np.arange(365) + 0.5, "Mon: cdo ydaymean -daymean a.nc b.nc")
    options = {"between": "hold", "cycle": Years(1), "stamped": stamped} | NO_TOTAL
    if stamped:
        assert put(opened(files, tmp_path, rain("1d"), **options), [2]) == [at_midnight]
    else:
        with pytest.raises(ConfigError, match="--stamped x=instant"):
            opened(files, tmp_path, rain("1d"), **options)


@pytest.mark.parametrize(
    ("end", "until", "between", "is_refused"),
    [
        ("24months", 364, "linear", True),
        ("24months", 349, "linear", False),
        ("24months", 364, "hold", False),
        ("12months", 364, "linear", False),
    ],
)
def test_the_last_mean_stands_alone_only_where_the_run_ends(
    end, until, between, is_refused, tmp_path
):
    run = rain("1d", more=f'run.end = "{end}"')
    data = opened(monthly("time: mean"), tmp_path, run, until=until * DAY, between=between)
    with pytest.raises(ConfigError, match="the record after") if is_refused else nullcontext():
        data.require_from("out", 0)


@pytest.mark.parametrize(
    ("least", "valid"), [(np.int16(50), None), (np.int16(0), 8), (50, 0), (50.0, 0)]
)
def test_a_range_that_may_be_left_from_packing_masks_nothing_unasked(least, valid, tmp_path):
    (path,) = saved([uniform([30, 60], [0, 1], attrs={"valid_min": least})], tmp_path)
    with pytest.raises(ConfigError, match="short integers") if valid is None else nullcontext():
        with open_file(path) as file:
            field = StoredField(file, "x", FieldSpec(), GridCheck(grid_of(4)))
        assert np.isfinite(field.read(0, np.arange(8))).sum() == valid


@pytest.mark.parametrize("hour", [11.5, 10.5, 9, 12.5])
def test_ncos_mean_of_a_days_snapshots_is_dated_just_before_noon(hour, tmp_path):
    files = monthly("time: point time: mean", None, np.arange(4) + hour / 24)
    with nullcontext() if 10 < hour < 12 else pytest.raises(ConfigError, match="--stamped"):
        assert put(opened(files, tmp_path, rain("1d"), between="hold"), range(4)) == NUMBERS[:4]


def test_a_held_mean_may_lack_the_stamp_of_the_first_midnight(tmp_path):
    files = by_cdo("time: mean", np.arange(1, 96) / 24, range(4))
    assert put(opened(files, tmp_path, rain("12h"), between="hold"), [0, 0.5, 1]) == [1, 1, 2]


@pytest.mark.parametrize("units", ["", "1"])
def test_a_count_that_cdo_summed_is_a_total_in_any_place_of_its_file(units, tmp_path):
    with pytest.raises(ConfigError, match="is a sum over 31d"):
        opened(after_rain(units, "monsum"), tmp_path, run_file('["x"]', "1d"))
