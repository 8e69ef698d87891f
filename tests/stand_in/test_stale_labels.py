"""Files that CDO and xarray really write are asked about only if their labels may be stale.

The first files imitate the time labels of published products.
"""

import shutil
import subprocess
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray as xr

from gridlink import RunHandle
from gridlink.config.runfile import parse
from gridlink.forcing import Forcing, ForcingData, MissingWords
from gridlink.wire.folder import RunFolder, RunManifest
from tests.harness import gridlink_command
from tests.support.netcdf_files import grid_of
from tests.support.stand_in.forced import DAY, forced, run_file

pytestmark = pytest.mark.skipif(not shutil.which("cdo"), reason="CDO is not installed")

MONTHS = 24 * np.cumsum([0, 31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31])
KELVIN, WATER = {"units": "K"}, {"units": "m"}
POINT, MEAN = {"cell_methods": "area: mean time: point"}, {"cell_methods": "area: time: mean"}
INSTANT = {"GRIB_stepType": "instant"}


def write(path, step, first=0.0, bounds=None, history="", **variables):
    """Each value is 280 plus its record's hour. `step` is in hours, or 0 for months.

    `first` says how far into its step a record is dated, and `bounds` how far they are shifted.
    """
    edges = np.arange(0, MONTHS[3] + 1, step) if step else MONTHS
    hours = edges[:-1] + first * np.diff(edges)
    with netCDF4.Dataset(path, "w") as file:
        for axis, values, units in (
            ("time", hours, "hours since 2030-01-01"),
            ("lat", [-45.0, 45], "degrees_north"),
            ("lon", [45.0, 135, 225, 315], "degrees_east"),
        ):
            file.createDimension(axis, None if axis == "time" else len(values))
            file.createVariable(axis, "f8", (axis,)).units = units
            file[axis][:] = values
        if bounds is not None:
            file.createDimension("nv", 2)
            file["time"].bounds = "time_bnds"
            ends = np.column_stack([edges[:-1], edges[1:]]) + bounds * np.diff(edges)[:, None]
            file.createVariable("time_bnds", "f8", ("time", "nv"))[:] = ends
        file.history = history
        for name, attributes in variables.items():
            file.createVariable(name, "f8", ("time", "lat", "lon")).setncatts(attributes)
            file[name][:] = 280 + hours[:, None, None] * np.ones((2, 4))


def cdo(folder, command, out):
    subprocess.run(
        ["cdo", "-s", *command.split(), out], cwd=folder, check=True, capture_output=True
    )


def daily(source, out):
    with xr.open_dataset(source) as data:
        data = data.load().drop_vars("time_bnds", errors="ignore")
    data.time.encoding.pop("bounds", None), data.time.attrs.pop("bounds", None)
    data.resample(time="1D").mean(keep_attrs=True).to_netcdf(out)


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    at = tmp_path_factory.mktemp("products")
    write(at / "grib.nc", 1, t=KELVIN | INSTANT, ice={"units": "(0 - 1)"} | INSTANT)
    write(at / "wind.nc", 1, u={"units": "m s-1"} | INSTANT)
    write(at / "old_era.nc", 1, history="grib_to_netcdf-2.25", t=KELVIN)
    write(at / "first.nc", 0, history="grib_to_netcdf-2.25", t=KELVIN)
    write(at / "accum.nc", 1, r=WATER | {"GRIB_stepType": "accum"})
    write(at / "jra.nc", 3, bounds=-0.5, t=KELVIN | POINT)
    write(at / "flux.nc", 3, 0.5, 0, f={"units": "W m-2"} | MEAN)
    write(at / "cmip.nc", 0, 0.5, 0, t=KELVIN | MEAN, z=WATER | MEAN)
    write(at / "day.nc", 24, 0.5, 0, t=KELVIN | MEAN)
    write(at / "points.nc", 24, t=KELVIN | POINT)
    write(at / "core6.nc", 6, 0.5, t=KELVIN)
    write(at / "core1.nc", 24, 0.5, f={"units": "W m-2"})
    write(at / "corem.nc", 0, 0.5, p={"units": "kg m-2 s-1"})
    write(at / "rain.nc", 1, 0.5, 0, r=WATER | {"cell_methods": "time: sum"})
    write(at / "bare.nc", 24, t=KELVIN)
    write(at / "six.nc", 6, t=KELVIN)
    for source, out in ("grib", "era"), ("cmip", "cmip_by_xarray"), ("six", "six_by_xarray"):
        xr.load_dataset(at / f"{source}.nc").to_netcdf(at / f"{out}.nc")
    for source in "old_era", "era", "jra", "accum":
        daily(at / f"{source}.nc", at / f"daily_{source}.nc")
    cdo(at, "daymean rain.nc", "means.nc")
    cdo(at, "daymean era.nc", "states.nc")
    cdo(at, "gec,0 -seltimestep,1 six.nc", "mask.nc")
    cdo(at, "setday,1 -monmean six.nc", "redated.nc")
    return at


