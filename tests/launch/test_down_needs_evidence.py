"""`down` exits with 0 only when every acknowledged put is known to be on two disks."""

import errno
import shutil
import signal
import stat

import pytest

import gridlink
from gridlink.client import admin
from gridlink.launch import local
from tests.harness import PATIENCE, cli, gridlink_command, results, wait_until
from tests.support.launch.jobs_apart import Job, start
from tests.support.stories import GRID, pair, put, read

_TRICKLING = """
import os, time

def trickling(call):
    def wrapper(file):
        path = os.readlink(f"/proc/self/fd/{file}")
        while "/data/" in path and os.path.exists(marker := path.split("/data/")[0] + "/slow"):
            with open(marker, "ab") as ticks, open(f"{path}/other.1.shard", "ab") as other:
                ticks.write(b"."), other.write(b".")
            time.sleep(0.05)
        return call(file)
    return lambda file: (wrapper if os.path.isdir(f"/proc/self/fd/{file}") else call)(file)

os.fsync = trickling(os.fsync)
"""


def with_puts(start_run, **options):
    run = start_run(pair(), **options)
    with run.join("ocean", grid=GRID) as ocean:
        put(ocean, 0, 10)
    return run


def test_brokers_that_are_still_writing_are_not_killed(start_run, tmp_path, monkeypatch, caplog):
    (tmp_path / "sitecustomize.py").write_text(_TRICKLING)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    run = with_puts(start_run)
    (slow := run.dir / "slow").touch()
    monkeypatch.setattr(local, "STOP_TIMEOUT", 3)

    def unanswered(*_, **__):
        raise gridlink.Timeout("No coordinator has answered.")

    monkeypatch.setattr(admin, "stop", unanswered)
    script = f"until [ $(stat -c %s {slow}) -gt 400 ]; do sleep 0.1; done; rm {slow}"
    run.start(["sh", "-c", script])
    with pytest.raises(gridlink.NotSaved, match="not in good order"):
        run.down()
    assert "Killing" not in caplog.text and not slow.exists()


def test_down_fails_if_the_brokers_died_with_steps_in_their_memory(start_run):
    run = with_puts(start_run)
    run.kill_broker("b0", "b1", "b2")
    for _ in range(2):
        down = cli("down", "--dir", run.dir)
        assert down.returncode == 1 and "may be lost" in down.stderr


def test_a_second_down_goes_by_the_disks(start_run):
    run = with_puts(start_run)
    holder = run.holders("ocean")[0]
    run.down()
    run.down()
    shutil.rmtree(run.folder.data_dir(holder))
    with pytest.raises(gridlink.NotSaved, match="fewer than two disks"):
        run.down()


def test_down_on_a_machine_that_sat_this_job_out_stops_the_run(start_run):
    job = Job(run := start_run(pair(), up=False))
    job.stop()
    brokers = [start(run, job.seeds, index) for index in range(3)]
    wait_until(lambda: not job.folder.stopped_file.exists())
    pids = {broker.pid for broker in brokers}
    wait_until(lambda: pids <= {b.pid for b in admin.status(job.folder, PATIENCE).brokers})
    assert cli("down", "--dir", run.path / "disk3").returncode == 0
    results(brokers)


def test_an_earlier_stop_does_not_count_while_a_seed_runs(start_run):
    job = Job(run := start_run(pair(), up=False))
    job.stop()
    seed = start(run, job.seeds, 0)
    wait_until(lambda: job.folder.card("m0").pid == seed.pid)
    down = cli("down", "--dir", run.path / "disk3")
    assert down.returncode == 1 and "others may" in down.stderr
    seed.kill()
    seed.wait()
    assert cli("down", "--dir", run.path / "disk3").returncode == 0


def test_a_full_disk_does_not_keep_the_brokers_running(start_run, monkeypatch):
    run = with_puts(start_run)

    def full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(admin, "write_whole", full)
    run.down()
    assert not run.broker_processes()


def test_an_interrupted_start_leaves_the_run_ready_for_an_edit(start_run, monkeypatch):
    run = with_puts(start_run)
    run.down()
    real = local.await_brokers

    def interrupted(*arguments):
        real(*arguments)
        run.holders("ocean")
        signal.raise_signal(signal.SIGINT)

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(local, "await_brokers", interrupted)
        run.up()
    assert not run.broker_processes()
    local.up(run.spec, run.folder, redecompose=True)
    with run.join("ocean", grid=GRID), run.join("air", grid=GRID) as air:
        read(air, 0, 10)


def test_no_other_user_can_open_the_locks(start_run):
    run = start_run(pair(), up=False)
    run.dir.mkdir()
    (run.dir / "launch.lock").touch(0o644)
    run.file.write_text(pair(ocean={"command": "true", "optional": True}, air={"optional": True}))
    assert cli("run", run.file, "--dir", run.dir, umask=0o022).returncode == 0
    modes = [stat.S_IMODE(file.stat().st_mode) for file in run.dir.rglob("*.lock")]
    assert modes == [0o600] * 5


def test_up_returns_with_its_standard_input_closed(start_run):
    run = start_run(pair(), up=False)
    command = ["sh", "-c", 'exec "$@" <&-', "sh", *gridlink_command("up", run.file)]
    assert run.start(command).wait() == 0
    run.down()


def test_check_compares_the_file_with_the_run_of_the_environment(start_run, monkeypatch):
    run = start_run(pair(), up=False)
    monkeypatch.setenv("GRIDLINK_RUN", str(run.dir))
    assert cli("check", run.file).returncode == 0
    run.up().down()
    run.file.write_text('run.start = "2000-01-01"\n' + pair())
    assert (done := cli("check", run.file)).returncode == 1 and "start" in done.stderr
    monkeypatch.delenv("GRIDLINK_RUN")
    assert cli("check", run.file).returncode == 0
