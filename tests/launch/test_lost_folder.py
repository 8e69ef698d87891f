"""What `run` inherits or loses: its folder, its locks, and its children's exit statuses."""

import errno
import fcntl
import os
import shutil
import signal
import subprocess
from contextlib import suppress
from types import SimpleNamespace

import psutil
import pytest

from gridlink.errors import ConfigError
from gridlink.launch.local import is_alive
from tests.harness import PATIENCE, cli, gridlink_command, wait_until
from tests.support.launch.runs import EVERY_STEP, coupled, reads
from tests.support.launch.supervising import held_at, supervise


def empty(folder):
    for path in folder.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()


LOSSES = {
    "removed": shutil.rmtree,
    "emptied": empty,
    "moved": lambda folder: folder.rename(folder.with_name("elsewhere")),
}


def family(*parents):
    return [p for parent in parents for p in (parent, *parent.children(recursive=True))]


def files(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@pytest.mark.parametrize("loss", LOSSES)
def test_a_run_that_loses_its_folder_ends_and_leaves_the_next_of_that_name_alone(start_run, loss):
    run = start_run(coupled(checkpoints=True), up=False)
    first = held_at(run, 6)
    processes = family(psutil.Process(first.pid), *run.broker_processes().values())
    try:
        for process in processes:  # So that the second is surely there when they notice.
            process.suspend()
        LOSSES[loss](run.dir)
        run.up().down()
        second = files(run.dir)
        for process in processes:
            with suppress(psutil.NoSuchProcess):  # One that woke earlier may have ended it.
                process.resume()
        assert first.wait() == 1
        assert f"{run.dir} was {'moved' if loss == 'moved' else 'removed'}" in first.output
        assert "Traceback" not in first.output
        wait_until(lambda: not any(map(is_alive, processes)))
    finally:
        for process in filter(is_alive, processes):
            process.kill()
    assert files(run.dir) == second
    (run.path / "hold-ocean-6").unlink()
    assert "ocean 0 begins at 0" in supervise(run).result()
    if loss == "moved":
        resumed = cli("run", run.file, "--dir", run.path / "elsewhere")
        assert resumed.returncode == 0 and "ocean 0 begins at 4" in resumed.stdout
    assert sorted(set(reads(run, "atmosphere"))) == EVERY_STEP


@pytest.mark.parametrize("loss", ["removed", "moved"])
def test_unsupervised_brokers_leave_when_their_folder_goes(start_run, loss):
    run = start_run(coupled())
    processes = family(*run.broker_processes().values())
    try:
        LOSSES[loss](run.dir)
        wait_until(lambda: not any(map(is_alive, processes)))
    finally:
        for process in filter(is_alive, processes):
            process.kill()
    assert not run.dir.exists()


def test_a_rank_that_starts_slowly_does_not_join_the_next_run_of_that_name(start_run):
    slow = "trap '' TERM; touch waiting; until test -e go; do sleep 0.05; done; python"
    text = coupled(ranks=1).replace('"python', f'"{slow}', 1)
    run = start_run(text.replace('ocean 12"', 'ocean 12 2> said; touch ended"'), up=False)
    first = supervise(run)
    wait_until((run.path / "waiting").exists)
    first.pause()
    run.dir.rename(run.path / "elsewhere")
    run.up()
    (run.path / "go").touch()
    try:
        wait_until((run.path / "ended").exists, 30)
    finally:
        first.resume()
        first.wait()
    assert "another run" in (run.path / "said").read_text()


def test_a_crash_is_reported_although_sigchld_was_inherited_as_ignored(start_run):
    run = start_run(coupled(ranks=1).replace('"60s"', '"2s"'), up=False)
    (run.path / "crash-ocean-0-3").touch()
    ended = subprocess.run(
        gridlink_command("run", run.file, "--dir", run.dir),
        preexec_fn=lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN),
        capture_output=True,
        text=True,
        timeout=PATIENCE,
    )
    assert ended.returncode == 1 and "ocean rank 0 exited with status 1" in ended.stderr


@pytest.mark.parametrize("number", [errno.ENOSYS, errno.ENOLCK, 524])
def test_a_file_system_without_locks_is_named(start_run, monkeypatch, number):
    def refuse(*_):
        raise OSError(number, os.strerror(number))

    run = start_run(coupled(), up=False)
    monkeypatch.setattr(fcntl, "fcntl", refuse)
    with pytest.raises(ConfigError, match=f"{run.dir} is on a file system without file locks"):
        run.up()


@pytest.mark.parametrize(
    ("options", "refused"),
    [
        ("localflock", True),
        ("nolock", True),
        ("local_lock=all", True),
        ("nocto", True),
        ("flock", False),
    ],
)
def test_locks_that_other_nodes_cannot_see_are_refused(start_run, monkeypatch, options, refused):
    run = start_run(coupled(), up=False)
    mounts = [
        SimpleNamespace(fstype="lustre", mountpoint="/", opts="rw,localflock"),
        SimpleNamespace(
            fstype="lustre", mountpoint=str(run.path.resolve()), opts=f"rw,{options},lazystatfs"
        ),
    ]
    monkeypatch.setattr(psutil, "disk_partitions", lambda all: mounts)
    if refused:
        with pytest.raises(ConfigError, match=f"mounted with `{options}`"):
            run.up()
    else:
        assert len(run.up().broker_processes()) == 3
