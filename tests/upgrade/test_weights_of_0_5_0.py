"""Runs that 0.5.0 stopped with a read half made. Today's weights differ for some of their inputs.

Never write the archives anew to make this pass. They are what `store` wrote under 0.5.0.
"""

import os
import sys
import tempfile
from pathlib import Path

import netCDF4
import numpy as np
import pytest

from gridlink import ConfigError, Grid
from gridlink.folder.stored_run import StoredRun
from tests.harness import Run, cli, wait_until
from tests.support import stored
from tests.support.edits.editing import edit
from tests.support.mishaps import cut_power
from tests.support.upgrade.choice_of_weights import join
from tests.support.upgrade.half_planned import STILL_PLANNING, apart
from tests.support.upgrade.weights_of_0_5_0 import (
    DOUBLE,
    EDGES,
    SINGLE,
    read,
    text,
    write_lossy_map,
)

__all__ = ["apart"]
UNPLANNABLE = """
import os
from gridlink import ConfigError
from gridlink.broker.planning.plan_loader import PlanLoader

def plan(loader, request, plan=PlanLoader._plan):
    if (request.coupling.name, request.reader) == ("in.b", "b1") and os.path.exists("{}"):
        raise ConfigError("b cannot be planned")
    plan(loader, request)

PlanLoader._plan = plan
"""
SNAPS_MERGES = """
from gridlink.plan import planner

planner.may_snap = lambda read: True
"""
COAST = Grid.rectilinear(EDGES, [0, 1], mask=[[False, True]])
ENDS = {"half_planned": (2, 0), "unplanned_level": (2, 2), "unplanned_replay": (2, 2)}


def store(case):
    with tempfile.TemporaryDirectory() as scratch:
        if case == "half_planned":
            Path(scratch, "sitecustomize.py").write_text(STILL_PLANNING)
            os.environ["PYTHONPATH"] = scratch
        elif case == "lossy_map":
            write_lossy_map(Path(scratch))
        run = Run(scratch, text(case, scratch).partition("delivery")[0]).up()
        with run.join("land", grid=COAST if case == "coast" else DOUBLE) as link:
            for t in range(4):
                x = np.ma.masked_equal([[0.0, 7 + t * (case == "merged")]], 0)
                link.put("out", t, {"x": x, "q": np.ones((1, 2))})
        grid = DOUBLE if case in ("same_edges", "lossy_map", "unplanned_same") else SINGLE
        ends = ENDS.get(case, (2, 1))
        read(run, grid, *ends, field="q" if case == "lossy_map" else "x")
        if case == "forgotten":  # The checkpoint syncs only the first rank's shard.
            (link := run.join("land", grid=DOUBLE)).checkpoint(4)
            wait_until(lambda: link.restart_time == 4)
            cut_power(run, [link])
        elif case == "merged_with_a_lag":
            cut_power(run, [])
        else:
            run.down()
        if case.startswith("unplanned"):  # That job ends before the readers join.
            edit(run, text(case, scratch)).up().join("land", grid=DOUBLE).close()
            run.down()
        archive = stored.HERE / f"{case}_0.5.0.tar.gz"
        files = *stored.RUN_FOLDER, "inheritance", "maps.json", "../map.nc"
        stored.pack(run.dir, archive, files)


@pytest.fixture
def unpacked(start_run, tmp_path):
    def unpack(case):
        stored.unpack(f"{case}_0.5.0.tar.gz", tmp_path)
        run = start_run(text(case, tmp_path), up=False)
        stored.unpack(f"{case}_0.5.0.tar.gz", run.dir)
        return run

    return unpack


def logged(run):
    return "".join(log.read_text() for log in run.dir.glob("logs/b*"))


def test_a_sliver_counts_only_in_the_reads_that_had_begun(unpacked):
    run = unpacked("rounded_edges").up()
    assert read(run, SINGLE, 4, 4) == [[7, 7], [7, -1, -1]]
    assert "sea.in is planned again, and has corrected weights from its read at t=2" in logged(run)


@pytest.fixture
def snapping(tmp_path, monkeypatch):
    """These merges have kept their weights. Others have not, and this gives them their like."""
    (tmp_path / "sitecustomize.py").write_text(SNAPS_MERGES)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)