def made(files, tmp_path, source):
    """`source` is a file's name, or a command of CDO's."""
    if " " not in source:
        return files / source
    cdo(files, source, out := tmp_path / "made.nc")
    return out


def opened(path, variable, folder, every="1d", **words):
    run = RunFolder(folder / f"run{len(list(folder.iterdir()))}")
    run.create(RunManifest(run=parse(run_file('["x"]', every, start="2030-02-01"))))
    return ForcingData(RunHandle(run), "files", Forcing([path], {"x": variable}, until=0, **words))


def first_value(data):
    return pytest.approx(data.at("out", 0)["x"].flat[0], abs=1e-3)


AT_THE_START = 280 + MONTHS[1]


@pytest.mark.parametrize(
    ("source", "variable"),
    [
        *((f"{name}.nc", "t") for name in ("era", "old_era", "jra", "cmip", "day", "points")),
        *((f"{name}.nc", "t") for name in ("core6", "six_by_xarray", "cmip_by_xarray")),
        ("flux.nc", "f"),
        ("cmip.nc", "z"),
        ("core1.nc", "f"),
        ("corem.nc", "p"),
        ("sellonlatbox,0,180,-90,90 era.nc", "t"),
        ("selmon,2 old_era.nc", "t"),
        ("merge era.nc wind.nc", "u"),
        ("mergetime -selmon,1 jra.nc -selmon,2 jra.nc", "t"),
        ("remapcon,r8x4 cmip.nc", "t"),
        ("remapbil,r8x4 core1.nc", "f"),
        ("selyear,2030 cmip.nc", "z"),
        ("add six.nc -mulc,0 -timmean six.nc", "t"),
        ("ifthen mask.nc cmip.nc", "z"),
        ("ifthen -gtc,0 -timsum six.nc cmip.nc", "z"),
        ("ifthen -gtc,0 -timsum six.nc -selname,ice era.nc", "ice"),
        ("monmean day.nc", "t"),
        ("daymean era.nc", "t"),
        ("daymean jra.nc", "t"),
        ("--timestat_date first daymean era.nc", "t"),
        ("merge -daymean era.nc -daysum rain.nc", "t"),
        ("merge -daymean era.nc -daysum rain.nc", "ice"),
    ],
)
def test_ordinary_files_need_no_word(files, source, variable, tmp_path):
    assert first_value(opened(made(files, tmp_path, source), variable, tmp_path)) == AT_THE_START


@pytest.mark.parametrize(
    ("source", "total"),
    [
        ("daysum rain.nc", 24 * (AT_THE_START + 12)),
        ("mulc,1000 -daysum rain.nc", 24_000 * (AT_THE_START + 12)),
        ("daysum accum.nc", 24 * (AT_THE_START + 11.5)),
    ],
)
def test_nor_do_sums_by_cdo_alone(files, source, total, tmp_path):
    assert first_value(opened(made(files, tmp_path, source), "r", tmp_path)) == total


def test_a_series_that_is_joined_from_masked_sums_over_all_times_is_asked_about(files, tmp_path):
    months = (f"-ifthen mask.nc -timsum -selmon,{month} rain.nc" for month in (1, 2, 3))
    path = made(files, tmp_path, f"mergetime {' '.join(months)}")
    with pytest.raises(MissingWords, match="history has a sum"):
        opened(path, "r", tmp_path, "1month")


START, HOURLY = {"stamped": "start"}, {"totals": {"r": 3600}, "every": "1h"}


