"""A run that 0.4.0 began on weights and grids that are now made otherwise, or refused.

Never write the archive anew to make this pass. It is what `store` wrote under 0.4.0.
"""

import re
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pytest

import gridlink
from tests.harness import Run, cli, gridlink_command
from tests.support import stored
from tests.support.grids.gridfiles import SEA
from tests.support.stories import globe, keep_old_grid
from tests.support.upgrade.begun_by_0_4_0 import HALVES, write_files

TEXT = """
[components.ocean]
ranks = 2
grid = { file = "ocean.nc", variable = "sst" }
outputs.out = { every = 1, fields.x = "K" }
[components.air]
ranks = 1
grid = "air.nc"
inputs.in = { from = "ocean.out", weights = "map.nc", fill = "nearest", max_behind = 8 }
[components.sun]
ranks = 1
outputs.out = { every = 1, fields.x = "W m-2" }
[components.land]
ranks = 1
inputs.in = { from = "sun.out", budget = true, max_behind = 8 }
[components.ice]
ranks = 1
grid = { file = "iceh.nc", mask = "tmask" }
outputs.out = { every = 1, fields.x = "1" }
[components.shelf]
ranks = 1
grid = "shelf.nc"
outputs.out = { every = 1, fields.x = "1" }
[components.wind]
ranks = 1
outputs.out = { every = "1h", fields = { u = "m s-1", v = "m s-1" }, vectors = [["u", "v"]] }
"""
PAST_A_TURN = np.cumsum(np.float32([0] + [1 / 3] * 1080)), [-90, 90]


def wind(run, until, *options):
    command = gridlink_command("stand-in", "wind", run.path / "wind.nc", "--until", until, *options)
    return run.start(command, 0).result()


def store(archive):
    with tempfile.TemporaryDirectory() as scratch:
        write_files(Path(scratch))
        run = Run(scratch, TEXT)
        run.dir.mkdir()
        run.folder.token_file.touch(0o600)
        run.folder.token_file.write_text("stored")
        run.up()
        for rank, cells in enumerate(HALVES):
            with run.join("ocean", rank, cells=cells) as link:
                for t in range(3):
                    link.put("out", t, {"x": np.full(324, 280.0 + t)})
        with run.join("sun", grid=globe(8, 4)) as link:
            for t in range(2):
                link.put("out", t, {"x": np.full((4, 8), float(t))})
        with run.join("land", grid=gridlink.Grid.rectilinear(*PAST_A_TURN)) as link:
            link.get("in", 0)
        with run.join("air") as link:
            link.get("in", 0)
        for name in "ice", "shelf":
            with run.join(name) as link:
                link.put("out", 0, {"x": np.ones(SEA.shape)})
        wind(run, "1h")
        time.sleep(2)  # for the steps that nobody needs to be let go
        run.down()
        stored.pack(run.dir, archive, (*stored.RUN_FOLDER, "token", "../*.nc"))


@pytest.fixture
def run(start_run, tmp_path):
    stored.unpack("begun_by_0.4.0.tar.gz", tmp_path)
    run = start_run(re.sub(r"\w+\.nc", lambda name: str(tmp_path / name[0]), TEXT), up=False)
    stored.unpack("begun_by_0.4.0.tar.gz", run.dir)
    for path in run.dir.glob("*.nc"):
        path.rename(run.path / path.name)
    return run.up()


def logged(run):
    return "".join(log.read_text() for log in run.dir.glob("logs/b*"))


def test_saved_steps_are_read_though_new_weights_would_need_other_ranks(run):
    with run.join("air") as link:
        assert link.next_time("in") == 1
        for t in 1, 2:
            np.testing.assert_allclose(link.get("in", t, timeout=60)["x"].filled(0), 280 + t)
    assert "air.in is planned again, and has corrected weights from its read at t=3" in logged(run)


