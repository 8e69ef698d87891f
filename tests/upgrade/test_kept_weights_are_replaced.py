"""A run of 0.4.0 keeps weights by which air/0 needs only ocean/0. The right ones need ocean/1 too.

Never write the archives anew to make this pass. They are what `store` wrote under 0.4.0.
"""

import re
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pytest

from tests.harness import Run, cli
from tests.support import stored
from tests.support.edits.editing import edit
from tests.support.grids.gridfiles import EAST, NORTH, write
from tests.support.upgrade.begun_by_0_4_0 import HALVES, write_files

TEXT = """
[components.ocean]
ranks = 2
grid = { file = "ocean.nc", variable = "sst" }
outputs.out = { every = 1, fields = { x = "m s-1", y = "m s-1" } }
[components.air]
ranks = 2
grid = "air.nc"
inputs.in = { from = "ocean.out", weights = "map.nc", fill = "nearest", max_behind = 8 }
"""


def read(run, *ends):
    """Gives what the first rank got."""
    cells = np.split(np.arange(152), [104])
    links = [run.join("air", rank, cells=own) for rank, own in enumerate(cells)]
    got = [
        [link.get("in", t, timeout=60)["x"].filled(0) for t in range(link.next_time("in"), end)]
        for link, end in zip(links, ends, strict=True)
    ]
    for link in links:
        link.close()
    return got[0]


def store(archive, reads=None, taken=False):
    """The first rank has made one of three reads, and the second all.

    With `reads`, the first has made so many, and then an edit was made that no rank has joined.
    If it is `taken`, the ocean has. If that is "by all", it has one rank, and the air a plan.
    """
    with tempfile.TemporaryDirectory() as scratch:
        write_files(folder := Path(scratch))
        lon, lat = np.arange(2.5, 40, 5), np.arange(-57.5, 35, 5)
        write(folder / "air.nc", {"lon": ("lon", lon, EAST), "lat": ("lat", lat, NORTH)})
        cli("weights", folder / "ocean.nc", folder / "air.nc", "-o", folder / "map.nc")
        run = Run(scratch, TEXT)
        run.dir.mkdir()
        run.folder.token_file.touch(0o600)
        run.folder.token_file.write_text("stored")
        run.up()
        for rank, cells in enumerate(HALVES):
            with run.join("ocean", rank, cells=cells) as link:
                for t in range(3):
                    link.put("out", t, dict.fromkeys("xy", np.full(324, 280.0 + t)))
        read(run, int(reads or 1), 3)
        time.sleep(2)  # for the steps that nobody needs to be let go
        run.down()
        if reads:
            by_all = taken == "by all"
            run.file.write_text((with_one_ocean if by_all else with_a_reader)(TEXT))
            assert cli("up", run.file, "--dir", run.dir).returncode == 0
            for rank, cells in enumerate([HALVES] if by_all else HALVES if taken else ()):
                run.join("ocean", rank, cells=cells).close()
            if by_all:
                read(run, 1, 3)
                time.sleep(2)
            run.down()
        stored.pack(run.dir, archive, (*stored.RUN_FOLDER, "token", "inheritance", "../[oam]*.nc"))


def unpacked(archive, start_run, tmp_path):
    stored.unpack(archive, tmp_path)
    run = start_run(re.sub(r"\w+\.nc", lambda name: str(tmp_path / name[0]), TEXT), up=False)
    stored.unpack(archive, run.dir)
    return run


@pytest.fixture
def run(start_run, tmp_path):
    return unpacked("kept_weights_0.4.0.tar.gz", start_run, tmp_path)


def with_a_vector(text):
    return text.replace("every = 1,", 'every = 1, vectors = [["x", "y"]],')


def with_a_reader(text):
    return text + '[components.new]\nranks = 1\ninputs.in = "ocean.out"\n'


def with_one_ocean(text):
    return text.replace("ranks = 2", "ranks = 1", 1)


@pytest.mark.parametrize("change", [with_a_vector, with_a_reader])
def test_a_change_waits_until_the_saved_steps_are_read(run, change):
    run.file.write_text(change(run.file.read_text()))
    for command in "check", "up":
        assert "only some ranks of air" in cli(command, run.file, "--dir", run.dir).stderr
    np.testing.assert_allclose(read(run.up(), 3, 3), [[281] * 104, [282] * 104])
    run.down()
    assert (done := cli("up", run.file, "--dir", run.dir)).returncode == 0, done.stderr


def test_a_crash_does_not_let_a_gain_through(run):
    read(run.up(), 1, 3)
    run.kill_broker(*run.broker_processes())
    run.file.write_text(with_a_vector(run.file.read_text()))
    assert "did not end with `gridlink down`" in cli("up", run.file, "--dir", run.dir).stderr


@pytest.mark.parametrize("reads", [1, 3])
def test_an_edit_by_0_4_0_is_taken_only_if_no_read_lacks_cells(start_run, tmp_path, reads):
    run = unpacked(f"edited_after_{reads}_of_3_reads_0.4.0.tar.gz", start_run, tmp_path)
    run.file.write_text(with_a_reader(run.file.read_text()))
    for command in "check", "up":
        done = cli(command, run.file, "--dir", run.dir)
        assert "one more job with 0.4.0" in done.stderr if reads < 3 else done.returncode == 0


def test_nor_is_one_that_only_the_producer_took(start_run, tmp_path):
    run = unpacked("edited_and_taken_0.4.0.tar.gz", start_run, tmp_path)
    run.file.write_text(with_a_reader(run.file.read_text()))
    for command in ["check"], ["up"], ["broker", "--name", "b0"]:
        assert "one more job with 0.4.0" in cli(*command, run.file, "--dir", run.dir).stderr


@pytest.fixture
def merged(start_run, tmp_path):
    """The ocean's one rank has the second old one's cells as invalid, and no note of that."""
    run = unpacked("edited_and_planned_0.4.0.tar.gz", start_run, tmp_path)
    return edit(run, with_one_ocean(run.file.read_text()))


def test_steps_that_0_4_0_cut_anew_are_read_by_its_plan_and_later_ones_by_todays(merged):
    np.testing.assert_allclose(read(merged.up(), 3, 3), [[281] * 104, [282] * 104])
    with merged.join("ocean", cells=HALVES) as link:
        link.put("out", 3, dict.fromkeys("xy", 300.0 + HALVES // 324))
    merged.down()
    assert read(merged.up(), 4, 4)[0].max() == pytest.approx(301)


@pytest.mark.parametrize("change", [with_a_vector, with_a_reader])
def test_a_change_waits_for_those_steps_too(merged, change):
    merged.file.write_text(change(merged.file.read_text()))
    for command in "check", "up":
        assert "or finish the job" in cli(command, merged.file, "--dir", merged.dir).stderr
    read(merged.up(), 3, 3), merged.down()
    assert (done := cli("up", merged.file, "--dir", merged.dir)).returncode == 0, done.stderr


def test_a_broker_that_is_started_by_hand_refuses_the_gain(run):
    run.file.write_text(with_a_vector(run.file.read_text()))
    assert "Only `gridlink up`" in cli("broker", run.file, "--dir", run.dir, "--name", "b0").stderr


if __name__ == "__main__":
    store(*sys.argv[1:])
