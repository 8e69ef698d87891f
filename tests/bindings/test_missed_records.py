"""Values that the sample of a stand-in's mask missed are never left out unless the user says so."""

import subprocess
import sys

import numpy as np
import pytest

from tests.bindings.forced import saved
from tests.bindings.netcdf_files import dataset
from tests.bindings.test_spreading_ice import SMALL_SAMPLES
from tests.harness import gridlink_command

MODEL = """
import gridlink, numpy as np
grid = gridlink.Grid.rectilinear(np.linspace(0, 360, 5), np.linspace(-90, 90, 3))
with gridlink.join("model", grid=grid) as link:
    for t in range(link.restart_time, link.run.end, 86400):
        print("read", t // 86400, link.get("in", t)["x"].max().round(), flush=True)
        link.checkpoint(t + 86400)
open(f"model.{link.run.end // 86400}", "w").close()
"""
FAILING_LAST = """
import os, time
from gridlink.apps import stand_in
from gridlink.forcing import HiddenValues
def at(data, output, t, at=stand_in.ForcingData.at):
    try:
        return at(data, output, t)
    except HiddenValues:
        while not os.path.exists("model.5"):
            time.sleep(0.05)
        raise
stand_in.ForcingData.at = at
"""
"""Or the job might end between a get and its checkpoint, where no run can be redecomposed."""
FAILING_IN_TURN = """
import os, time
from gridlink import RunHandle
def wait_for(path):
    while not os.path.exists(path):
        time.sleep(0.05)
def in_turn(handle, link, output, t, cell, note=RunHandle.note_missed_values):
    wait_for({"out": "model.3", "second": "noted.out"}[output])
    note(handle, link, output, t, cell)
    open(f"noted.{output}", "w").close()
    wait_for("noted.second")
RunHandle.note_missed_values = in_turn
"""
STOP = "records that were sampled"


class Chain:
    """The south has values only on these days, which no sample has."""

    def __init__(self, folder, *days):
        self.folder, self.run = folder, "run"
        self.write(*days)
        (folder / "model.py").write_text(MODEL)
        (folder / "sampling.py").write_text(SMALL_SAMPLES)

    def write(self, *days, first=0):
        values = np.ones((32, 2, 4))
        values[:, 0] = np.nan
        values[list(days), 0, list(range(len(days)))] = 7
        (self.path,) = saved([dataset(values[first:], days=range(first, 32))], self.folder)

    def job(self, end, *options, ranks=1, stand_in="", grid="", every="1d", read=""):
        (self.folder / "run.toml").write_text(f"""
            run = {{ start = "2030-01-01", end = "{end}d" }}
            storage.keep_checkpoints = 20
            [components.files]
            ranks = {ranks}
            command = "{sys.executable} sampling.py stand-in files {self.path} {stand_in}"
            outputs.out = {{ every = "{every}", fields = ["x"] }}
            {grid}
            [components.model]
            ranks = 1
            command = "{sys.executable} model.py"
            checkpoint_every = "1d"
            inputs.in = {{ from = "files.out"{read} }}
        """)
        return self.gridlink("run", "run.toml", *options)

    def gridlink(self, *arguments):
        command = gridlink_command(*arguments, "--dir", self.run)
        done = subprocess.run(
            command, cwd=self.folder, capture_output=True, text=True, timeout=240, check=False
        )
        print(*arguments, done.returncode, done.stdout, done.stderr)
        return done

    def rewind(self, day):
        self.gridlink("rewind", "--to", f"{day}d").check_returncode()


def has_stopped(job):
    return job.returncode == 1 and STOP in job.stderr


def test_a_forcing_file_that_is_named_as_the_grid_is_watched_too(tmp_path):
    chain = Chain(tmp_path, 2)
    grid = f'grid = "{chain.path}"'
    assert has_stopped(chain.job(4, grid=grid))
    chain.rewind(0)
    done = chain.job(4, grid=grid)
    assert not done.returncode and "read 2 7.0" in done.stdout, done.stderr


@pytest.mark.parametrize("remedy", ["--keep-mask", "a corrected file"])
def test_a_rewind_counts_though_an_earlier_miss_was_dealt_with_otherwise(tmp_path, remedy):
    chain = Chain(tmp_path, 2, 11)
    assert has_stopped(chain.job(8))
    if remedy == "a corrected file":
        chain.write(11)
    assert not chain.job(8, stand_in=remedy if remedy == "--keep-mask" else "").returncode
    assert has_stopped(chain.job(13))
    chain.rewind(8)
    done = chain.job(13)
    assert not done.returncode and "read 11 7.0" in done.stdout, done.stderr


@pytest.mark.parametrize("remedy", ["rewind", "--keep-mask"])
def test_other_ranks_do_not_skip_the_put(tmp_path, remedy):
    """The first of two ranks has no unmasked cell, so the other's puts are whole without it."""
    chain = Chain(tmp_path, 2)
    (tmp_path / "sampling.py").write_text(FAILING_LAST + SMALL_SAMPLES)
    assert not chain.job(1, ranks=2).returncode
    assert has_stopped(chain.job(5, ranks=2))
    assert has_stopped(chain.job(6, "--redecompose"))
    if remedy == "rewind":
        chain.rewind(1)
    else:
        assert not chain.job(6, stand_in=remedy).returncode
    done = chain.job(8)
    assert not done.returncode, done.stderr
    assert ("read 2 7.0" in done.stdout) == (remedy == "rewind")


