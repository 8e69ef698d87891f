"""Values that the sample of a stand-in's mask missed are never left out unless the user says so."""

import os
import subprocess
import sys

import numpy as np
import pytest

from gridlink import ConfigError, RunHandle
from gridlink.config.runfile import parse
from gridlink.forcing import Forcing, ForcingData, grid, mask_check
from gridlink.grids.files.values import data_on
from gridlink.wire.folder import RunFolder, RunManifest
from tests.harness import gridlink_command
from tests.support.netcdf_files import dataset
from tests.support.stand_in.forced import DAY, run_file, saved
from tests.support.stand_in.samples import SMALL_SAMPLES

MODEL = """
import gridlink, numpy as np
grid = gridlink.Grid.rectilinear(np.linspace(0, 360, 5), np.linspace(-90, 90, 3))
with gridlink.join("model", grid=grid) as link:
    for t in range(link.restart_time, link.run.end, 86400):
        print("read", t // 86400, link.get("in", t)["x"].max().round(), flush=True)
        link.checkpoint(t + 86400)
"""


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


def has_read(job, day, value=7):
    assert not job.returncode, job.stderr
    return f"read {day} {value}.0" in job.stdout


@pytest.mark.parametrize(("ranks", "is_named"), [(1, False), (2, False), (1, True)])
def test_a_first_job_has_the_values_that_the_sample_missed(tmp_path, ranks, is_named):
    chain = Chain(tmp_path, 2)
    assert has_read(chain.job(4, ranks=ranks, grid=f'grid = "{chain.path}"' * is_named), 2)


@pytest.mark.parametrize("ranks", [1, 2, 4])
def test_so_has_a_later_job_whatever_its_ranks(tmp_path, ranks):
    """The first of two ranks has no unmasked cell, so the other's puts are whole without it."""
    chain = Chain(tmp_path, 2, 3)
    assert not chain.job(1, ranks=2).returncode
    done = chain.job(5, *["--redecompose"] * (ranks != 2), ranks=ranks)
    assert has_read(done, 2) and has_read(done, 3)


def test_a_job_that_ends_sooner_than_the_run_checks_only_its_own_records(tmp_path):
    chain = Chain(tmp_path, 6)
    first = chain.job(8, "--for", "4d")
    assert first.returncode == 75 and "read 3 1.0" in first.stdout, first.stderr
    second = chain.job(8, "--for", "4d")
    assert has_read(second, 6) and "begins again" in second.stderr


def test_a_put_that_is_ahead_of_the_jobs_end_is_checked_too(tmp_path):
    chain = Chain(tmp_path, 6)
    between = {"every": "2d", "read": ', every = "1d", between = "linear"', "ranks": 2}
    assert chain.job(8, "--for", "6d", **between).returncode == 75
    assert has_read(chain.job(8, **between), 6)


def test_values_that_were_left_out_do_not_stop_later_jobs(tmp_path):
    chain, filled = Chain(tmp_path, 2), {"read": ', fill = "nearest"'}
    assert not chain.job(1, **filled).returncode
    refused = chain.job(4, **filled)
    assert refused.returncode == 1 and "read " not in refused.stdout
    assert "--remask" in refused.stderr and "--keep-mask" in refused.stderr
    assert has_read(chain.job(4, stand_in="--keep-mask", **filled), 2, 1)
    assert has_read(chain.job(6, **filled), 5, 1)
    chain.rewind(1)
    assert has_read(chain.job(4, "--remask", **filled), 2)
    assert has_read(chain.job(6, **filled), 5, 1)


def test_keep_mask_holds_when_other_masks_may_change(tmp_path):
    chain = Chain(tmp_path, 2)
    assert not chain.job(1).returncode
    chain.write(0, 2)
    assert has_read(chain.job(4, "--remask", stand_in="--keep-mask"), 2, 1)


def leave_a_note_of_0_7_0(chain, day):
    (notes := chain.folder / chain.run / "files.missed").mkdir()
    (notes / f"0.{day * DAY}.out").write_text(f'{{"output":"out","time":{day * DAY},"cell":0}}')


