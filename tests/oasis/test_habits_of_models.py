"""What models do, and OASIS3-MCT 5.2 allows. Each gets OASIS's result, or a refusal by name."""

import re
import subprocess
from pathlib import Path

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from gridlink import ConfigError
from gridlink.oasis.namcouple import parse
from tests.support.oasis.jobs import Boxes, entry, namcouple, read_file, write_file, write_map

NEAREST = "DISTWGT LR SCALAR LATLON 1 1"
SIX = np.arange(1.0, 7)


def grid(land=(), name="g"):
    return Boxes(name, (0, 30, 3), (0, 20, 2), land)


def describe(model, boxes, rank):
    model.do("grid", [boxes.name, 3, 2], boxes.planes.ravel().tolist(), rank=rank)


def declare(model, puts="", gets=""):
    model.define(puts, 20)
    model.define(gets, 21)
    model.do("enddef")


def test_arrays_with_gaps_move_their_own_cells(new_job, puppet):
    job, source = new_job(40, entry("A B")), Path(__file__).with_name("sections.f90")
    libraries = "-Llib", "-lpsmile.MPI1", "-lmct", "-lmpeu", "-lscrip"
    command = "mpif90", "-O2", "-Iinclude", "-o", job.folder / "model", source, *libraries
    subprocess.run(command, cwd=puppet.parent, check=True)
    job.start(["mpirun", "-n", "1", "./model"]).result()


def test_a_model_adds_to_the_grid_files_only_what_they_lack(new_job, tmp_path):
    write_file(pool := tmp_path / "pool.nc", **{"g.msk": np.eye(2, 3, dtype="i4")})
    (tmp_path / "masks.nc").symlink_to(pool)
    before, job = pool.read_bytes(), new_job(10, entry("A B"))
    job.model("one", 6, "A", "B", grid=grid())
    job.run()
    assert pool.read_bytes() == before
    assert_array_equal(read_file(tmp_path / "areas.nc")["g.srf"].ravel(), grid().area)


def test_a_whole_grid_is_that_of_the_first_models_root(new_job, tmp_path):
    job = new_job(10, entry("A B"))
    one, two = (
        job.bare_model("one", [range(3), range(3, 6)], 6),
        job.bare_model("two", [range(6)], 6),
    )
    for land, (model, rank) in enumerate([(one, 0), (one, 1), (two, 0)]):
        describe(model, grid([land]), rank)
    one.partition(), two.partition()
    declare(one, puts="A"), declare(two, gets="B")
    job.run()
    assert read_file(tmp_path / "masks.nc")["g.msk"].ravel().tolist() == [1, 0, 0, 0, 0, 0]


@pytest.mark.parametrize(("side", "mapper"), [("src", "sea"), ("dst", "air")])
def test_each_model_may_have_a_folder_of_its_own(new_job, tmp_path, side, mapper):
    for name in ("air", "sea"):
        (tmp_path / name).mkdir()
    write_file(tmp_path / "sea/restart.nc", A=[SIX])
    write_map(tmp_path / mapper / "map.nc", 2 * np.eye(6))
    for first in (SIX, SIX + 10):
        job = new_job(10, entry("A B", lag=10, MAPPING=f"map.nc {side}"))
        air, sea = (job.bare_model(name, [range(6)], 6) for name in ("air", "sea"))
        for model in job.models:
            model.do("chdir", [model.name])
            model.partition()
        declare(air, gets="B"), declare(sea, puts="A")
        air.get("B", 0), sea.put("A", 0, first + 10)
        job.run()
        assert_array_equal(air.got("B"), [2 * first])
    assert not (tmp_path / "air/restart.nc").exists()


@pytest.mark.parametrize("idle", [0, 1])
@pytest.mark.parametrize("cells", [6, 0, None])
def test_what_a_rank_that_is_left_out_defines_does_not_count(new_job, tmp_path, idle, cells):
    job = new_job(10, entry("A B", lag=10), head="$NNOREST\nT")
    one = job.bare_model("one", [[], []])
    for rank in (0, 1):
        one.do("narrow", [rank != idle], rank=rank)
    one.do("partition", ["sea", 6, 3], [0, 0, 6], rank=1 - idle)
    if cells is not None:
        one.do("partition", ["sea" if cells else "none", 6, 3], [0, 0, cells], rank=idle)
    declare(one, puts="A")
    one.do("put", ["A", 1, 0, 6, 1, False], SIX.tolist(), rank=1 - idle)
    job.model("two", 6, "", "B").get("B", 0)
    job.run()
    assert_array_equal(read_file(tmp_path / "restart.nc")["A"], [SIX])


def test_an_uncoupled_components_calls_do_nothing(new_job):
    job = new_job(10, entry("A B"))
    job.model("one", 6, "A", "B")
    off = job.bare_model("off", [range(6)], 6, coupled=False)
    off.partition()
    declare(off, "A", "B")
    off.put("A", 0, SIX), off.get("B", 0), off.do("terminate"), off.do("finalize")
    job.run()
    assert off.codes("put", "A") == off.codes("get", "B") == [0]
    assert (off.got("B") == -1).all()