def test_edges_past_a_turn_go_on(run):
    with run.join("land", grid=gridlink.Grid.rectilinear(*PAST_A_TURN)) as link:
        np.testing.assert_allclose(link.get("in", 1, timeout=60)["x"].filled(0), 1)
    assert "land.in goes on as Gridlink 0.4.0 began it" in logged(run)


def test_new_steps_on_edges_past_a_turn_need_the_users_word(run):
    with run.join("land", grid=gridlink.Grid.rectilinear(*PAST_A_TURN)) as link:
        link.get("in", 1, timeout=60)
        with pytest.raises(gridlink.ConfigError, match=r"overlap its first.*--keep-old-grid"):
            link.get("in", 2, timeout=60)
        keep_old_grid(run)
        with run.join("sun", grid=globe(8, 4)) as sun:
            sun.put("out", 2, {"x": np.full((4, 8), 2.0)})
        np.testing.assert_allclose(link.get("in", 2, timeout=60)["x"].filled(0), 2)


def test_a_refused_reader_does_not_get_further_by_starting_again(run):
    def land():
        return run.join("land", grid=gridlink.Grid.rectilinear(*PAST_A_TURN))

    with land() as link:
        link.get("in", 1, timeout=60)
    with run.join("sun", grid=globe(8, 4)) as sun:
        sun.put("out", 2, {"x": np.full((4, 8), 2.0)})
    with land() as link:
        with pytest.raises(gridlink.ConfigError, match="--keep-old-grid"):
            link.get("in", 2, timeout=60)
        keep_old_grid(run)
        assert link.next_time("in") == 2
        np.testing.assert_allclose(link.get("in", 2, timeout=60)["x"].filled(0), 2)


def test_nor_by_making_its_first_get_after_new_puts(run):
    with run.join("sun", grid=globe(8, 4)) as sun:
        sun.put("out", 2, {"x": np.full((4, 8), 2.0)})
    with run.join("land", grid=gridlink.Grid.rectilinear(*PAST_A_TURN)) as link:
        link.get("in", 1, timeout=60)
        with pytest.raises(gridlink.ConfigError, match="--keep-old-grid"):
            link.get("in", 2, timeout=60)


def test_edges_past_a_turn_go_on_after_a_gain(run):
    read_air(run, [1, 2]), run.down()
    text = run.file.read_text()
    run.file.write_text(text.replace('"W m-2"', '{ units = "W m-2", extensive = true }'))
    assert (done := cli("up", run.file, "--dir", run.dir)).returncode == 0, done.stderr
    run.join("sun", grid=globe(8, 4)).close()
    with run.join("land", grid=gridlink.Grid.rectilinear(*PAST_A_TURN)) as link:
        assert link.get("in", 1, timeout=60)["x"].sum() == pytest.approx(32, rel=1e-3)


def edit(run, reader):
    run.down()
    with run.file.open("a") as file:
        file.write(f'[components.{reader}]\nranks = 1\ninputs.in = "ice.out"\n')
    return cli("up", run.file, "--dir", run.dir)


def read_air(run, times):
    with run.join("air") as link:
        return [link.get("in", t, timeout=60)["x"].filled(0) for t in times]


def test_edges_past_a_turn_go_on_after_edits_and_their_reader_is_warned(run, caplog):
    read_air(run, [1, 2])
    for reader in "one", "another":
        assert (done := edit(run, reader)).returncode == 0, done.stderr
    grid = gridlink.Grid.rectilinear(*PAST_A_TURN)
    with run.join("sun", grid=globe(8, 4)), run.join("land", grid=grid) as link:
        np.testing.assert_allclose(link.get("in", 1, timeout=60)["x"].filled(0), 1)
    assert "land.in goes on as Gridlink 0.4.0 began it" in caplog.text


