"""`gridlink demo` at a small fraction of its size, on real brokers."""

import json
import os
import shutil
import subprocess

import netCDF4
import psutil
import pytest

from gridlink.apps.demo.ledger import Ledger
from gridlink.apps.demo.scenario import Scenario
from gridlink.folder import locks
from gridlink.wire.folder import RunFolder
from tests.harness import PATIENCE, cli, gridlink_command, results, wait_until
from tests.support.grids.shapes import REAL_GRIDS
from tests.support.launch.runs import free_seeds, start_machine

SMALL = ("demo", "--full", "--fraction", 0.008, "--step-seconds", 0.01, "--json")

SPOIL_ONE_CELL = """
import sys

if "gridlink.apps.demo" in sys.orig_argv:
    import gridlink

    get = gridlink.Link.get

    def spoiled(link, name, t, *arguments, **options):
        frame = get(link, name, t, *arguments, **options)
        if (link.component, link.rank, name, t) == {where}:
            field = frame["air_temperature"]
            field.data.flat[(~field.mask).argmax() if field.mask.ndim else 0] *= 1 + 1e-9
        return frame

    gridlink.Link.get = spoiled
"""


def passed(done):
    assert done.returncode == 0, done.stderr
    summary = json.loads(done.stdout)
    assert summary["checked_values"] > 0
    assert summary["wrong_values"] == 0
    return summary


@pytest.fixture
def start():
    """Starts a `gridlink` command, and ends it if the test has not."""
    started = []

    def start(*arguments, **options):
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        started.append(subprocess.Popen(gridlink_command(*arguments), **pipes, **options))
        return started[-1]

    yield start
    for process in started:
        if process.poll() is None:
            process.terminate()
            process.communicate(timeout=PATIENCE)


def finish(process):
    output = process.communicate(timeout=PATIENCE)
    return subprocess.CompletedProcess(process.args, process.returncode, *output)


def kill_an_ocean_rank_after_step(demo, directory, step):
    wait_until((directory / "results" / "start").exists)
    scenario = Scenario.load(directory)
    wait_until(lambda: Ledger(directory).gather(scenario, "ocean")["ended"][:, step].all())
    (program,) = (p for p in psutil.Process(demo.pid).children() if "ocean" in p.cmdline())
    program.children()[0].kill()


def test_a_day_is_run_and_archived_and_a_spoiled_archive_is_noticed(tmp_path):
    summary = passed(done := cli(*SMALL, "--steps", 48, "--dir", tmp_path))
    key = (tmp_path / "viewer.url").read_text().strip().split("#")[1]
    assert "viewer.url" in done.stderr and key not in done.stderr + done.stdout
    assert (summary["archive_files"], summary["measured_steps"]) == (2, 48)
    assert summary["conservation_error"] < 1e-13
    assert min(summary[key] for key in ("free_seconds", "rank_cpu_ms", "broker_cpu_ms")) > 0
    assert not locks.running(RunFolder(tmp_path))
    assert "already holds a run" in cli(*SMALL, "--dir", tmp_path).stderr

    with netCDF4.Dataset(tmp_path / "archive" / "atmosphere_2030-01-01.nc", "a") as file:
        file["rain"][0, 3, 4] *= 1 + 1e-9
    report = cli("demo", "--report", "--dir", tmp_path)
    assert report.returncode == 1
    assert "the archive holds 1 wrong values" in report.stderr


@pytest.mark.parametrize("where", [("ocean", 1, "air", 3600), ("viewer", 0, "atmosphere", 3600)])
def test_one_wrong_cell_fails_the_demo(tmp_path, where):
    (tmp_path / "sitecustomize.py").write_text(SPOIL_ONE_CELL.format(where=where))
    environment = os.environ | {"PYTHONPATH": str(tmp_path)}
    done = cli(*SMALL, "--steps", 3, "--dir", tmp_path / "run", env=environment)
    assert done.returncode == 1
    assert f"the {where[0]} read 1 wrong values" in done.stderr
    assert "t=3600" in (tmp_path / "run" / "logs" / f"{where[0]}.log").read_text()


def test_grids_that_do_not_nest_in_the_dense_layout(tmp_path):
    large = ("--size", "large", "--fraction", 0.001, "--layout", "dense", "--steps", 3)
    passed(cli("demo", *large, "--step-seconds", 0.01, "--json", "--dir", tmp_path))


def test_a_killed_model_restarts_from_its_checkpoint(tmp_path, start):
    demo = start(
        *SMALL, "--step-seconds", 0.05, "--steps", 48, "--checkpoint-steps", 8, "--dir", tmp_path
    )
    kill_an_ocean_rank_after_step(demo, tmp_path, 10)
    done = finish(demo)
    assert "the ocean crashed; starting it again" in done.stderr
    assert passed(done)["archive_files"] == 2


def test_without_checkpoints_a_killed_model_ends_the_run_and_is_named(tmp_path, start):
    demo = start(*SMALL, "--steps", 5000, "--checkpoint-steps", 0, "--dir", tmp_path)
    kill_an_ocean_rank_after_step(demo, tmp_path, 2)
    done = finish(demo)
    assert done.returncode == 1
    assert "The ocean failed" in done.stderr
    assert "SIGKILL" in done.stderr
    assert not locks.running(RunFolder(tmp_path))


def test_machines_run_their_shares_and_a_report_needs_all_their_results(tmp_path, start_run):
    directory = tmp_path / "demo"
    assert cli(*SMALL, "--steps", 3, "--prepare", "--dir", directory).returncode == 0
    run, seeds = start_run((directory / "demo.toml").read_text(), up=False), free_seeds()
    disks = [shutil.copytree(directory, run.path / f"disk{index}") for index in range(4)]
    results([start_machine(run, seeds, index, f"{index}/4") for index in range(4)])
    for disk in disks:
        shutil.copytree(disk / "results", directory / "results", dirs_exist_ok=True)
    assert passed(cli("demo", "--report", "--json", "--dir", directory))["measured_steps"] == 0
    assert "give --prepare --hosts" in cli("demo", "--report", "--dir", directory).stdout

    min((directory / "results").glob("atmosphere-*")).unlink()
    report = cli("demo", "--report", "--dir", directory)
    assert report.returncode == 1
    assert "by atmosphere rank 0" in report.stderr


def test_real_grids_pass_by_constants_bounds_and_conservation(tmp_path):
    if not REAL_GRIDS.exists():
        pytest.skip("the real grid files are not here")
    files = ["--ocean-grid", REAL_GRIDS / "cf_orca2_tripolar_votemper.nc"]
    files += ["--atmosphere-grid", REAL_GRIDS / "scrip_ne4np4_pentagons.nc"]
    assert (
        passed(cli(*SMALL, "--steps", 2, *files, "--dir", tmp_path))["conservation_error"] < 1e-12
    )


def test_the_models_run_without_the_archiver_and_the_viewer(tmp_path):
    summary = passed(cli(*SMALL, "--steps", 48, "--no-consumers", "--dir", tmp_path))
    assert summary["archive_files_due"] == 0
    assert list(RunFolder(tmp_path).manifest().run.components) == ["ocean", "atmosphere", "ice"]
