"""An OASIS job is a Gridlink run: its waits are named, tools attach, and models restart."""

import os
import shlex
import sys

import numpy as np
import pytest
import xarray
from numpy.testing import assert_allclose, assert_array_equal

import gridlink
from gridlink.client.admin import last_status
from gridlink.launch.supervision.last_reads import LastReads
from gridlink.wire.folder import RunFolder
from tests.harness import REPOSITORY, cli, wait_until
from tests.support.oasis.jobs import entry, read_file, write_file
from tests.support.oasis.runs import GRID, VALUES, run_file


def is_running(job, component):
    if not (job.run_folder / "run.json").exists():
        return False
    try:
        ranks = gridlink.RunHandle(job.run_folder).status().ranks
    except gridlink.GridlinkError:
        return False
    return any(rank.component == component and rank.state != "absent" for rank in ranks)


def test_a_deadlock_is_named(new_job):
    job = new_job(10, entry("SST TOS"), entry("RAIN PR"))
    job.model("ocean", 3, "SST", "PR").get("PR", 0)
    job.model("air", 3, "RAIN", "TOS").get("TOS", 0)
    said = job.fail()
    assert "Deadlock" in said and 'get("PR", t=0)' in said and 'get("TOS", t=0)' in said


def test_status_names_a_wait_and_a_guest_reads_the_true_grid_to_the_end(new_job):
    job = new_job(30, entry("SST TOS"))
    ocean, air = job.model("ocean", 12, "SST", ranks=2, grid=GRID), job.model("air", 12, "", "TOS")
    ocean.do("await", ["go"])
    for step in range(3):
        ocean.put("SST", 10 * step, VALUES[step])
        air.get("TOS", 10 * step)
    process = job.start()
    wait_until(lambda: is_running(job, "air"))
    status = gridlink.RunHandle(job.run_folder).status
    wait_until(lambda: 'get("TOS", t=0)' in [rank.call for rank in status().ranks])
    globe = gridlink.Grid.rectilinear([0, 360], [-90, 90])
    with gridlink.attach("g", {"s": {"from": "ocean.SST"}}, grid=globe, run=job.run_folder) as link:
        (job.folder / "go").touch()
        wait_until(lambda: sum(rank.state == "closed" for rank in status().ranks) == 3)
        means = [link.get("s", time)["SST"].item() for time in (0, 10, 20)]
        assert LastReads(RunFolder(job.run_folder), 60, until_closed=True).are_due()
        with pytest.raises(gridlink.EndOfStream):
            link.get("s", 30)
    process.result()
    assert_allclose(means, np.average(VALUES[:3], 1, GRID.area * GRID.sea), rtol=1e-12)
    assert_array_equal(air.got("TOS"), VALUES[:3])
    assert "ocean" in cli("report", "--dir", job.run_folder).stdout


def test_brokers_keep_off_the_ranks_cores_and_are_restarted(new_job):
    cores = os.sched_getaffinity(0)
    if len(cores) < 2:
        pytest.skip("needs two cores")
    job = new_job(20, entry("A B"))
    one, two = job.model("one", 12, "A"), job.model("two", 12, "", "B")
    for step in (0, 1):
        one.put("A", 10 * step, VALUES[step])
        one.do("await", ["go"])
        two.get("B", 10 * step)
    process = job.start(
        shlex.split(job.mpirun(one, two, before=lambda _: f"taskset -c {min(cores)}"))
    )
    wait_until(lambda: is_running(job, "two") and two.answers()["get", "B"])
    brokers = [each for each in job.brokers() if "broker_config" in " ".join(each.cmdline())]
    assert brokers and all(min(cores) not in each.cpu_affinity() for each in brokers)
    os.kill(gridlink.RunHandle(job.run_folder).status().brokers[0].pid, 9)
    (job.folder / "go").touch()
    process.result()
    assert_array_equal(two.got("B"), VALUES[:2])


def test_each_machine_starts_a_broker(new_job, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY))
    job = new_job(80, entry("A B", lag=10), head="$NNOREST\nT")
    one, two = job.model("one", 12, "A", ranks=2), job.model("two", 12, "", "B", ranks=2)
    for step, values in enumerate(VALUES):
        one.put("A", 10 * step, values)
        two.get("B", 10 * step)
    command = job.mpirun(one, two, before=lambda rank: f"--host HOST{rank % 3}:2")
    process = job.start([sys.executable, "-m", "tests.support.oasis.apart", command])
    if process.wait() == os.EX_UNAVAILABLE:
        pytest.skip("needs network namespaces")
    process.result()
    assert_array_equal(two.got("B")[1:], VALUES[:-1])
    assert_array_equal(read_file(job.folder / "restart.nc")["A"], VALUES[-1:])
    cards = RunFolder(job.run_folder).cards()
    assert len({card.machine for card in cards}) == len(cards) == 3
    assert not job.brokers()


