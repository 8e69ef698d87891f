import cftime
import numpy as np
import pytest

from gridlink import ConfigError, EndOfStream, RunHandle
from gridlink.apps.stand_in import stand_in
from gridlink.client.offline.stored_field import GridCheck
from gridlink.config.runfile import parse
from gridlink.config.spec import FieldSpec
from gridlink.forcing import Forcing
from gridlink.forcing.series import Series, find_records
from gridlink.wire.folder import RunFolder, RunManifest
from tests.harness import gridlink_command, results
from tests.support.launch.scripts import job, notes, write
from tests.support.netcdf_files import dataset, grid_of

HOUR = 3600
RUN = """
run.start = "2030-01-01"
[components.ocean]
ranks = 3
checkpoint_every = "1d"
outputs.surface = { every = "6h", fields.sst = { units = "K" } }
inputs.forcing = { from = "air.fluxes", max_behind = 1 }
[components.air]
ranks = 1
outputs.fluxes = { every = "6h", fields.q = {} }
inputs.sea = { from = "ocean.surface", max_behind = 1 }
"""
CELLS = np.arange(8.0).reshape(2, 4)


def daily(values, days, **options):
    return dataset([CELLS + value for value in values], "sst", days, **options)


def with_bounds(data):
    data["time_bnds"] = ("time", "nv"), data.time.values[:, None] + [-0.5, 0.5]
    return data


def saved(datasets, folder):
    paths = [folder / f"{n}.nc" for n in range(len(datasets))]
    for data, path in zip(datasets, paths, strict=True):
        data.to_netcdf(path)
    return paths


def test_it_takes_a_models_place_and_survives_a_kill(start_run, tmp_path):
    late, early = daily([20, 60], [366, 367], since="2029-01-01"), daily([-99, 0], [-1, 0])
    late["sst"][1, 0, 0] = np.nan
    files = saved([late.rename(sst="tos"), early.rename(sst="tos")], tmp_path)
    run = start_run(RUN)
    command = gridlink_command("stand-in", "ocean", *files, "--variable", "sst=tos")
    ranks = [run.start(command, rank) for rank in range(3)]
    with run.join("air", grid=grid_of(4)) as link:
        for step, warming in enumerate([0, 5, 10, 15, 20, 30, 40, 50, 60]):
            link.put("fluxes", step * 6 * HOUR, {"q": CELLS})
            expected = np.ma.MaskedArray(CELLS + warming, (CELLS == 0) & (step > 4))
            assert link.get("sea", step * 6 * HOUR)["sst"].tolist() == expected.tolist()
            if step == 2:
                ranks[1].kill()
                ranks[1] = run.start(command, 1)
        with pytest.raises(EndOfStream):
            link.get("sea", 54 * HOUR)
    results(ranks)


@pytest.mark.parametrize(
    ("between", "cycle", "expected"),
    [
        ("linear", 0, {0: 0, 12: 0, 18: 2, 36: 8, 48: 8}),
        ("hold", 0, {0: 0, 23: 0, 24: 8, 48: 8}),
        ("linear", 48, {0: 4, 12: 0, 42: 6, 60: 0, 4842: 6}),
        ("hold", 48, {47: 8, 48: 0, 72: 8}),
    ],
)
def test_daily_means_between_their_stamps(between, cycle, expected, tmp_path):
    files = saved([with_bounds(daily([0, 8], [0.5, 1.5]))], tmp_path)
    records = find_records(parse(RUN), files, "sst", FieldSpec(), GridCheck(grid_of(4)))
    series = Series(records, np.array([0]), 0, between, cycle * HOUR)
    assert {hour: series.at(hour * HOUR)[0] for hour in expected} == expected


def test_a_climatologys_records_are_held_from_the_start_of_their_seasons(tmp_path):
    """Its bounds run from a season's start in the first year to that season's end in the last."""
    data = daily([1, 2], [15, 196], calendar="noleap")
    data.time.attrs["climatology"] = "seasons"
    decade = 10 * 365
    data["seasons"] = ("time", "nv"), [[-92 - decade, 90 + decade], [90 - decade, 273 + decade]]
    run = parse('run.calendar = "noleap"' + RUN)
    records = find_records(run, saved([data], tmp_path), "sst", FieldSpec(), GridCheck(grid_of(4)))
    series = Series(records, np.array([0]), 0, "hold", 365 * 24 * HOUR)
    assert [series.at(day * 24 * HOUR)[0] for day in (0, 89, 90, 272, 273)] == [1, 1, 2, 2, 1]


@pytest.mark.parametrize(
    ("year", "stamp", "season", "days"),
    [
        (1985, 45, ((1971, 2, 1), (2000, 2, 29)), (31, 58)),
        (1, 15, ((1960, 12, 1), (1991, 3, 1)), (-31, 59)),
    ],
    ids=["ends on a leap day", "begins before year 1"],
)
def test_a_season_that_its_records_year_lacks(year, stamp, season, days, tmp_path):
    data = daily([1], [stamp], since=f"{year:04}-01-01", calendar="standard")
    data.time.attrs["climatology"] = "seasons"
    ends = [cftime.datetime(*date, calendar="standard") for date in season]
    data["seasons"] = ("time", "nv"), [cftime.date2num(ends, data.time.attrs["units"])]
    run = parse(RUN.replace("2030", f"{year:04}"))
    [record] = find_records(run, saved([data], tmp_path), "sst", FieldSpec(), GridCheck(grid_of(4)))
    assert (record.begin, record.end) == tuple(day * 24 * HOUR for day in days)


