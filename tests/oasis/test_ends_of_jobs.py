"""However a job ends, the next begins from one whole set of restart files."""

import os
import shlex

import numpy as np
import pytest

from gridlink import ConfigError
from gridlink.oasis import restarts
from gridlink.oasis.roles import Store
from tests.harness import wait_until
from tests.support.oasis.jobs import entry, read_file, write_file
from tests.support.oasis.runs import GRID, VALUES, run_file

ZEROS = "$NNOREST\nT"


def die_replacing(home, monkeypatch, at):
    """A job dies as it comes to give a file this name. It began with no b.nc."""
    (store := Store(home / "run")).path.mkdir(parents=True)
    for name in "abc":
        restarts.stage(store, name, f"{name}.nc", {"A": np.ones((1, 1))})
    for name in "ac":
        write_file(home / f"{name}.nc", A=[5.0])
    replace = os.replace

    def dying(source, target):
        if os.path.basename(target) == at:
            raise SystemExit
        replace(source, target)

    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(os, "replace", dying)
        restarts.publish(store, home, "NETCDF3_CLASSIC")


def values(home):
    return {path.stem: read_file(path)["A"].item() for path in home.glob("?.nc")}


@pytest.mark.parametrize("at", ["a.nc", "b.nc", ".c.nc.old", "c.nc"])
@pytest.mark.parametrize("brought", ["abc", "a", "b"])
def test_files_that_were_brought_since_a_crash_stay(tmp_path, monkeypatch, at, brought):
    die_replacing(tmp_path, monkeypatch, at)
    for name in brought:
        write_file(tmp_path / f"{name}.nc", A=[7.0])
    restarts.admit_job(tmp_path)
    assert values(tmp_path) == {"a": 5, "c": 5} | dict.fromkeys(brought, 7)


def test_files_that_were_removed_since_a_crash_stay_away(tmp_path, monkeypatch):
    die_replacing(tmp_path, monkeypatch, ".c.nc.old")
    for path in tmp_path.glob("?.nc"):
        path.unlink()
    restarts.admit_job(tmp_path)
    assert values(tmp_path) == {}


def test_files_that_may_be_the_users_or_the_dead_jobs_are_refused(tmp_path, monkeypatch):
    die_replacing(tmp_path, monkeypatch, ".c.nc.old")
    write_file(tmp_path / "c.nc", A=[7.0])
    with pytest.raises(ConfigError, match=r"wrote a\.nc, b\.nc, but"):
        restarts.admit_job(tmp_path)
    assert values(tmp_path) == {"a": 1, "b": 1, "c": 7}


def test_a_second_job_in_the_folder_is_refused_while_the_first_runs(new_job, tmp_path):
    job = new_job(10, entry("A B", lag=10), head=ZEROS)
    first, second = job.model("first", 1, "A", "B"), job.model("second", 1, "A", "B")
    first.do("touch", ["begun"]), first.do("await", ["go"])
    first.put("A", 0, [1]), second.put("A", 0, [2])
    running = job.start(shlex.split(job.mpirun(first)))
    wait_until(lambda: (tmp_path / "begun").exists() or not running.alive)
    refused = job.start(shlex.split(job.mpirun(second)))
    assert refused.wait() != 0 and "has yet to write its restart files" in refused.output
    (tmp_path / "go").touch()
    running.result()
    assert read_file(tmp_path / "restart.nc")["A"].item() == 1


@pytest.mark.parametrize("joins", [True, False])
def test_a_model_that_stops_with_0_fails_the_job_and_no_file_changes(new_job, tmp_path, joins):
    job = new_job(10, entry("A B", lag=10), entry("C D", lag=10), head=ZEROS)
    one, two = job.model("one", 1, "A", "B"), job.model("two", 1, "C", "D")
    one.get("B", 0), one.put("A", 0, [1]), two.do("stop")
    again = "" if joins else "test -e two.0.out || "
    (tmp_path / "run.toml").write_text(
        "storage.disposable = true\n"
        f'[components.one]\noasis = true\nranks = 1\ncommand = "{job.mpirun(one)}"\n'
        f'[components.two]\noasis = true\nranks = 1\ncommand = "{again}{job.mpirun(two)} || true"\n'
    )
    process = job.gridlink("run", "run.toml", "--restarts", "0")
    assert process.wait() == 1
    assert ("had not ended" if joins else "had not joined") in process.output
    assert "optional" not in process.output
    assert not (tmp_path / "restart.nc").exists()


