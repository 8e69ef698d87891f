"""A supervisor takes a run with `recover = "together"` back to its last cut by itself."""

import signal

import numpy as np
import psutil
import pytest
import xarray

from tests.harness import gridlink_command, wait_until
from tests.runs import experiment
from tests.runs.experiment import DAY

TEXT = experiment.run_file(8, settings='[storage]\nrecover = "together"')


def supervise(run):
    return run.start(gridlink_command("run", run.file, "--dir", run.dir))


def days(run):
    return np.array([xarray.load_dataset(f).x for f in sorted(run.dir.glob("archive/*.nc"))])


def kill_rank(run, component):
    rank = next(r for r in run.status().ranks if r.component == component)
    psutil.Process(rank.pid).kill()


@pytest.mark.parametrize("fault", ["model", "both copies", "all brokers", "stop", "archiver"])
def test_the_archive_is_that_of_an_unbroken_run(start_run, fault):
    unbroken, run = start_run(TEXT, up=False), start_run(TEXT, up=False)
    supervise(unbroken).result()
    (hold := run.path / f"hold-ocean-{5 * DAY}").touch()
    supervisor = supervise(run)
    wait_until((run.path / f"held-ocean-{5 * DAY}").exists)
    wait_until(lambda: run.status().components[0].restart_time == 4 * DAY)
    wait_until(lambda: len([*run.dir.glob("archive/*.nc")]) == 4)
    if fault == "stop":
        supervisor.popen.send_signal(signal.SIGTERM)
        supervisor.wait()
        supervisor = supervise(run)
    elif fault in ("model", "archiver"):
        kill_rank(run, "ocean" if fault == "model" else fault)
    else:
        victims = run.holders("ocean") if fault == "both copies" else [*run.broker_processes()]
        for name in victims:  # So that none outlives the other for long enough to be copied.
            run.pause_broker(name)
        run.kill_broker(*victims)
    hold.unlink()
    said = supervisor.result()
    assert ("Rewound to t=345600" in said) == (fault != "archiver")
    assert fault != "stop" or "exited" not in said
    assert len(days(unbroken)) == 7
    np.testing.assert_array_equal(days(run), days(unbroken))
