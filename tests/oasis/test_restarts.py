"""Restart files carry one job into the next, and change only when a whole job has finished."""

import itertools
import os

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from gridlink.oasis import restarts
from gridlink.oasis.roles import Store
from tests.support.oasis.jobs import eighths, entry, read_file, write_file, write_map

VALUES = eighths(16, 6)
REDUCTIONS = {"AVERAGE": np.mean, "ACCUMUL": np.sum, "T_MIN": np.min, "T_MAX": np.max}


def test_the_next_job_goes_on_from_lagged_fields_and_open_windows(new_job, tmp_path):
    write_file(tmp_path / "restart.nc", A=np.full((2, 3), 7, "f4"), OTHER=[1, 2])
    entries = [entry(f"A {name}", 40, LOCTRANS=name) for name in REDUCTIONS]
    names, got = [*REDUCTIONS, "LAGGED"], []
    for first, ranks in ((0, 2), (8, 3)):
        job = new_job(80, *entries, entry("A LAGGED", 40, lag=10))
        one, two = job.model("one", 6, "A", ranks=ranks), job.model("two", 6, "", " ".join(names))
        for step in range(8):
            one.put("A", 10 * step, VALUES[first + step])
        for time, name in itertools.product((0, 40), names):
            two.get(name, time)
        job.run()
        got.append([two.got(name) for name in names])
    *reduced, lagged = np.concatenate(got, axis=1)
    assert_array_equal(lagged, [np.full(6, 7), *VALUES[3:12:4]])
    for series, reduce in zip(reduced, REDUCTIONS.values(), strict=True):
        assert_array_equal(series, [VALUES[0], *reduce(VALUES[1:13].reshape(3, 4, 6), axis=1)])
    left = read_file(tmp_path / "restart.nc")
    assert_array_equal(left["A"], VALUES[15].reshape(2, 3).astype("f4"), strict=True)
    assert (left["OTHER"].tolist(), left["loc000001_cnt"].tolist()) == ([1, 2], [3])


def test_a_groups_mean_of_further_arrays_goes_on_in_the_next_job(new_job, tmp_path):
    write_map(tmp_path / "map.nc", *(maps := eighths(3, 2, 6, seed=1)))
    puts = eighths(8, 2, 3, 6)  # steps, fields, arrays and cells
    for first in (0, 4):
        job = new_job(40, entry("A:B X:Y", 40, LOCTRANS="AVERAGE", MAPPING="map.nc"))
        one, two = job.model("one", 6, "A B", ranks=2), job.model("two", 2, "", "X Y")
        for step, (at, name) in itertools.product(range(4), enumerate("AB")):
            one.put(name, 10 * step, *puts[first + step, at])
        for name in "XY":
            two.get(name, 0)
        job.run()
    expected = np.einsum("kts,fks->ft", maps, puts[1:5].mean(axis=0))
    assert_array_equal([two.got(name)[0] for name in "XY"], expected)


def test_mpi_finalize_ends_a_model_as_oasis_terminate_does(new_job, tmp_path):
    write_file(tmp_path / "restart.nc", A=VALUES[0])
    job = new_job(10, entry("A B", lag=10))
    one = job.model("one", 6, "A", ranks=2)
    one.put("A", 0, VALUES[1])
    one.do("finalize")
    job.model("two", 6, "", "B").get("B", 0)
    job.run()
    assert_array_equal(read_file(tmp_path / "restart.nc")["A"], VALUES[1])


def test_a_model_with_its_own_mpi_may_still_talk_or_crash_after_oasis_terminate(new_job, tmp_path):
    write_file(tmp_path / "restart.nc", A=VALUES[0])
    job = new_job(10, entry("A B", lag=10))
    one, two = job.model("one", 6, "A"), job.model("two", 6, "", "B")
    one.scripts[0].write_text("start_mpi\n" + one.scripts[0].read_text())
    one.put("A", 0, VALUES[1])
    for verb in ("terminate", "barrier", "crash_once", "finalize"):
        one.do(verb)
    two.get("B", 0)
    two.do("barrier")
    job.fail()
    assert (tmp_path / "crashed").exists()
    assert_array_equal(read_file(tmp_path / "restart.nc")["A"], VALUES[0])


