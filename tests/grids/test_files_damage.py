"""Files that are not grids, are damaged or are too large, and options that make no sense."""

import gzip
import os
import random
import subprocess
import sys

import netCDF4
import numpy as np
import pytest

from gridlink.errors import ConfigError
from gridlink.grids.files.netcdf import open_file
from gridlink.grids.grid import Grid
from tests.support.grids.encodings import streamed
from tests.support.grids.gridfiles import SEA, axes, refusal, write

FORMS = ["NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET", "NETCDF3_64BIT_DATA", "NETCDF4"]
SST = {"sst": ("time lat lon", [np.where(SEA, 280.0, np.nan)] * 2)}


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("unlimited", [(), ("time",)])
def test_a_file_cut_anywhere_is_refused(tmp_path, form, unlimited):
    path = write(tmp_path / "g.nc", axes() | SST, form, unlimited)
    assert (Grid.from_file(path).mask == SEA).all()
    whole = path.read_bytes()
    if form != "NETCDF4":  # the library may pad the file after its last value
        whole = whole[: whole.rindex(np.array(280.0, ">f8").tobytes()) + 8]
        (bare := tmp_path / "bare.nc").write_bytes(whole)
        assert (Grid.from_file(bare).mask == SEA).all()
    for length in (*range(8, len(whole), len(whole) // 12), len(whole) - 1):
        (cut := tmp_path / f"{length}.nc").write_bytes(whole[:length])
        assert "damaged or cut short" in refusal(cut)


@pytest.mark.parametrize("form", FORMS[:3])
@pytest.mark.parametrize("others", [{}, {"flag": ("time", np.ones(2, "i1"))}])
def test_a_streamed_file_has_the_records_that_its_length_holds(tmp_path, form, others):
    content = streamed(write(tmp_path / "g.nc", axes() | others | SST, form, ("time",)), form)
    content = content[: content.rindex(np.array(280.0, ">f8").tobytes()) + 8]  # no padding
    (path := tmp_path / "streamed.nc").write_bytes(content)
    with open_file(path) as file:
        np.testing.assert_array_equal(file.numbers("sst"), SST["sst"][1])
    assert (Grid.from_file(path).mask == SEA).all()
    assert path.read_bytes() == content
    for lost in (4, 100, 700, 1200):
        path.write_bytes(content[:-lost])
        assert "cut short" in refusal(path)


@pytest.mark.parametrize("form", FORMS[:3])
@pytest.mark.parametrize("history", [10, 4000, 20000])
def test_a_streamed_file_may_be_little_but_its_header(tmp_path, form, history):
    path = write(tmp_path / "g.nc", axes(), form, history="x" * history)
    content = streamed(path, form)
    path.write_bytes(content[: content.rindex(np.array(75.0, ">f8").tobytes()) + 8])
    assert Grid.from_file(path).size == 72


def test_a_lone_record_variable_is_not_padded(tmp_path):
    variables = axes() | {"flag": ("time", np.ones(5, "i1"))}
    assert Grid.from_file(write(tmp_path / "g.nc", variables, FORMS[0], ("time",))).size == 72


@pytest.mark.parametrize("form", FORMS)
def test_changed_bytes_give_a_grid_or_a_config_error(tmp_path, form):
    whole = write(tmp_path / "g.nc", axes() | SST, form).read_bytes()
    dice, refused = random.Random(1), 0
    for case in range(30):
        damaged = bytearray(whole)
        for _ in range(3):
            damaged[dice.randrange(min(len(whole), 3000))] = dice.choice([0, 127, 255])
        (path := tmp_path / f"{case}.nc").write_bytes(damaged)
        try:
            Grid.from_file(path)
        except ConfigError:
            refused += 1
    assert refused > 0


@pytest.mark.timeout(120, method="thread")
def test_a_broken_heap_is_refused_before_the_library_loops_on_it(tmp_path):
    damaged = bytearray(write(tmp_path / "g.nc", axes() | SST).read_bytes())
    damaged[damaged.index(b"GCOL") + 24] = 255
    (tmp_path / "heap.nc").write_bytes(damaged)
    assert "a heap is broken" in refusal(tmp_path / "heap.nc")


@pytest.mark.parametrize("of", ["dimensions", "an attribute", "strings"])
def test_one_in_the_middle_of_a_large_file_ends_the_process_with_its_cause(tmp_path, of):
    with netCDF4.Dataset(path := tmp_path / "heap.nc", "w") as file:
        for name in "first", "last":
            file.createDimension(name, 1 << 20)
            file.createVariable(name, "f8", name)[:] = 1
            file.createVariable(f"on_{name}", "f8", name)  # Its list of dimensions needs a heap.
            file.sync()
    if is_read_late := of != "dimensions":
        with netCDF4.Dataset(path, "a") as file:
            if of == "strings":
                file.createDimension("one", 1)
                file.createVariable("words", str, "one"), file.sync()
                file["words"][0] = "x" * 6000
            else:
                file.setncattr_string("history", "x" * 6000)
            file.sync()
            file["on_last"][:] = 1
    damaged = bytearray(path.read_bytes())
    heap = (damaged.rindex if is_read_late else damaged.index)(b"GCOL")
    assert 4 << 20 < heap < len(damaged) - (4 << 20)
    damaged[heap + 16 : heap + 528] = bytes(512)
    path.write_bytes(damaged)
    read = "f.strings('words')" if of == "strings" else "f.text(None, 'x')"
    code = f"from {open_file.__module__} import *\nwith open_file('{path}') as f: {read}"
    command = sys.executable, "-c", code
    done = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    assert done.returncode == 1
    assert f"{path}: the file is damaged (a heap is broken" in done.stderr


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (b"", "it is empty"),
        (b"lon,lat\n1,2\n", "not a netCDF file"),
        (gzip.compress(b"CDF\1", mtime=0), "gunzip"),
        (b"BZh91AY&SY", "bunzip2"),
        (b"PK\3\4", "unzip"),
        (b"<!DOCTYPE html>", "web page"),
        (b"GRIB" + bytes(99), "GRIB"),
        (b"version https://git-lfs.github.com/spec/v1\n", "Git LFS"),
    ],
)
def test_other_kinds_of_file_are_named(tmp_path, content, cause):
    (tmp_path / "g.nc").write_bytes(content)
    assert cause in refusal(tmp_path / "g.nc")


