"""HDF5 locks a netCDF-4 file while another program appends to it."""

import sys
from contextlib import contextmanager
from subprocess import PIPE, Popen

import pytest

from gridlink import ConfigError, RunHandle
from gridlink.apps.stand_in import stand_in
from gridlink.forcing import Forcing, ForcingData
from gridlink.grids.files import hdf5
from tests.support.netcdf_files import grid_of
from tests.support.stand_in.datasets import uniform
from tests.support.stand_in.dates import opened
from tests.support.stand_in.forced import DAY, run_file, saved


@contextmanager
def writing(folder):
    """A program that has the file open until its input ends."""
    hold = "import netCDF4; file = netCDF4.Dataset('0.nc', 'a'); print(flush=True); open(0).read()"
    with Popen([sys.executable, "-c", hold], cwd=folder, stdin=PIPE, stdout=PIPE) as writer:
        writer.stdout.readline()
        yield writer


@pytest.fixture
def locked(tmp_path):
    data = opened([uniform([1, 2, 3], [0, 1, 2], units="1")], tmp_path, run_file('{ x = "1" }'))
    with writing(tmp_path) as writer:
        yield data, writer


def test_a_record_is_read_once_the_writer_has_finished(locked, monkeypatch):
    data, writer = locked
    monkeypatch.setattr(hdf5.log, "warning", lambda *_: writer.stdin.close())
    assert data.at("out", DAY)["x"].mean() == 2
    assert writer.stdin.closed


def test_a_writer_that_stays_is_named(locked, monkeypatch):
    monkeypatch.setattr(hdf5, "_LONGEST_APPEND", 0.2)
    with pytest.raises(ConfigError, match="open for writing"):
        locked[0].at("out", DAY)


def test_a_stand_in_that_has_joined_waits_longer(start_run, tmp_path, monkeypatch):
    def at(data, output, t, read=ForcingData.at):
        with writing(tmp_path) as writer:
            monkeypatch.setattr(hdf5.log, "warning", lambda *_: writer.stdin.close())
            fields = read(data, output, t)
            waits.append(writer.stdin.closed)
            return fields

    monkeypatch.setenv("GRIDLINK_RANK", "0")
    monkeypatch.setattr(hdf5, "_LONGEST_APPEND", 0)
    monkeypatch.setattr(ForcingData, "at", at)
    run, waits = start_run(run_file()), []
    stand_in(RunHandle(run.dir), "files", Forcing(saved([uniform([1, 2], [0, 1])], tmp_path)))
    assert any(waits)
    with run.join("model", grid=grid_of(4)) as link:
        assert [link.get("in", t)["x"].mean() for t in (0, DAY)] == [1, 2]
