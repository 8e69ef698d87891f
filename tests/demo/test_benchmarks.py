"""The benchmarks run and find no wrong value. Their speed is not judged here."""

import json
import os
import re
import subprocess
import sys

import numpy as np
import pytest

from benchmarks import compare, grids
from benchmarks.result import Result
from benchmarks.workload import WARM_UP, Workload
from gridlink.apps.demo.lattice import Lattice
from tests.harness import PATIENCE, REPOSITORY
from tests.support.compiling import need

TINY = (
    "--ocean-ranks 3 --atmosphere-ranks 4 --ocean-grid 50x28 --atmosphere-grid 12x9 "
    "--ranks-per-machine 2 --fields 3 --steps 2"
)


def printed_by(command, **environment):
    done = subprocess.run(
        [sys.executable, "-m", *f"benchmarks.{command}".split()],
        cwd=REPOSITORY,
        env=os.environ | environment,
        capture_output=True,
        text=True,
        timeout=PATIENCE,
    )
    assert done.returncode == 0, done.stderr
    return done.stdout


@pytest.mark.parametrize(
    "command",
    [
        "exchange --land --invalid --dtype float32 --delivery direct",
        "exchange --layout dense --delivery bundled --no-wait --out",
        "exchange --behind 3",
        "exchange --levels 3 --invalid --dtype mixed --layout columns",
        "floor",
        "floor --layout dense --delivery bundled",
    ],
)
def test_a_tiny_case_is_measured_with_no_wrong_value(command):
    result = json.loads(printed_by(f"{command} {TINY} --json"))
    assert result["wrong_values"] == 0
    assert result["p99_ms"] >= result["p50_ms"] > 0


@pytest.mark.parametrize("kind", grids.KINDS)
def test_a_grid_made_in_code_covers_its_part_of_the_sphere_and_is_exchanged(kind):
    south = np.radians(80 if kind == "tripolar" else 90)
    area = grids.KINDS[kind](Lattice(60, 120), False).area.sum()
    assert area == pytest.approx(2 * np.pi * (1 + np.sin(south)), rel=1e-4)
    result = json.loads(printed_by(f"exchange {TINY} --land --ocean-grid {kind}:50x28 --json"))
    assert result["wrong_values"] == 0


def test_the_whole_job_is_measured():
    result = json.loads(printed_by("whole_job --scale cores --steps 1 --ranks-per-machine 8"))
    assert (result["ranks"], result["brokers"]) == (29, 4)
    assert result["step_ms"] > 0
    assert result["ranks_processor_ms"] > 0


SMALL_DEMO = "--fraction 0.008 --step-seconds 0.01"
CRITICAL_PATH = "critical_path --ranks 2 1 1 --rows 12 --steps 3 --work-ms 1"
OTHERS = {
    "bindings --repeats 1 --case thin --steps 8": ("thin Fortran", "cc", "gfortran"),
    "broker_memory --machines 5 --steps 2 --step-seconds 0.01": ('"peak_mib"',),
    "columns --size small --repeats 2": ("small stations step",),
    f"combining {TINY}": ("merged / parts",),
    f"compare overhead --runs 1 --steps 2 {SMALL_DEMO}": ("overhead: brokers' processor",),
    "disk --steps 20 --checkpoint 5": ("checkpoint ms",),
    "ensemble --members 3 --ranks 2 --rows 8 --steps 48": (
        r'"members": 3,.*share": (1|0.\d*[1-9])',
    ),
    "failover --fault killed --fraction 0.1 --step-seconds 0.2 --gap 40": ("then its partner",),
    "idle --seconds 0.1": ("coordinator +broker", "etcd", "taskset"),
    "large_node --ranks 2 --cells 2000 --whole 220000 --steps 2 --budget --maps --archivers 2": (
        "a rank's peak",
        "an archiver rank's largest peak",
    ),
    f"methods {TINY}": ("spread / strays",),
    "oasis --ranks 1 --steps 12 --repeats 1": ("one group: Gridlink", "mpirun", "mpif90"),
    f"rewind --between 3 {SMALL_DEMO}": ("Exchange after",),
    "root_cause 0.001": ("dead rank .* ocean rank 2, which has no process",),
    "scale_coordinator --machines 80 --ranks 3": (r"\nend .*\nits news .*\nresumed start",),
    "scale_crowd --fraction 0.012 --steps 4 --step-seconds 0.5": ("840 values checked, 0 wrong",),
    "stalls reader-crash model-crash --fraction 0.01 --stalled 900": (r"model-crash +\d",),
    "weights orders --pairs 1": ("regular to cube, nearest",),
    "wide put --runs 1": ("A synced put",),
    f"working --steps 6 {SMALL_DEMO}": ('"steps":6,.*"checked_values":[1-9].*"wrong_values":0',),
    f"working deferred --steps 6 {SMALL_DEMO}": ('"steps":6,',),
}
"""What each prints once its own checks have passed, and then the programs that it needs."""