def test_a_merge_keeps_its_weights(unpacked):
    assert read(run := unpacked("merged").up(), SINGLE, 4, 4) == [[9, 10], [8, 9, 10]]
    assert "corrected weights" not in logged(run)


def test_a_merge_follows_its_parts_through_the_changeover(unpacked, snapping):
    assert read(unpacked("merged").up(), SINGLE, 4, 4) == [[9, 10], [8, -1, -1]]


def put_what_was_lost(run):
    with run.up().join("land", grid=DOUBLE) as link:
        link.put("out", 4, {"x": np.ma.masked_equal([[0.0, 7]], 0), "q": np.ones((1, 2))})
    return join(run, "sea", 1, 1, grid=SINGLE, cells=np.array([0]))


def slivers_by_part(link):
    frames = [link.get("in", t, timeout=60) for t in range(1, 5)]
    return [[frame.fraction("x", part=part).any() for frame in frames] for part in "ab"]


def test_a_merges_parts_change_over_at_one_read(unpacked, snapping):
    with put_what_was_lost(run := unpacked("merged_with_a_lag")) as link:
        assert slivers_by_part(link) == [[True] * 4] * 2
        with run.join("land", grid=DOUBLE) as land:
            land.put("out", 5, {"x": np.ma.masked_equal([[0.0, 7]], 0), "q": np.ones((1, 2))})
        assert not link.get("in", 5, timeout=60)["x"].count()


@pytest.mark.parametrize("in_a_job_of_their_own", [False, True])
def test_puts_before_the_agreement_do_not_move_it(
    unpacked, tmp_path, monkeypatch, in_a_job_of_their_own
):
    cause = unplannable(tmp_path, monkeypatch)
    link = put_what_was_lost(run := unpacked("merged_with_a_lag"))
    with run.join("land", grid=DOUBLE) as land:
        land.put("out", 5, {"x": np.ma.masked_equal([[0.0, 7]], 0), "q": np.ones((1, 2))})
    if in_a_job_of_their_own:
        link.close(), run.down()
    cause.unlink()
    with put_what_was_lost(run) if in_a_job_of_their_own else link as link:
        assert slivers_by_part(link) == [[True] * 4] * 2
        assert not link.get("in", 5, timeout=60)["x"].count()


def unplannable(folder, monkeypatch):
    """Gives the file that keeps one part from being planned."""
    (cause := folder / "cause").touch()
    (folder / "sitecustomize.py").write_text(SNAPS_MERGES + UNPLANNABLE.format(cause))
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)
    return cause


def test_a_part_that_cannot_be_planned_fails_the_get_until_it_can(unpacked, tmp_path, monkeypatch):
    cause = unplannable(tmp_path, monkeypatch)
    with put_what_was_lost(unpacked("merged_with_a_lag")) as link:
        with pytest.raises(ConfigError, match="b cannot be planned"):
            link.get("in", 1, timeout=60)
        cause.unlink()
        assert slivers_by_part(link) == [[True] * 4] * 2


def test_a_rank_that_had_only_a_sliver_is_told_that_its_gets_no_longer_wait(unpacked):
    with join(unpacked("coast").up(), "sea", 1, 1, grid=SINGLE, cells=np.array([0])) as link:
        for t in range(1, 6):
            assert link.get("in", t, timeout=60)["x"].count() == link.has_sources("in") == (t < 2)


def test_a_run_whose_weights_are_unchanged_is_told_nothing(unpacked, caplog):
    run = unpacked("same_edges").up()
    assert read(run, DOUBLE, 4, 4) == [[7, 7], [-1] * 3]
    assert "sea.in" not in logged(run) + caplog.text


def test_it_takes_an_edit_once_its_half_made_read_is_finished(unpacked):
    text = (run := unpacked("same_edges")).file.read_text()
    with pytest.raises(ConfigError, match="only some ranks of sea"):
        edit(run, text + 'delivery = "bundled"\n').up()
    assert read(edit(run, text).up(), DOUBLE, 2, 2) == [[], [-1]]
    run.down(), edit(run, text + 'delivery = "bundled"\n').up().join("land", grid=DOUBLE).close()
    assert read(run, DOUBLE, 4, 4) == [[7, 7], [-1] * 2]


