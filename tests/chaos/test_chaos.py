"""A few short chaos runs. `make chaos` makes longer ones."""

import os
import re
import subprocess
import sys

import pytest

from tests.chaos import record
from tests.harness import REPOSITORY, wait_until
from tests.support.chaos import chaos, processes_in  # noqa: F401
from tests.support.compiling import need


@pytest.mark.parametrize("seed", [1, 5])
def test_every_promise_holds_through_random_faults(chaos, seed):  # noqa: F811
    assert chaos("--seed", seed, "--faults", 6).wait() == 0


def test_every_promise_holds_on_loopback(chaos, capfd):  # noqa: F811
    assert chaos("--seed", 2, "--faults", 6, "--loopback").wait() == 0
    native = re.search(r"(\d+) puts and (\d+) gets were native", capfd.readouterr().out)
    assert int(native[1]) and int(native[2])


def test_every_promise_holds_on_real_grids(chaos, real_grids):  # noqa: F811
    assert chaos("--seed", 3, "--faults", 3, "--grids", real_grids).wait() == 0


def test_every_promise_holds_with_tls(chaos):  # noqa: F811
    assert chaos("--seed", 4, "--faults", 4, "--tls").wait() == 0


def test_every_promise_holds_for_fortran_models(chaos):  # noqa: F811
    need("gfortran")
    assert chaos("--seed", 6, "--faults", 4, "--fortran", "ice", "river", "viewer").wait() == 0


def test_every_promise_holds_for_large_pieces_and_guests(chaos):  # noqa: F811
    assert chaos("--seed", 7, "--faults", 4, "--bulky", "--guests").wait() == 0


def test_every_promise_holds_where_brokers_take_the_sums(chaos, capfd):  # noqa: F811
    assert chaos("--seed", 9, "--faults", 3, "--dense").wait() == 0
    paths = re.search(r"Regrid workers: (.*)\. Running totals: (.*)", capfd.readouterr().out)
    assert "map.land" in paths[1] and "atmosphere.sea" in paths[2]


def test_every_promise_holds_across_redecompositions(chaos):  # noqa: F811
    kinds = "down_and_redecompose", "kill_broker"
    assert chaos("--seed", 8, "--faults", 3, "--only", *kinds).wait() == 0


def test_every_promise_holds_for_a_reader_that_a_power_cut_may_refuse(chaos):  # noqa: F811
    load = "--gauge", "--durability", "memory", "--loopback"
    assert chaos("--seed", 11, "--faults", 2, *load, "--only", "power_cut").wait() == 0


def test_a_job_that_is_killed_after_one_machines_crash_loses_no_put(chaos):  # noqa: F811
    load = "--gauge", "--durability", "memory", "--loopback"
    assert chaos("--seed", 12, "--faults", 2, *load, "--only", "kill_job").wait() == 0


def supervised(tmp_path, *arguments, kind="supervised"):
    command = [sys.executable, "-m", f"tests.chaos.{kind}", "--faults", "4", *arguments]
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    return subprocess.run(command, cwd=REPOSITORY, env=environment, capture_output=True, text=True)


def test_a_supervised_run_goes_on_through_random_kills(tmp_path):
    assert supervised(tmp_path).returncode == 0


def test_a_supervised_run_ends_in_good_order_through_a_fault(tmp_path):
    assert supervised(tmp_path, "--endings", "--faults", "2").returncode == 0


def test_inexact_models_that_recover_together_never_mix_two_versions(tmp_path):
    done = supervised(tmp_path, "--together", "--days", "60", kind="rewinds")
    assert done.returncode == 0, done.stdout + done.stderr


def test_a_supervised_run_that_ends_is_a_breach(tmp_path):
    assert "BREACH: a supervisor has ended" in supervised(tmp_path, "--restarts", "0").stderr


def test_a_chaos_run_that_is_killed_takes_its_cluster_along(chaos, tmp_path):  # noqa: F811
    run = chaos("--seconds", 600, "--only", "pause_machine")
    wait_until(lambda: record.read_progress(tmp_path / "records", "viewer", 0).step > 0)
    assert len(processes_in(tmp_path)) > 20
    run.kill()
    wait_until(lambda: not processes_in(tmp_path))
