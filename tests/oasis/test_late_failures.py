"""No job begins unasked from the restart files of one that failed after `MPI_Finalize`."""

import shlex
import shutil

import numpy as np
import pytest

from gridlink.errors import ConfigError
from gridlink.oasis import restarts
from gridlink.oasis.roles import Store
from tests.harness import cli
from tests.support.oasis.jobs import entry, read_file, write_file

OLD, NEW = -1.0, 10.0


@pytest.fixture
def restart(tmp_path):
    write_file(path := tmp_path / "restart.nc", A=[OLD])
    return path


@pytest.fixture
def lagged(new_job, restart):
    def make(*ending, gets=(0, 10)):
        job = new_job(20, entry("A B", lag=10))
        one, two = job.model("one", 1, "A"), job.model("two", 1, "", "B")
        for time in (0, 10):
            one.put("A", time, [time])
        for time in gets:
            two.get("B", time)
        for verb in ending:
            two.do(verb)
        return job

    return make


def first_get(job):
    job.run()
    return job.models[1].got("B")[0, 0]


def assert_refused(job):
    def state():
        return job.run_folder.resolve(), {p: p.read_bytes() for p in job.folder.glob("*restart*")}

    before, output = state(), job.fail()
    assert "wrote restart.nc, but then not all its ranks exited with 0" in output
    assert all(f"`gridlink oasis {verb} {job.folder}`" in output for verb in ("undo", "confirm"))
    assert state() == before


@pytest.mark.parametrize("how", ["crash_once", "fail"])
@pytest.mark.parametrize("gets", [(0,), (0, 10)], ids=["half way", "at the end"])
def test_a_job_that_fails_after_mpi_finalize_is_repeated_from_its_files(lagged, restart, how, gets):
    before = restart.read_bytes()
    lagged("finalize", how, gets=gets).fail()
    assert_refused(lagged())
    assert cli("oasis", "undo", restart.parent).returncode == 0
    assert restart.read_bytes() == before
    assert first_get(lagged()) == OLD


def test_the_user_may_go_on_although_an_uncoupled_server_failed_at_its_exit(lagged, tmp_path):
    job = lagged()
    server = job.bare_model("server", [[]], coupled=False)
    server.do("finalize")
    server.do("fail")
    job.fail()
    assert_refused(lagged())
    assert cli("oasis", "confirm", tmp_path).returncode == 0
    assert first_get(lagged()) == NEW


def test_a_script_that_brings_the_old_files_again_is_not_refused(lagged, restart):
    before = restart.read_bytes()
    lagged("finalize", "fail").fail()
    restart.write_bytes(before)
    assert first_get(lagged()) == OLD


def test_a_models_wrapper_may_take_the_new_file_while_another_model_still_runs(lagged, tmp_path):
    job = lagged("finalize")
    job.models[1].do("await", ["taken.nc"])
    wrapper = """sh -c '"$0" "$1" && mv restart.nc taken.nc'"""
    job.start(shlex.split(job.mpirun(*job.models, before=lambda n: "" if n else wrapper))).result()
    assert read_file(tmp_path / "taken.nc")["A"].tolist() == [NEW]
    assert not list(tmp_path.glob("*restart*"))


@pytest.fixture
def unconfirmed(tmp_path):
    """A job has changed a.nc and b.nc, made c.nc, and written same.nc as it was."""
    (store := Store(tmp_path / "job/run")).path.mkdir(parents=True)
    for name, value in {"a": OLD, "b": OLD, "same": NEW}.items():
        restarts.stage(store, name, f"{name}.nc", {"A": np.full((1, 1), value)})
    restarts.publish(store, home := tmp_path / "job", "NETCDF3_CLASSIC")
    restarts.confirm(home)
    for name in "abc":
        restarts.stage(store, name, f"{name}.nc", {"A": np.full((1, 1), NEW)})
    restarts.publish(store, home, "NETCDF3_CLASSIC")
    shutil.rmtree(home / "run")
    return home


def values(folder):
    return {path.name: read_file(path)["A"].item() for path in folder.iterdir()}


def test_undo_in_a_copy_of_the_folder_spares_a_file_that_the_user_brought(unconfirmed, tmp_path):
    copy = shutil.copytree(unconfirmed, tmp_path / "copy")
    write_file(copy / "b.nc", A=[7.0])
    with pytest.raises(ConfigError, match=r"wrote a\.nc, c\.nc, but"):
        restarts.admit_job(copy)
    restarts.undo(copy)
    assert values(copy) == {"a.nc": OLD, "b.nc": 7, "same.nc": NEW}
    assert list(restarts.in_doubt(unconfirmed)) == ["a.nc", "b.nc", "c.nc"]


def test_undo_brings_back_a_file_that_a_script_took_away(unconfirmed):
    (unconfirmed / "a.nc").unlink()
    restarts.undo(unconfirmed)
    assert values(unconfirmed) == {"a.nc": OLD, "b.nc": OLD, "same.nc": NEW}


def test_undo_changes_nothing_if_an_old_file_is_gone(unconfirmed):
    (unconfirmed / ".b.nc.old").unlink()
    done = cli("oasis", "undo", unconfirmed)
    assert done.returncode != 0
    assert "no longer has the old b.nc" in done.stderr
    assert list(restarts.in_doubt(unconfirmed)) == ["a.nc", "b.nc", "c.nc"]