@pytest.mark.parametrize("way", ["an edit", "two edits"])
def test_a_reader_that_makes_no_get_until_after_an_edit_gets_no_new_step(run, way):
    read_air(run, [1, 2])
    with run.join("sun", grid=globe(8, 4)) as sun:
        sun.put("out", 2, {"x": np.full((4, 8), 2.0)})
    for reader in ["one", "another"][: 1 + (way == "two edits")]:
        assert (done := edit(run, reader)).returncode == 0, done.stderr
    grid = gridlink.Grid.rectilinear(*PAST_A_TURN)
    with run.join("sun", grid=globe(8, 4)), run.join("land", grid=grid) as link:
        np.testing.assert_allclose(link.get("in", 1, timeout=60)["x"].filled(0), 1)
        with pytest.raises(gridlink.ConfigError, match="--keep-old-grid"):
            link.get("in", 2, timeout=60)


def test_an_edit_corrects_kept_weights_once_no_saved_step_would_lack_cells(run, caplog):
    assert "needs values of ocean that were not kept" in edit(run, "early").stderr
    run.file.write_text(run.file.read_text().partition("[components.early]")[0])
    np.testing.assert_allclose(read_air(run.up(), [1, 2])[1], 282)
    assert (done := edit(run, "late")).returncode == 0, done.stderr
    caplog.clear()
    for rank, cells in enumerate(HALVES):
        with run.join("ocean", rank, cells=cells) as link:
            link.put("out", 3, {"x": np.full(324, 300.0 + rank)})
    (found,) = read_air(run, [3])
    np.testing.assert_allclose(found[[0, -1]], [[300] * 8, [301] * 8])
    assert "0.4.0" not in caplog.text


def test_the_next_job_has_todays_weights_though_the_producer_is_always_ahead(run):
    for rank, cells in enumerate(HALVES):
        with run.join("ocean", rank, cells=cells) as link:
            for t in 3, 4:
                link.put("out", t, {"x": np.full(324, 300.0 + rank)})
    read_air(run, [1, 2, 3])
    run.down()
    (found,) = read_air(run.up(), [4])
    np.testing.assert_allclose(found[[0, -1]], [[300] * 8, [301] * 8])


def test_an_edit_is_refused_also_if_the_map_has_moved(run):
    (moved := run.path / "moved").mkdir()
    run.down()
    old = run.path.parent / "map.nc"
    run.file.write_text(run.file.read_text().replace(str(old), str(old.rename(moved / old.name))))
    assert "needs values of ocean that were not kept" in edit(run, "early").stderr


def test_a_history_file_that_is_unclear_as_cf_goes_on(run):
    grid = gridlink.Grid.from_file(run.path / "iceh.nc", mask="tmask")
    assert (grid.mask == SEA).all()
    for name, given in ("ice", grid), ("shelf", None):
        with run.join(name, grid=given) as link:
            assert link.next_time("out") == 1


def test_a_new_put_on_a_misread_grid_is_refused_and_a_replay_is_not(run):
    with run.join("shelf") as link:
        link.put("out", 0, {"x": np.ones(SEA.shape)})
        with pytest.raises(gridlink.ConfigError, match=r"0\.4\.0 made it.*--keep-old-grid"):
            link.put("out", 1, {"x": np.ones(SEA.shape)})
        assert link.next_time("out") == 1


def test_the_users_word_holds_for_later_jobs(run):
    keep_old_grid(run)
    for t in 1, 2:
        run.down()
        with run.up().join("shelf") as link:
            link.put("out", t, {"x": np.ones(SEA.shape)})
            assert link.next_time("out") == t + 1


def test_a_stand_in_whose_vectors_name_an_angle_goes_on_only_at_the_users_word(run):
    """0.4.0 took the components for east and north, and the run keeps to that."""
    with pytest.raises(AssertionError, match="--keep-old-grid"):
        wind(run, "3h", "--origin", "2031-01-01")
    keep_old_grid(run)
    with gridlink.attach(
        "guest", {"in": {"from": "wind.out"}}, grid=globe(4, 2), run=run.dir
    ) as link:
        t = link.next_time("in")
        assert "as Gridlink 0.4.0 made it" in wind(run, "3h", "--origin", "2031-01-01")
        assert link.get("in", t, timeout=60)["u"][1, 1] == pytest.approx(1)


if __name__ == "__main__":
    store(sys.argv[1])