def test_files_are_read_and_written_at_the_times_that_a_model_meets(new_job, tmp_path):
    times = np.array([0, 30, 60, 60], "i4")
    write_file(tmp_path / "in.nc", time=times, B=np.arange(4.0).reshape(4, 1, 1))
    job = new_job(80, entry("A A", 30, status="OUTPUT"), entry("B B", 30, "in.nc", "INPUT"))
    one = job.model("one", 1, "A", "B")
    for time in range(0, 80, 20):
        one.put("A", time, [time]), one.get("B", time)
    job.run()
    assert (one.codes("put", "A"), one.codes("get", "B")) == ([7, 0, 0, 7], [11, 0, 0, 11])
    assert one.got("B").ravel().tolist() == [0, -1, -1, 3]


def test_write_restart_in_a_group_and_in_the_last_period(new_job, tmp_path):
    job = new_job(80, entry("A:C B:D", 20, LOCTRANS="AVERAGE"), entry("E F", 20, "e.nc", lag=10))
    write_file(tmp_path / "e.nc", E=[[0.0]])
    one, two = job.model("one", 1, "A C E"), job.model("two", 1, "", "B D F")
    for time in range(0, 80, 10):
        one.put("A", time, [time], write_restart=time in (20, 60, 70))
        one.put("C", time, [-time])
        one.put("E", time, [time], write_restart=time >= 50)
        for name in "BDF":
            two.get(name, time)
    job.run()
    names = "TA000000020_restart.nc", "TC000000050_e.nc", "TC000000060_restart.nc"
    assert tuple(sorted(path.name for path in tmp_path.glob("T[AC]0*"))) == names
    window = {name: v.ravel().tolist() for name, v in read_file(tmp_path / names[0]).items()}
    assert window == {"loc000001_cnt": [2, 1], "loc000001_A": [30], "loc000001_C": [-10]}
    assert read_file(tmp_path / names[2])["A"].item() == 55
    assert read_file(tmp_path / "e.nc")["E"].item() == 70


def test_of_two_entries_with_one_restart_variable_the_later_put_stands(new_job, tmp_path):
    job = new_job(20, entry("A B", 20, lag=10), entry("A C", 20, lag=20), head="$NNOREST\nT")
    one = job.model("one", 1, "A", "B C")
    one.get("B", 0), one.get("C", 0), one.put("A", 0, [1]), one.put("A", 10, [2])
    job.run()
    assert read_file(tmp_path / "restart.nc")["A"].item() == 2


def test_put_inquire_knows_that_a_lagged_output_goes_to_the_restart_file(new_job):
    job = new_job(20, entry("A A", status="OUTPUT", lag=10), head="$NNOREST\nT")
    one = job.model("one", 1, "A")
    for time in (0, 10):
        one.do("inquire", ["A", 1, time])
    job.run()
    assert one.codes("inquire", "A") == [7, 9]


@pytest.mark.parametrize("verb", ["put", "get"])
def test_ranks_that_would_add_up_two_different_fields_are_refused(new_job, tmp_path, verb):
    write_map(tmp_path / "map.nc", np.eye(6))
    job = new_job(10, *(entry(n, MAPPING="map.nc", CONSERV="GLOBAL") for n in ("A B", "C D")))
    one = job.model("one", 6, "A C", ranks=2, grid=grid())
    two = job.model("two", 6, "", "B D", ranks=2)
    for rank, turn in np.ndindex(2, 2):
        put, get = (1 + (turn ^ (rank and verb == each)) for each in ("put", "get"))
        one.do("put", ["X", put, 0, 3, 1, False], [10**put] * 3, rank=rank)
        two.do("get", ["X", get, 0, 3], rank=rank)
    assert "All ranks must keep one order" in job.fail()
    assert not two.answers()["get", "X"]


def test_a_restart_file_that_cannot_be_written_is_refused_at_once(new_job):
    job = new_job(10, entry("A B", file="absent/restart.nc", lag=10), head="$NNOREST\nT")
    job.model("one", 1, "A", "B")
    assert "oasis_enddef" in (said := job.fail()) and "cannot be written in" in said


def test_a_replay_is_refused(new_job, monkeypatch):
    monkeypatch.setenv("GRIDLINK_REPLAY", "recording")
    job = new_job(10, entry("A B"))
    job.model("one", 1, "A")
    assert re.search("oasis_init_comp.*an OASIS model cannot be replayed", job.fail())
    assert not (job.folder / "gridlink-runs").exists()


@pytest.mark.parametrize("grids", ["g g", "6 1 6 1 g g"])
@pytest.mark.parametrize(
    "ending",
    ["LAG = 5", "LAG= 5", "LAG 5", "# LAG=5", "LAG=5 ! LAG=2", "LAG=5 # LAG", "LAG=+00000005"],
)
def test_a_lag_that_oasis_reads_otherwise_is_refused(grids, ending):
    with pytest.raises(ConfigError, match="To it this line has the lag"):
        parse(namcouple(10, entry("A B", grids=grids).replace("LAG=0", ending)))


@pytest.mark.parametrize("lines", ["1.157407407407407e-05 0", "1 1\nCONSTANT 2.7315000000000d+02"])
def test_a_number_that_oasis_would_cut_short_is_refused(lines):
    with pytest.raises(ConfigError, match="Write it in 15 characters"):
        parse(namcouple(10, entry("A B", BLASOLD=lines)))