def test_a_grid_in_a_group_is_pointed_out(tmp_path):
    with netCDF4.Dataset(tmp_path / "g.nc", "w") as file:
        file.createGroup("ocean")
    assert 'groups such as "ocean"' in refusal(tmp_path / "g.nc")


@pytest.mark.skipif("HDF5_USE_FILE_LOCKING" in os.environ, reason="HDF5 may take no locks")
def test_a_file_that_is_open_for_writing_is_not_only_called_damaged(tmp_path):
    path = write(tmp_path / "g.nc", axes())
    script = "import netCDF4, sys; file = netCDF4.Dataset(sys.argv[1], 'a'); input('\\n')"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", script, path], **pipes) as writer:
        writer.stdout.readline()
        assert "open for writing" in refusal(path)
        writer.communicate(b"\n")


def test_a_variable_with_too_many_coordinates_to_pair_is_refused(tmp_path):
    many = {f"{name}{k}": axis for name, axis in axes().items() for k in range(11)}
    assert "too many coordinates" in refusal(write(tmp_path / "g.nc", many | SST))


def test_only_regular_files_are_opened(tmp_path):
    os.mkfifo(tmp_path / "pipe")
    assert "not a regular file" in refusal(tmp_path / "pipe")
    assert "no such file" in refusal(tmp_path / "absent.nc")
    assert "a folder must hold" in refusal(tmp_path)


@pytest.mark.parametrize(
    "shapes",
    [
        {"lon": (10**5,), "lat": (10**4,)},
        {"lon": (10**6, 10**5), "lat": (10**6, 10**5)},
        {"grid_corner_lon": (10**9, 4), "grid_corner_lat": (10**9, 4)},
        {"grid_corner_lon": (10, 10**9), "grid_corner_lat": (10, 10**9)},
    ],
)
def test_a_small_file_that_declares_a_huge_grid_is_refused(tmp_path, shapes):
    with netCDF4.Dataset(tmp_path / "g.nc", "w") as file:
        for size in {size for shape in shapes.values() for size in shape}:
            file.createDimension(f"n{size}", size)
        for name, shape in shapes.items():
            file.createVariable(name, "f8", [f"n{size}" for size in shape], zlib=True)
    assert "the limit is" in refusal(tmp_path / "g.nc")


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"varaible": "sst"}, 'Did you mean "variable"'),
        ({"variable": "ssst"}, 'Did you mean "sst"'),
        ({"units": "grads"}, "grads"),
        ({"mask": "sst", "mask_keep": "0"}, "mask_keep"),
        ({"mask_keep": 0}, 'mask = "NAME"'),
        ({"mask": False, "mask_keep": 0}, "contradicts"),
        ({"lon": "lon"}, "give both"),
    ],
)
def test_bad_options_are_named(tmp_path, options, cause):
    assert cause in refusal(write(tmp_path / "g.nc", axes() | SST), **options)
