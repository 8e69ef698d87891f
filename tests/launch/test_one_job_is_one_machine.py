"""A scheduler ends all of a job's brokers at once, so two machines must have written its puts."""

from concurrent.futures import FIRST_COMPLETED, wait
from contextlib import suppress
from resource import RLIM_INFINITY, RLIMIT_FSIZE

import numpy as np
import pytest

from gridlink import Grid
from gridlink.client import admin
from tests.harness import PATIENCE, wait_until
from tests.support.launch.runs import coupled
from tests.support.slurm.cluster import submit  # noqa: F401
from tests.support.stories import GRID, Pending, check, exchange, pair, put, read


@pytest.mark.parametrize("variable", ["SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID", "FLUX_JOB_ID"])
@pytest.mark.parametrize("durability", ["auto", "memory"])
def test_puts_outlive_all_the_brokers_of_a_job(start_run, monkeypatch, variable, durability):
    monkeypatch.setenv(variable, "17")
    run = start_run(f'storage.durability = "{durability}"\n' + pair())
    put(run.join("ocean", grid=GRID), 0, 10)
    for name in (brokers := list(run.broker_processes())):
        run.pause_broker(name)
    run.kill_broker(*brokers)
    run.up()
    with run.join("ocean", grid=GRID) as ocean, run.join("air", grid=GRID) as air:
        assert ocean.next_time("out") == 20
        for t in (0, 10):
            check(air.get("ocean", t), t)


@pytest.mark.parametrize("crashed", [0, 1], ids=["near", "far"])
def test_a_killed_job_that_lost_one_machines_cache_has_every_put(start_run, monkeypatch, crashed):
    monkeypatch.setenv("PBS_JOBID", "17.server")
    run = start_run(pair(every=1000, reduce="mean"))
    ocean, _ = run.join("ocean", grid=GRID), run.join("air", grid=GRID)
    put(ocean, *range(0, 900, 10))
    holder = run.holders("ocean")[crashed]
    for name in (brokers := list(run.broker_processes())):
        run.pause_broker(name)
    run.kill_broker(*brokers)
    files = list(run.folder.data_dir(holder).rglob("*.puts"))
    assert files
    for file in files:
        file.unlink()
    run.up()
    with run.join("ocean", grid=GRID) as ocean, run.join("air", grid=GRID) as air:
        assert ocean.next_time("out") == 900
        put(ocean, *range(900, 1010, 10))
        frame = air.get("ocean", 1000)
        check(frame, sum(frame.window) / 2)
    run.down()
    assert not list(run.dir.rglob("*.puts"))


@pytest.mark.parametrize("crashed", [0, 1], ids=["near", "far"])
def test_files_of_puts_become_the_copy_that_is_kept_for_a_checkpoint(
    start_run, monkeypatch, crashed
):
    monkeypatch.setenv("PBS_JOBID", "17.server")
    run = start_run(pair({}, {"checkpoint_every": 10_000}))
    grid = Grid.rectilinear(np.linspace(0, 360, 361), np.linspace(-90, 90, 181))
    ocean, air = run.join("ocean", grid=grid), run.join("air", grid=grid)
    times = range(0, 400, 10)
    for time in times:
        ocean.put("out", time, {"x": np.full(grid.shape, float(time))})
        air.get("ocean", time)
    for holder in (holders := run.holders("ocean")):
        disk = run.folder.data_dir(holder)
        wait_until(lambda disk=disk: any(map(_is_a_file_of_puts, disk.rglob("*.shard"))))
    for name in (brokers := list(run.broker_processes())):
        run.pause_broker(name)
    run.kill_broker(*brokers)
    for file in list(run.folder.data_dir(holders[crashed]).rglob("*.puts")):
        file.unlink()
    run.up()
    with run.join("ocean", grid=grid), run.join("air", grid=grid) as air:
        for time in times:
            np.testing.assert_allclose(air.get("ocean", time)["x"], time)


def _is_a_file_of_puts(file):
    with suppress(FileNotFoundError), file.open("rb") as opened:
        return b"ocean" in (head := opened.read(64)) and not head.startswith(b"GRIDLINK")


def test_a_run_that_recovers_together_is_not_synced(start_run, monkeypatch):
    monkeypatch.setenv("PBS_JOBID", "17.server")
    every = {"checkpoint_every": 100}
    run = start_run('storage.recover = "together"\n' + pair(every, every))
    put(run.join("ocean", grid=GRID), 0)
    assert [p.durable for p in admin.browse(run.folder, PATIENCE).placements.values()] == [False]


def test_a_jobs_calls_outwait_a_file_system_that_takes_no_writes(start_run, monkeypatch):
    monkeypatch.setenv("SLURM_JOB_ID", "17")
    run = start_run('timeouts.lost = "4s"\n' + pair())
    ocean, air = (run.join(name, grid=GRID) for name in ("ocean", "air"))
    exchange(ocean, air, 0)
    for broker in (brokers := run.broker_processes().values()):
        broker.rlimit(RLIMIT_FSIZE, (0, RLIM_INFINITY))
    calls = Pending(put, ocean, 10), Pending(read, air, 10)
    assert not wait(calls, 3 * run.spec.lost, FIRST_COMPLETED).done
    for broker in brokers:
        broker.rlimit(RLIMIT_FSIZE, (RLIM_INFINITY, RLIM_INFINITY))
    for call in calls:
        call.result(PATIENCE)


def test_a_killed_srun_loses_no_put(start_run, submit):  # noqa: F811
    run = start_run(coupled(checkpoints=True, ranks=1), up=False)
    (run.path / "hold-ocean-7").touch()
    steer = """
        until [ -e ocean.0.held ]; do sleep 0.1; done
        for pid in $(ip netns pids node1); do
            [ "$(cat /proc/$pid/comm)" = srun ] && grep -q slurm.node /proc/$pid/cmdline && break
        done
        kill -KILL $pid
        while squeue --noheader --jobs=1 --states=running | grep -q .; do sleep 0.1; done
        exit
    """
    submit(run, steer=steer).result()
    run.up().holders("ocean")
    assert [r.outputs for r in run.status().ranks if r.component == "ocean"] == [{"state": 7}]