def test_no_file_changes_if_one_model_gives_up_before_its_last_put(new_job, tmp_path):
    write_file(restart := tmp_path / "restart.nc", A=VALUES[0], C=VALUES[1])
    before = restart.read_bytes()
    job = new_job(20, entry("A B", lag=10), entry("C D", lag=10))
    one, two = job.model("one", 6, "A", "D"), job.model("two", 6, "C", "B")
    two.put("C", 0, VALUES[2])
    for time in (0, 10):
        one.get("D", time)
        one.put("A", time, VALUES[3])
        two.get("B", time)
    output = job.fail()
    assert restart.read_bytes() == before
    assert "would begin from two dates" in output
    assert "C to D: no put reached $RUNTIME, so no restart file changes" in output


def test_a_job_that_stops_half_way_leaves_no_window_behind(new_job, tmp_path):
    job = new_job(80, entry("A B", 20, LOCTRANS="AVERAGE"))
    one = job.model("one", 6, "A")
    for time in (0, 10):
        one.put("A", time, VALUES[0])
    job.model("two", 6, "", "B").get("B", 0)
    job.run()
    assert not (tmp_path / "restart.nc").exists()


def test_a_job_that_crashes_after_the_last_put_is_run_again_from_the_same_files(new_job, tmp_path):
    write_file(restart := tmp_path / "restart.nc", A=VALUES[0])
    before = restart.read_bytes()
    for attempt in (1, 2):
        job = new_job(20, entry("A B", lag=10), entry("DONE HEARD"))
        one, two = job.model("one", 6, "A DONE"), job.model("two", 6, "", "B HEARD")
        for time in (0, 10):
            one.put("A", time, VALUES[attempt + time])
            one.put("DONE", time, VALUES[0])
            two.get("B", time)
            two.get("HEARD", time)
        two.do("crash_once")
        if attempt == 1:
            job.fail()
            assert two.codes("get", "HEARD") == [3, 3]
            assert restart.read_bytes() == before
    job.run()
    assert_array_equal(two.got("B"), VALUES[[0, 2]])
    assert_array_equal(read_file(restart)["A"], VALUES[12])
    assert (job.run_folder / "replaced/restart.nc").read_bytes() == before


@pytest.mark.parametrize("renames", range(6))
def test_a_crash_while_the_files_are_replaced_is_undone(tmp_path, monkeypatch, renames):
    (store := Store(tmp_path / "run")).path.mkdir(parents=True)
    for name in "abc":
        restarts.stage(store, name, f"{name}.nc", {"A": np.ones((1, 2))})
    for name in "ac":
        write_file(tmp_path / f"{name}.nc", A=[5.0, 6.0])
    count, replace = itertools.count(), os.replace

    def dying(*paths):
        if next(count) == renames:
            raise SystemExit
        replace(*paths)

    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(os, "replace", dying)
        restarts.publish(store, tmp_path, "NETCDF3_CLASSIC")
    restarts.undo_unfinished(tmp_path)
    left = {path.name: read_file(path)["A"].tolist() for path in tmp_path.glob("?.nc")}
    assert left == {"a.nc": [5, 6], "c.nc": [5, 6]}


def test_a_lagged_field_that_is_never_put_holds_back_no_other(new_job, tmp_path):
    write_file(restart := tmp_path / "restart.nc", A=VALUES[0], C=VALUES[1])
    job = new_job(20, entry("A B", lag=10), entry("C D", lag=10))
    one, two = job.model("one", 6, "A C"), job.model("two", 6, "", "B D")
    two.get("D", 0)
    for time in (0, 10):
        one.put("A", time, VALUES[3])
        two.get("B", time)
    assert "C to D: no put reached $RUNTIME, so restart.nc keeps the old field" in job.run()
    assert_array_equal([read_file(restart)[name] for name in "AC"], VALUES[[3, 1]])