@pytest.mark.parametrize("command", OTHERS, ids=lambda command: command.split()[0])
def test_a_benchmark_runs_to_its_end_at_a_tiny_size(command):
    printed, *programs = OTHERS[command]
    need(*programs)
    mpi = "ALLOW_RUN_AS_ROOT", "ALLOW_RUN_AS_ROOT_CONFIRM", "MCA_rmaps_base_oversubscribe"
    assert re.search(printed, printed_by(command, **{f"OMPI_{name}": "1" for name in mpi}))


def test_no_benchmark_is_left_out_but_the_one_of_other_couplers():
    folder = REPOSITORY / "benchmarks"
    programs = [file for file in folder.glob("*.py") if '"__main__"' in file.read_text()]
    programs += [file.parent for file in folder.glob("*/__main__.py")]
    here = {"critical_path", "exchange", "floor", "rank_memory", "whole_job"}
    here |= {command.split()[0] for command in OTHERS}
    in_test_scale_benchmarks = {"scale", "scale_namespaces", "scale_rank"}
    left = {path.stem for path in programs} - here - in_test_scale_benchmarks
    assert left - {"rank_memory_model"} == {"peers"}


SPOIL_ONE_PUT = """
import gridlink

put = gridlink.Link.put

def spoiled(link, name, t, fields, wait):
    if (name, t) == ("winds", 3600):
        fields["f5"] *= 1 + 1e-9
    return put(link, name, t, fields, wait)

gridlink.Link.put = spoiled
"""


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="each of four ranks needs a core")
def test_the_critical_path_checks_every_value(tmp_path):
    result = json.loads(printed_by(CRITICAL_PATH))
    sea, air = 48 * 96, 12 * 24
    assert result["checked_values"] == 13 * (22 * sea + 22 * air + 10 * sea)
    assert result["wrong_values"] == 0
    (tmp_path / "sitecustomize.py").write_text(SPOIL_ONE_PUT)
    with pytest.raises(AssertionError, match="values were wrong"):
        printed_by(CRITICAL_PATH, PYTHONPATH=str(tmp_path))


def test_a_comparison_gives_medians_ranges_and_ratios():
    ours, theirs = ([{"step_ms": ms} for ms in runs] for runs in ([30, 90, 40], [60, 60, 100]))
    expected = ["job: step, ms", "40 (30–90)", "60 (60–100)", "0.667 (0.4–1.5)"]
    assert compare.rows("job", ours, theirs) == [expected]


def test_the_memory_of_ranks_that_start_on_their_own_is_measured():
    lines = printed_by(f"rank_memory land {TINY}").splitlines()
    assert [line.split(":")[0] for line in lines] == ["ocean", "atmosphere"]


def test_an_exchange_lasts_from_the_first_start_to_the_last_end():
    spans = np.zeros((2, WARM_UP + 1, 2))
    spans[:, -1] = [[10.000, 10.002], [10.001, 10.005]]
    assert Result.of("test", Workload(), spans, 0).p50_ms == 5


def test_a_wrong_value_fails_a_benchmark():
    with pytest.raises(SystemExit, match="1 values were wrong"):
        Result.of("test", Workload(), np.zeros((1, WARM_UP + 1, 2)), 1).show(as_json=True)