def test_a_run_that_0_7_0_stopped_before_such_a_put_goes_on_with_its_values(tmp_path):
    chain = Chain(tmp_path, 2)
    assert not chain.job(2).returncode
    leave_a_note_of_0_7_0(chain, 2)
    assert has_read(chain.job(4), 2)
    assert has_read(chain.job(5), 4, 1)


@pytest.mark.parametrize("remedy", ["rewind", "--keep-mask"])
def test_a_put_that_0_7_0_made_without_them_needs_a_word_in_a_branch_too(tmp_path, remedy):
    chain = Chain(tmp_path)
    assert not chain.job(4).returncode
    chain.write(2)
    leave_a_note_of_0_7_0(chain, 2)
    if remedy == "--keep-mask":
        chain.gridlink("branch", "twig").check_returncode()
        chain.run = "twig"
    refused = chain.job(6)
    assert refused.returncode == 1 and "made that put without them" in refused.stderr
    if remedy == "rewind":
        chain.rewind(1)
        assert has_read(chain.job(6), 2)
    else:
        assert has_read(chain.job(6, stand_in=remedy), 5, 1)
    assert has_read(chain.job(7), 6, 1)


class Checks:
    """Opens a series of 32 days again and again, and counts the records that are checked."""

    def __init__(self, folder, monkeypatch, ranks=1):
        self.chain, self.run, self.count = Chain(folder), RunFolder(folder / "run"), 0
        text = run_file('["x"]').replace("ranks = 1", f"ranks = {ranks}", 1)
        self.run.create(RunManifest(run=parse(text)))
        monkeypatch.setattr(grid, "MOST_LAYERS", 8)
        monkeypatch.setattr(mask_check, "data_on", self._counted)

    def _counted(self, *arguments):
        self.count += 1
        return data_on(*arguments)

    def open(self, last_day):
        self.count = 0
        forcing = Forcing([self.chain.path], until=last_day * DAY)
        return ForcingData(RunHandle(self.run), "files", forcing)


def test_a_record_is_checked_again_only_if_its_file_has_changed(tmp_path, monkeypatch):
    checks = Checks(tmp_path, monkeypatch)
    for last_day, count in (9, 10), (9, 0), (14, 5):
        assert checks.open(last_day).grids[""].mask.sum() == 4
        assert checks.count == count
    before = checks.chain.path.stat()
    checks.chain.write(2)
    os.utime(checks.chain.path, ns=(before.st_atime_ns, before.st_mtime_ns))
    for count in 15, 1:
        assert checks.open(14).grids[""].mask.sum() == 5
        assert checks.count == count


def test_a_damaged_memory_only_costs_time(tmp_path, monkeypatch):
    checks = Checks(tmp_path, monkeypatch)
    checks.open(9)
    (memory,) = checks.run.path.glob("files.checked.*")
    memory.write_bytes(memory.read_bytes()[:-3])
    checks.open(9)
    assert checks.count == 10


def test_a_file_that_gains_values_during_the_job_is_not_put_without_them(tmp_path, monkeypatch):
    checks = Checks(tmp_path, monkeypatch)
    data = checks.open(9)
    checks.chain.write(2)
    assert data.at("out", DAY)["x"].count() == 4
    for _ in ("at first", "and when asked again"):
        with pytest.raises(ConfigError, match="has changed since this job checked it"):
            data.at("out", 2 * DAY)


def test_nor_by_a_rank_whose_own_cells_have_not_changed(tmp_path, monkeypatch):
    """The first rank has only masked cells, so the second's put would be whole without it."""
    checks = Checks(tmp_path, monkeypatch, ranks=2)
    monkeypatch.setenv("GRIDLINK_RANK", "1")
    data = checks.open(9)
    assert data.cells[""].tolist() == [4, 5, 6, 7]
    checks.chain.write(2)
    with pytest.raises(ConfigError, match="has changed since this job checked it"):
        data.at("out", 2 * DAY)


def test_the_puts_check_no_record_of_an_unchanged_file_again(tmp_path, monkeypatch):
    checks = Checks(tmp_path, monkeypatch)
    data = checks.open(9)
    for day in range(10):
        data.at("out", day * DAY)
    assert checks.count == 10