def test_restart_files_do_not_wait_for_a_viewer_that_stays(new_job, tmp_path):
    job = new_job(10, entry("A B", lag=10), head=ZEROS)
    one = job.model("one", 12, "A", "B", grid=GRID)
    one.get("B", 0), one.put("A", 0, VALUES[0])
    viewer = (
        '[components.v]\nranks = 1\ncommand = "gridlink view --stay --port 0"\ninputs.a = "one.A"'
    )
    process = run_file(job, one, rest=viewer)
    wait_until(lambda: "The job has ended" in process.output or not process.alive)
    assert read_file(tmp_path / "restart.nc")["A"].ravel().tolist() == VALUES[0].tolist()
    write_file(tmp_path / "restart.nc", A=VALUES[1])
    process.popen.terminate()
    process.result()
    assert read_file(tmp_path / "restart.nc")["A"].tolist() == VALUES[1].tolist()


READER = """
import gridlink
with gridlink.join("native", grid=gridlink.Grid.rectilinear([0, 360], [-90, 90])) as link:
    link.get("a", 0)
print(1, file=open("native.ends", "a"))
"""


def test_readers_that_have_finished_are_not_run_again_after_a_late_crash(new_job, tmp_path):
    job = new_job(10, entry("A B"))
    one, two = job.model("one", 12, "A", grid=GRID), job.model("two", 12, "", "B")
    one.put("A", 0, VALUES[0]), one.do("finalize")
    one.do("await", ["two.ends"]), one.do("await", ["native.ends"]), one.do("crash_once")
    two.get("B", 0), two.do("finalize"), two.do("touch", ["two.ends"])
    (tmp_path / "reader.py").write_text(READER)
    native = '[components.native]\nranks = 1\ncommand = "python reader.py"\ninputs.a = "one.A"'
    run_file(job, one, two, rest=native).result()
    assert (tmp_path / "crashed").exists()
    assert [len(path.read_text().split()) for path in tmp_path.glob("*.ends")] == [1, 1]


def test_a_wait_for_a_hung_model_ends_at_the_run_files_limit(new_job):
    job = new_job(10, entry("A B"))
    one, two = job.model("one", 1, "A"), job.model("two", 1, "", "B")
    one.do("touch", ["joined"]), one.do("await", ["never"])
    two.do("await", ["joined"]), two.get("B", 0)
    process = run_file(job, one, two, rest='[timeouts]\nstalled = "2s"', options=["--restarts=0"])
    assert process.wait() == 1 and "PeerStalled" in process.output


HEAT = """
inputs.B = { from = "air.fluxes", fields.B = "heat", areas = "model", normalize = "cell" }
[components.air]
ranks = 1
command = "python air.py"
outputs.fluxes = { every = 10, fields = ["heat"] }
"""
AIR = """
import gridlink
with gridlink.join("air", grid=gridlink.Grid.rectilinear([0, 360], [-90, 90])) as link:
    link.put("fluxes", 0, {"heat": [[100.0]]})
"""


def test_a_native_flux_is_conserved_by_the_areas_of_areas_nc(new_job, tmp_path):
    ratios = np.repeat([1.1, 1, 0.95], 4)
    write_file(tmp_path / "areas.nc", **{"g.srf": (GRID.area * ratios * 6371e3**2).reshape(3, 4)})
    job = new_job(10, entry("A B"))
    (sea := job.model("sea", 12, "", "B", grid=GRID)).get("B", 0)
    (tmp_path / "air.py").write_text(AIR)
    run_file(job, sea, rest=HEAT).result()
    np.testing.assert_allclose(sea.got("B")[0], 100 / ratios * GRID.sea, rtol=1e-9)
