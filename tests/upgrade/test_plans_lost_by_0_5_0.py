"""0.5.0 has made reads, and left no plan of them that could be compared with today's.

Never write the archives anew to make this pass. They are what `store` wrote under 0.5.0.
"""

import sys
import tempfile
from pathlib import Path

import numpy as np
import pytest

from gridlink import ConfigError
from tests.harness import Run, cli, wait_until
from tests.support import stored
from tests.support.edits.editing import edit
from tests.support.mishaps import cut_power
from tests.support.upgrade import weights_of_0_5_0 as rounded
from tests.support.upgrade.choice_of_weights import join
from tests.support.upgrade.half_planned import apart
from tests.support.upgrade.weights_of_0_5_0 import DOUBLE, SINGLE

__all__ = ["apart"]

CHECKPOINTED = rounded.text("forgotten", "")
BUNDLED = 'delivery = "bundled"\n'
STEP = {"x": np.ma.masked_equal([[0.0, 7]], 0), "q": np.ones((1, 2))}


def readers(run):
    """Apart from the producer. The second has the cell whose source is invalid."""
    return [join(run, "sea", r, 1, grid=SINGLE, cells=np.array([1 - r])) for r in (0, 1)]


def store(case):
    with tempfile.TemporaryDirectory() as scratch:
        is_mapped = case == "unplanned_map"
        if is_mapped:
            rounded.write_lossy_map(Path(scratch))
        run = Run(scratch, rounded.text("lossy_map", scratch) if is_mapped else CHECKPOINTED).up()
        land = run.join("land", grid=DOUBLE)
        for t in range(4):
            land.put("out", t, STEP)
        if is_mapped:
            assert rounded.read(run, DOUBLE, 2, 1, field="q") == [[0.5, 0.5], [1]]
            land.close(), run.down()
            edit(run, run.file.read_text() + BUNDLED).up().join("land", grid=DOUBLE).close()
            run.down()
        else:
            links = readers(run)
            assert links[1].get("in", 0, timeout=60)["x"].count()
            land.checkpoint(4)
            wait_until(lambda: land.restart_time == 4)
            cut_power(run, [land, *links])
        files = *stored.RUN_FOLDER, "inheritance", "maps.json", "../map.nc"
        stored.pack(run.dir, stored.HERE / f"{case}_0.5.0.tar.gz", files)


@pytest.fixture
def run(start_run):
    stored.unpack("all_plans_lost_0.5.0.tar.gz", (run := start_run(CHECKPOINTED, up=False)).dir)
    return run


def assert_is_refused(run):
    manifest = run.folder.manifest_file.read_bytes()
    for command in "check", "up":
        done = cli(command, run.file, "--dir", run.dir)
        assert done.returncode and "sea.in" in done.stderr and "would have both" in done.stderr
    assert run.folder.manifest_file.read_bytes() == manifest


def begin_again(run):
    assert cli("rewind", "--dir", run.dir, "--to", "0").returncode == 0
    with run.up().join("land", grid=DOUBLE) as land:
        land.put("out", 0, STEP)
    first, second = readers(run)
    with first, second:
        assert [each.get("in", 0, timeout=60)["x"].count() for each in (first, second)] == [1, 0]


def test_a_run_whose_plans_a_power_cut_took_is_refused_until_it_is_rewound(run):
    assert_is_refused(run)
    begin_again(run)


def test_without_a_shared_folder_its_gets_are(run, apart):
    run.up().join("land", grid=DOUBLE).close()
    first, second = readers(run)
    with pytest.raises(ConfigError, match="would have both"), first, second:
        second.get("in", 0, timeout=60)
    assert run.folder.manifest().format == 3
    begin_again(run)


def test_a_half_made_read_through_a_map_is_refused(start_run, tmp_path):
    stored.unpack("unplanned_map_0.5.0.tar.gz", tmp_path)
    run = start_run(rounded.text("lossy_map", tmp_path) + BUNDLED, up=False)
    stored.unpack("unplanned_map_0.5.0.tar.gz", run.dir)
    assert_is_refused(run)


if __name__ == "__main__":
    store(sys.argv[1])
