"""HDF5 locks a netCDF-4 file while another program appends to it."""

import sys
from subprocess import PIPE, Popen

import pytest

from gridlink import ConfigError
from gridlink.grids.files import hdf5
from tests.bindings.forced import DAY, run_file
from tests.bindings.test_forcing_dates import opened
from tests.bindings.test_forcing_times import uniform


@pytest.fixture
def locked(tmp_path):
    """Forcing, and the program that has its file open until its input ends."""
    data = opened([uniform([1, 2, 3], [0, 1, 2], units="1")], tmp_path, run_file('{ x = "1" }'))
    hold = "import netCDF4; file = netCDF4.Dataset('0.nc', 'a'); print(flush=True); open(0).read()"
    with Popen([sys.executable, "-c", hold], cwd=tmp_path, stdin=PIPE, stdout=PIPE) as writer:
        writer.stdout.readline()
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