def test_a_crashed_model_is_restarted_while_the_others_wait_and_the_archive_is_whole(new_job):
    job = new_job(80, entry("SST TOS", lag=10), entry("RAIN PR"))
    write_file(job.folder / "restart.nc", SST=np.zeros(12))
    ocean = job.model("ocean", 12, "SST", "PR", ranks=2, grid=GRID)
    air = job.model("air", 12, "RAIN", "TOS")
    for step, values in enumerate(VALUES):
        air.get("TOS", 10 * step)
        air.put("RAIN", 10 * step, -values)
        ocean.get("PR", 10 * step)
        if step == 6:
            ocean.do("crash_once", rank=1)
        ocean.put("SST", 10 * step, values)
    archiver = '[components.keep]\nranks = 1\ncommand = "gridlink archive"\ninputs.s = "ocean.SST"'
    run_file(job, ocean, air, rest=archiver).result()
    assert (job.folder / "crashed").exists()
    lives = {r.component: r.life for r in last_status(RunFolder(job.folder / "run")).ranks}
    assert lives["ocean"] > lives["air"] == lives["keep"]
    assert_array_equal(ocean.got("PR"), -VALUES)
    assert_array_equal(air.got("TOS")[1:], VALUES[:-1])
    assert_array_equal(read_file(job.folder / "restart.nc")["SST"], VALUES[-1])
    kept = sorted(map(read_file, job.folder.glob("run/archive/*.nc")), key=lambda f: f["time"][0])
    assert_array_equal([f["SST"].ravel()[GRID.sea] for f in kept], air.got("TOS")[:, GRID.sea])
    again = job.gridlink("run", "run.toml", "--dir", "run")
    assert again.wait() == 1 and "give each a new --dir" in again.output


NATIVE = """
inputs.PR = { from = "air.fluxes", fields.PR = "rain" }
[components.air]
ranks = 1
command = "python air.py"
inputs.sea = "ocean.SST"
outputs.fluxes = { every = 10, fields = ["rain"] }
"""
AIR = """
import gridlink
with gridlink.join("air", grid=gridlink.Grid.rectilinear([0, 360], [-90, 90])) as link:
    for t in (0, 10):
        link.put("fluxes", t, {"rain": link.get("sea", t)["SST"]})
"""


def test_a_model_couples_to_a_native_component(new_job):
    job = new_job(20, entry("SST TOS", BLASOLD="3 0"), entry("RAIN PR", BLASNEW="1 1\nCONSTANT 2"))
    ocean = job.model("ocean", 12, "SST", "PR", ranks=2, grid=GRID)
    for step in (0, 1):
        ocean.put("SST", 10 * step, np.where(GRID.sea, VALUES[step], 1e20))
        ocean.get("PR", 10 * step)
    (job.folder / "air.py").write_text(AIR)
    run_file(job, ocean, rest=NATIVE).result()
    means = np.average(VALUES[:2], 1, GRID.area * GRID.sea)
    assert_allclose(ocean.got("PR"), 3 * np.outer(means, GRID.sea) + 2, rtol=1e-12)


def test_beside_a_native_component_no_coupling_time_may_be_left_out(new_job):
    job = new_job(20, entry("SST TOS"), entry("RAIN PR"))
    ocean = job.model("ocean", 12, "SST", "PR", grid=GRID)
    ocean.put("SST", 10, VALUES[0])
    (job.folder / "air.py").write_text(AIR)
    process = run_file(job, ocean, rest=NATIVE)
    assert process.wait() == 1 and "stepped over the coupling time 0" in process.output


@pytest.mark.parametrize(
    ("stages", "grid", "rest", "words"),
    [
        ({"BLASNEW": "2 0"}, GRID, NATIVE, "BLASNEW is not applied for a native component"),
        ({}, None, NATIVE, "grids.nc"),
        ({}, GRID, NATIVE.replace("inputs.PR", "inputs.X"), "add [components.ocean.inputs.PR]"),
        ({}, GRID, NATIVE.replace("inputs.sea", "#"), 'has from = "ocean.SST"'),
    ],
    ids=range(4),
)
def test_what_a_native_component_cannot_be_given_is_refused(new_job, stages, grid, rest, words):
    job = new_job(20, entry("SST TOS", **stages), entry("RAIN PR"))
    process = run_file(job, job.model("ocean", 12, "SST", "PR", grid=grid), rest=rest)
    assert process.wait() == 1
    assert words in process.output and "Traceback" not in process.output


def test_restart_files_change_if_a_model_gave_up_once_and_then_finished(new_job):
    job = new_job(20, entry("A B", lag=10))
    write_file(restart := job.folder / "restart.nc", A=[-1.0])
    one, two = job.model("one", 1, "A"), job.model("two", 1, "", "B")
    two.get("B", 0), two.get("B", 10), one.put("A", 0, [1])
    half = (script := one.scripts[0]).read_text()
    one.put("A", 10, [2])
    (job.folder / "whole").write_text(f"start_mpi\n{script.read_text()}terminate\nfinalize\n")
    script.write_text(f"start_mpi\n{half}terminate\nawait\ngo\ncrash_once\nfinalize\n")
    process = run_file(job, one, two)
    wait_until(lambda: [*job.folder.glob("run/oasis/*unfinished")] or not process.alive)
    (job.folder / "whole").replace(script)
    (job.folder / "go").touch()
    process.result()
    assert (job.folder / "crashed").exists()
    assert read_file(restart)["A"].tolist() == [2]


def test_a_model_runs_alone_beside_a_stand_in_as_the_refusal_of_its_replay_advises(new_job):
    job = new_job(30, entry("SST TOS"))
    air = job.model("air", 12, gets="TOS", grid=GRID)
    for step in range(3):
        air.get("TOS", 10 * step)
    axes = {"lat": np.unique(GRID.lat), "lon": np.unique(GRID.lon)}
    axes["time"] = "time", [0, 10, 20], {"units": "seconds since 2000-01-01"}
    sst = ("time", "lat", "lon"), VALUES[:3].reshape(3, *GRID.shape)
    xarray.Dataset({"SST": sst}, axes).to_netcdf(job.folder / "sst.nc")
    rest = """
        inputs.TOS = { from = "ocean.out", fields.TOS = "SST" }
        [components.ocean]
        ranks = 1
        command = "gridlink stand-in ocean sst.nc"
        outputs.out = { every = "10s", fields = ["SST"] }
    """
    run_file(job, air, rest=rest).result()
    assert_allclose(air.got("TOS"), VALUES[:3] * GRID.sea, rtol=1e-12)