@pytest.mark.parametrize("remedy", ["rewind", "--keep-mask", "a corrected file"])
def test_nor_do_they_if_their_files_no_longer_cover_it(tmp_path, remedy):
    chain = Chain(tmp_path, 2)
    (tmp_path / "sampling.py").write_text(FAILING_LAST + SMALL_SAMPLES)
    assert not chain.job(1, ranks=2).returncode
    assert has_stopped(chain.job(5, ranks=2))
    chain.write(first=3)
    assert has_stopped(later := chain.job(6, "--redecompose"))
    assert "do not cover that time" in later.stderr
    if remedy == "rewind":
        chain.write(2)
        chain.rewind(1)
    elif remedy == "a corrected file":
        chain.write()
    done = chain.job(6, stand_in=remedy if remedy == "--keep-mask" else "")
    assert not done.returncode and ("read 2 7.0" in done.stdout) == (remedy == "rewind")
    chain.write(first=6)
    done = chain.job(8)
    assert not done.returncode and "read 7 1.0" in done.stdout, done.stderr


def test_a_branch_from_before_the_put_has_its_values(tmp_path):
    chain = Chain(tmp_path, 2)
    assert not chain.job(1).returncode
    assert has_stopped(chain.job(4))
    chain.gridlink("branch", "twig", "--to", "1d").check_returncode()
    assert has_stopped(chain.job(4))
    chain.run = "twig"
    done = chain.job(4)
    assert not done.returncode and "read 2 7.0" in done.stdout, done.stderr


def test_a_branch_from_after_it_does_not_skip_it(tmp_path):
    chain = Chain(tmp_path, 2)
    (tmp_path / "sampling.py").write_text(FAILING_LAST + SMALL_SAMPLES)
    assert has_stopped(chain.job(5, ranks=2))
    chain.gridlink("branch", "twig").check_returncode()
    chain.run = "twig"
    assert has_stopped(chain.job(6, "--redecompose"))
    assert not chain.job(6, stand_in="--keep-mask").returncode


def after_a_correction_in_part(folder, ranks):
    """The job that follows, with other ranks. Of two missed values, the first was removed."""
    chain, values = Chain(folder), np.ones((32, 2, 4))
    values[:, 0] = np.nan
    values[2, 0, [0, 3]] = 7
    saved([dataset(values, days=range(32))], folder)
    (folder / "sampling.py").write_text(FAILING_LAST + SMALL_SAMPLES)
    assert has_stopped(chain.job(5, ranks=2))
    values[2, 0, 0] = np.nan
    saved([dataset(values, days=range(32))], folder)
    return chain.job(6, "--redecompose", ranks=ranks)


def test_a_record_that_is_corrected_in_part_is_not_skipped(tmp_path):
    assert has_stopped(after_a_correction_in_part(tmp_path, 1))


def test_a_miss_in_one_output_does_not_hide_one_in_another(tmp_path):
    """The first rank has no unmasked cell. Only the value that stopped the second is removed."""
    chain, x = Chain(tmp_path), np.ones((32, 2, 4))
    x[:, 0] = x[:, 1, 0] = np.nan
    y = x.copy()
    x[2, 0, 0] = y[2, 1, 0] = 7
    second = 'outputs.second = { every = "1d", fields = ["y"] }'

    def job(end, *options, ranks):
        both = dataset(x, days=range(32)).merge(dataset(y, "y", days=range(32)))
        saved([both], tmp_path)
        return chain.job(end, *options, ranks=ranks, grid=second)

    (tmp_path / "sampling.py").write_text(FAILING_IN_TURN + SMALL_SAMPLES)
    assert has_stopped(job(3, ranks=2))
    y[2, 1, 0] = np.nan
    assert has_stopped(later := job(5, "--redecompose", ranks=1))
    assert '"x" has values' in later.stderr


BETWEEN = {"every": "2d", "read": ', every = "1d", between = "linear"'}


def test_a_rewind_to_the_start_counts_for_a_first_put_that_is_ahead(tmp_path):
    chain = Chain(tmp_path)
    values = np.ones((32, 2, 4))
    values[np.arange(32) != 2, 0] = np.nan
    values[2, 0] = 7
    saved([dataset(values, days=range(-2, 30))], tmp_path)
    assert has_stopped(chain.job(4, **BETWEEN))
    chain.rewind(0)
    done = chain.job(4, **BETWEEN)
    assert not done.returncode and "read 0 7.0" in done.stdout, done.stderr


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_rewind_that_keeps_a_put_ahead_does_not_skip_it(tmp_path, ranks):
    """Of two ranks, the second has made the put of day 2, which belongs to the cut of day 1."""
    chain = Chain(tmp_path, 2)
    if ranks == 2:
        (tmp_path / "sampling.py").write_text(
            FAILING_LAST.replace("model.5", "model.6") + SMALL_SAMPLES
        )
    assert has_stopped(chain.job(6, ranks=ranks, **BETWEEN))
    chain.rewind(1)
    if ranks == 2:
        assert has_stopped(chain.job(6, ranks=ranks, **BETWEEN))
        chain.rewind(0)
    done = chain.job(6, ranks=ranks, **BETWEEN)
    assert not done.returncode and "read 2 7.0" in done.stdout, done.stderr