def test_dates_may_be_in_an_auxiliary_coordinate(tmp_path):
    data = daily([0, 8], [0, 2])
    data = data.assign_coords(time_centered=data.time).drop_vars("time")
    files = saved([data], tmp_path)
    records = find_records(parse(RUN), files, "sst", FieldSpec(), GridCheck(grid_of(4)))
    assert [record.time for record in records] == [0, 48 * HOUR]


@pytest.mark.parametrize(
    ("since", "hours"),
    [
        ("2030-1-1 6", 6),
        ("2030-01-01T06Z", 6),
        ("2030-01-01  06:00:00", 6),
        ("2030-01-01_06:30:00.0 UTC", 6.5),
        ("2030-1-1 0:0:0 -6", 6),
        ("2030-1-1 6:0:0 5:30", 0.5),
        ("2030-1-1 6:0:0 530", 0.5),
        ("2030-01-01T06:00:00+0100", 5),
        ("2030-01-01 06:00:00 +0100 UTC", 5),
        ("2030-01-01 (standard)", 0),
        ("2030-01-01-00-00-00", 0),
    ],
)
def test_every_form_of_reference_time_counts_in_full(since, hours, tmp_path):
    files = saved([daily([0], [0], since=since)], tmp_path)
    (record,) = find_records(parse(RUN), files, "sst", FieldSpec(), GridCheck(grid_of(4)))
    assert record.time == hours * HOUR


def test_a_file_with_no_calendar_serves_only_where_the_runs_gives_the_same_dates(tmp_path):
    run, check = parse('run.calendar = "noleap"' + RUN), GridCheck(grid_of(4))
    near, far = daily([0, 8], [0, 1]), daily([0, 8], [10958, 10959], since="2000-01-01")
    del near.time.attrs["calendar"], far.time.attrs["calendar"]
    files = saved([near, far], tmp_path)
    assert find_records(run, files[:1], "sst", FieldSpec(), check)[1].time == 24 * HOUR
    with pytest.raises(ConfigError, match=r"names no calendar.* 2030-01-01 .* 2030-01-09"):
        find_records(run, files[1:], "sst", FieldSpec(), check)


@pytest.mark.parametrize(
    ("datasets", "options", "message"),
    [
        ([daily([0, 1], [1, 2])], {}, "covers 2030-01-02 00:00 to"),
        ([daily([0, 1], [0, 1])], {"until": 48 * HOUR}, "needs 2030-01-01 00:00 to 2030-01-03"),
        ([daily([0, 1], [0, 1]), daily([1, 2], [1, 2])], {}, "two records for one time"),
        ([with_bounds(daily([0, 1], [0.5, 2.5]))], {}, "a gap"),
        ([daily([0, 1], [0, 1], calendar="360_day")], {}, "calendar is 360_day"),
        ([daily([0, 1], [0, 1], units="degC")], {}, 'the run file says "K"'),
        ([daily([0, 1], [0, 1], since="the flood")], {}, "as dates"),
        ([daily([0, 1], [0, 1], since="2030-01-01 00:00 EST")], {}, "as dates"),
        ([daily([0, 1], [0, 1]).rename(sst="SST1")], {}, 'No file has a variable "sst"'),
        ([daily([0, 1], [0, 1])], {"variables": {"sts": "sst"}}, 'has no "sts"'),
        ([daily([0, 1], [0, 1])], {"cycle": 24 * HOUR, "stamped": "instant"}, "do not fit"),
        ([dataset(CELLS, "sst")], {}, "never run out"),
    ],
)
def test_files_that_cannot_serve_the_run_are_refused_before_joining(
    datasets, options, message, tmp_path
):
    folder = RunFolder(tmp_path / "run")
    folder.create(RunManifest(run=parse(RUN.replace("ranks = 3", "ranks = 1"))))
    with pytest.raises(ConfigError, match=message):
        stand_in(RunHandle(folder), "ocean", Forcing(saved(datasets, tmp_path), **options))


@pytest.mark.parametrize("in_job", [False, True])
def test_a_job_restarts_one_that_crashes_though_it_takes_no_checkpoints(
    start_run, tmp_path, monkeypatch, in_job
):
    (file,) = saved([daily([0, 8, 16, 24], range(4))], tmp_path)
    text = RUN.replace('checkpoint_every = "1d"', f'command = "gridlink stand-in ocean {file}"')
    run = start_run(text + 'command = "python air.py"', up=False)
    write(
        run,
        air="""
        grid = gridlink.Grid.rectilinear([0, 90, 180, 270, 360], [-90, 0, 90])
        with gridlink.join("air", grid=grid) as link:
            for t in range(0, 13 * 21600, 21600):
                link.put("fluxes", t, {"q": [[0.0] * 4] * 2})
                note(round(link.get("sea", t)["sst"].sum()))
                while t == 2 * 21600:
                    ranks = gridlink.RunHandle(os.environ["GRIDLINK_RUN"]).status().ranks
                    if pids := [r.pid for r in ranks if r.component == "ocean" and r.pid]:
                        os.kill(pids[0], signal.SIGKILL)
                        break
        """,
    )
    if in_job:
        monkeypatch.setenv("PBS_JOBID", "1")
    assert job(run, "--simulate-machines").result().count("Restarting") == 1
    assert notes(run, "air") == [28 + 16 * step for step in range(13)]
