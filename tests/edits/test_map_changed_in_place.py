"""A map file is written anew under its old name, between two jobs. That is an edit of `weights`."""

import pytest

import gridlink
from tests.harness import cli
from tests.support.edits.map_files import job, write_map
from tests.support.stories import pair


@pytest.fixture
def run(story, tmp_path):
    write_map(tmp_path / "map.nc", 0)
    every = {"checkpoint_every": 40}
    return story(pair(every, every, weights=str(tmp_path / "map.nc")))


def test_the_new_map_holds_from_the_next_read(run, tmp_path):
    job(run, 40, 0)
    write_map(tmp_path / "map.nc", 1)
    assert "unchanged" not in cli("check", run.file, "--dir", run.dir).stdout
    job(run.up(), 80, 1)


@pytest.mark.parametrize("more", [[], ["--redecompose"]])
def test_it_changes_no_read_that_is_made_again(run, tmp_path, more):
    job(run, 60, 0)
    write_map(tmp_path / "map.nc", 1)
    assert "past its restart_time" in cli("up", run.file, "--dir", run.dir, *more).stderr
    write_map(tmp_path / "map.nc", 0)
    job(run.up(), 80, 0)


def test_a_job_that_failed_on_its_map_goes_on_once_that_is_mended(run, tmp_path):
    (tmp_path / "map.nc").write_bytes(b"no map")
    run.down(), run.up()
    with pytest.raises(gridlink.ConfigError, match=r"map\.nc"):
        job(run, 40, 0)
    run.down(), cli("rewind", "--dir", run.dir)
    write_map(tmp_path / "map.nc", 2)
    job(run.up(), 40, 2)