@pytest.mark.parametrize("case", ["half_planned", "forgotten"])
def test_a_half_planned_input_is_left_to_that_release(unpacked, case):
    run = unpacked(case)
    manifest = run.folder.manifest_file.read_bytes()
    for command in "check", "up":
        done = cli(command, run.file, "--dir", run.dir)
        assert done.returncode and "planned sea.in for only some ranks" in done.stderr
    assert run.folder.manifest_file.read_bytes() == manifest


@pytest.mark.parametrize("case", ["unplanned_edit", "unplanned_replay"])
def test_so_is_a_half_made_read_or_a_replay_of_which_no_shard_has_a_plan(unpacked, case):
    run = unpacked(case)
    manifest = run.folder.manifest_file.read_bytes()
    for command in "check", "up":
        done = cli(command, run.file, "--dir", run.dir)
        assert done.returncode and "planned sea.in for no rank" in done.stderr
    assert run.folder.manifest_file.read_bytes() == manifest
    assert cli("rewind", "--dir", run.dir, "--to", "0").returncode == 0
    with run.up().join("land", grid=DOUBLE) as link:
        link.put("out", 0, {"x": np.ma.masked_equal([[0.0, 7]], 0), "q": np.ones((1, 2))})
    assert read(run, SINGLE, 1, 1) == [[7], [-1]]


@pytest.mark.parametrize(
    ("case", "grid", "reads"), [("unplanned_same", DOUBLE, 3), ("unplanned_level", SINGLE, 2)]
)
def test_it_needs_no_plan_if_its_weights_are_unchanged_or_its_reads_finished(
    unpacked, case, grid, reads
):
    run = unpacked(case)
    assert run.folder.manifest().format == 3
    run.up().join("land", grid=DOUBLE).close()
    assert read(run, grid, 4, 4) == [[7, 7], [-1] * reads]


def test_a_rewind_shuts_that_release_out_only_if_it_forgets_the_half_made_read(unpacked):
    run = unpacked("forgotten")
    assert "planned sea.in for only some ranks" in cli("rewind", "--dir", run.dir).stderr
    assert run.folder.manifest().format == 3
    assert cli("rewind", "--dir", run.dir, "--to", "0").returncode == 0
    with run.up().join("land", grid=DOUBLE) as link:
        link.put("out", 0, {"x": np.ma.masked_equal([[0.0, 7]], 0), "q": np.ones((1, 2))})
    assert read(run, SINGLE, 1, 1) == [[7], [-1]]


def test_brokers_that_refuse_it_leave_what_that_release_can_read(unpacked, apart):
    with pytest.raises(ConfigError, match="would have both"):
        read(run := unpacked("half_planned").up(), SINGLE, 0, 1)
    run.down()
    (left := StoredRun(run.folder)).open_states()
    assert left.view.components["sea"].weights["in"].verdict == "open"
    assert ["w2" in name.split("/") for name in left.states["b0"].schedules] == [True, True]


def test_a_map_that_is_now_refused_ends_its_reads_and_then_awaits_an_edit(unpacked, tmp_path):
    run = unpacked("lossy_map").up()
    assert read(run, DOUBLE, 2, 2, field="q") == [[], [1]]
    for ends in (3, 0), (0, 3):
        with pytest.raises(ConfigError, match=r"sea\.in.* names no method"):
            read(run.up(), DOUBLE, *ends, field="q")
        run.down()
    with netCDF4.Dataset(tmp_path / "map.nc", "a") as file:
        file.map_method = "Conservative"
    run.up().join("land", grid=DOUBLE).close()
    assert read(run, DOUBLE, 4, 4, field="q") == [[0.5] * 2, [1] * 2]


def test_a_machines_folder_stays_open_to_that_release_while_a_map_is_refused(unpacked, apart):
    with pytest.raises(ConfigError, match="names no method"):
        read(run := unpacked("lossy_map").up(), DOUBLE, 3, 0, field="q")
    run.down()
    assert run.folder.manifest().format == 3


if __name__ == "__main__":
    store(sys.argv[1])