@pytest.mark.parametrize(
    ("source", "variable", "words", "value"),
    [
        ("merge states.nc means.nc", "r", HOURLY, AT_THE_START + 12),
        ("daymean rain.nc", "r", HOURLY, AT_THE_START + 12),
        ("daily_accum.nc", "r", HOURLY | START, AT_THE_START + 11.5),
        (
            "divc,4 -settime,12:00:00 -daysum accum.nc",
            "r",
            {"totals": {"r": 6 * 3600}, "every": "6h"},
            6 * (AT_THE_START + 11.5),
        ),
        ("setday,1 -settime,00:00:00 -monmean jra.nc", "t", START, AT_THE_START - 1.5),
        ("settime,00:00:00 -timselmean,4 six.nc", "t", START, AT_THE_START - 3),
        ("mul mask.nc redated.nc", "t", START, AT_THE_START - 3),
        ("first.nc", "t", {"stamped": "instant"}, AT_THE_START),
        ("bare.nc", "t", {"stamped": "instant"}, AT_THE_START),
        ("daily_old_era.nc", "t", START, AT_THE_START - 0.5),
        ("daily_era.nc", "t", START, AT_THE_START - 0.5),
        ("daily_jra.nc", "t", START, AT_THE_START - 1.5),
    ],
)
def test_stale_labels_are_asked_about(files, source, variable, words, value, tmp_path):
    path = made(files, tmp_path, source)
    with pytest.raises(MissingWords) as refusal:
        opened(path, variable, tmp_path)
    asked = [each in str(refusal.value) for each in ("--stamped", "--total")]
    assert asked == ["stamped" in words, "totals" in words]
    assert first_value(opened(path, variable, tmp_path, **words)) == value


def test_the_command_takes_the_words(files, start_run):
    run = start_run(run_file('["t", "r"]', "1h"))
    paths = files / "daily_era.nc", files / "daily_accum.nc"
    words = "--stamped", "t,r=start", "--total", "r=1h", "--until", "1h"
    with forced(run, paths, grid_of(1), *words) as get:
        assert get(0)["t"].mean() == pytest.approx(291.5)
        assert get(3600)["r"].mean() == pytest.approx(291.5)


def check(files, tmp_path, words="", rain="daily_accum.nc"):
    Path(tmp_path, "run.toml").write_text(f"""
        run.start = "2030-01-01"
        [components.air]
        ranks = 1
        command = "gridlink stand-in air {files}/daily_era.n? --until {DAY} {words} 2> air.log"
        outputs.out = {{ every = "1h", fields = ["t", "ice"] }}
        [components.rain]
        ranks = 1
        cwd = "{files}"
        command = "gridlink stand-in rain {rain} {"--stamped end --total r=1h" * bool(words)}"
        outputs.out = {{ every = "1h", fields = ["r"] }}
    """)
    command = gridlink_command("check", tmp_path / "run.toml")
    return subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)


def test_check_names_all_the_missing_words(files, tmp_path):
    done = check(files, tmp_path)
    assert done.returncode == 1
    for word in "--stamped t=", "--stamped ice=", "--stamped start", "--total r=":
        assert word in done.stderr
    done = check(files, tmp_path, "--stamped t,ice=start")
    assert not done.returncode, done.stderr


@pytest.mark.parametrize("rain", ["later.nc", "$UNKNOWN_FOLDER/rain.nc"])
def test_check_says_which_files_it_cannot_find(files, rain, tmp_path):
    done = check(files, tmp_path, "--stamped t,ice=start", rain)
    assert not done.returncode, done.stderr
    assert "rain.command: its files are not checked" in done.stdout


@pytest.mark.parametrize("words", ["--total t", "--total t=0", "--total t=soon", "--totl t=no"])
def test_check_refuses_a_wrong_option(files, words, tmp_path):
    done = check(files, tmp_path, words)
    assert done.returncode == 1 and "components.air.command" in done.stderr
    assert "Traceback" not in done.stderr


def test_check_accepts_land_cells_whose_corners_are_faulty(tmp_path):
    lon = np.array([[0.0, 10, 10, 0], [10, 20, 20, 10], [20, 30, 20, 30]])
    lat = np.array([[0.0, 0, 10, 10]] * 3)
    xr.Dataset(
        {
            "x": ("cell", [280, 281, np.nan]),
            "lon_v": (("cell", "v"), lon),
            "lat_v": (("cell", "v"), lat),
        },
        {
            "lon": ("cell", lon.mean(1), {"units": "degrees_east", "bounds": "lon_v"}),
            "lat": ("cell", lat.mean(1), {"units": "degrees_north", "bounds": "lat_v"}),
        },
    ).to_netcdf(tmp_path / "sea.nc")
    (file := tmp_path / "run.toml").write_text(
        run_file(grid='command = "gridlink stand-in files sea.nc"')
    )
    done = subprocess.run(
        gridlink_command("check", file), capture_output=True, text=True, check=False
    )
    assert not done.returncode and "show what each record is" in done.stdout, done.stderr
