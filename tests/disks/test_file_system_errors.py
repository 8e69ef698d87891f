"""An error from the file system proves nothing: no step is given up for one, and no job ends."""

import errno
import os
import shutil
import tempfile
from unittest.mock import Mock, patch

import pytest

from gridlink.broker.disk import FolderDisk
from gridlink.broker.state.blob import Blob, MemoryBudget, Place
from gridlink.broker.storage.ack_mark import read_marks
from gridlink.broker.storage.batch import Batch
from gridlink.config.runfile import parse
from gridlink.errors import ConfigError
from gridlink.folder.stored_run import StoredRun
from gridlink.wire.body import Body
from gridlink.wire.folder import RunFolder, RunManifest
from tests.harness import gridlink_command, wait_until
from tests.support.disks.errors import _FAILS
from tests.support.launch.runs import EVERY_STEP, coupled, reads
from tests.support.stories import pair, put, read

STALE = OSError(errno.ESTALE, "Stale file handle")


@pytest.fixture(params=["ESTALE", "EIO"])
def outage(request, tmp_path, monkeypatch):
    """A call of this fails the next 300 requests of the run's processes, if they live so long."""
    (tmp_path / "sitecustomize.py").write_text(_FAILS.format(getattr(errno, request.param)))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))

    def fail(is_alive):
        (failures := tmp_path / "failures").touch()
        (switch := tmp_path / "outage").touch()
        try:
            wait_until(lambda: failures.stat().st_size > 300 or not is_alive())
        finally:
            switch.unlink()

    return fail


@pytest.fixture
def held(start_run):
    run = start_run(pair(), up=False)
    run.folder.create(RunManifest(run=run.spec))
    run.folder.hold()
    return run.folder


def test_brokers_keep_the_steps_in_their_memory(outage, story):
    run = story(pair(max_behind=20))
    put(run.link("ocean"), 0, 10)
    brokers = run.broker_processes()
    outage(lambda: run.broker_processes() == brokers)
    assert run.broker_processes() == brokers
    read(run.link("air"), 0, 10)


def test_a_supervised_job_goes_on(outage, start_run, tmp_path):
    run = start_run(coupled(), up=False)
    (hold := run.path / "hold-ocean-5").touch()
    command = gridlink_command("run", run.file, "--dir", run.dir)
    supervisor = run.start(command, env={"PYTHONPATH": str(tmp_path)})
    wait_until((run.path / "ocean.0.held").exists)
    outage(lambda: supervisor.alive)
    hold.unlink()
    assert "Waiting up to 120 s for the file system" in supervisor.result()
    assert reads(run, "atmosphere") == EVERY_STEP


def test_a_join_outwaits_a_stale_handle(story):
    run, real, errors = story(pair()), RunFolder.manifest, [STALE] * 3

    def manifest(folder):
        if errors:
            raise errors.pop()
        return real(folder)

    ocean = run.link("ocean")
    with patch.object(RunFolder, "manifest", manifest):
        air = run.link("air")
    put(ocean, 0), read(air, 0)
    assert not errors


@pytest.mark.parametrize("call", ["stat", "fstat"])
def test_a_stale_handle_is_no_removal(held, call):
    with patch.object(os, call, Mock(side_effect=STALE)):
        displacement = held.displacement()
    assert not displacement


def test_a_removal_is_seen_though_it_has_made_the_handle_stale(held):
    shutil.rmtree(held.path)
    with patch.object(os, "fstat", Mock(side_effect=STALE)):
        assert held.removed


def test_a_folder_that_seems_gone_at_one_look_is_not(held):
    answers = [FileNotFoundError(errno.ENOENT, "")] * 2
    real = os.stat

    def stat(*arguments, **keywords):
        if answers:
            raise answers.pop()
        return real(*arguments, **keywords)

    with patch.object(os, "stat", stat):
        assert not held.removed


def test_a_folder_whose_file_system_is_unmounted_is_not_gone(held):
    real, mount_point = os.stat, held.path.parent

    def stat(path, **keywords):
        if str(path).startswith(f"{mount_point}/"):
            raise FileNotFoundError(errno.ENOENT, "")
        return real("/proc" if path == mount_point else path, **keywords)

    with patch.object(os, "stat", stat):
        assert not held.removed


@pytest.mark.parametrize("error", [STALE, PermissionError(errno.EACCES, "")])
def test_a_folder_that_cannot_be_listed_is_not_empty(held, error):
    (held.path / "brokers").mkdir()
    failing = Mock(side_effect=error)
    with patch.multiple(os, listdir=failing, scandir=failing), pytest.raises(type(error)):
        held.brokers()


def test_an_edit_does_not_take_steps_that_it_cannot_read_for_damaged(story):
    run = story(pair())
    put(run.link("ocean"), 0)
    run.down()
    stored = StoredRun(run.folder)
    (placement,) = stored.view.placements.values()
    logs = stored._logs(stored._listed(), placement)
    with patch.object(FolderDisk, "read", side_effect=STALE), pytest.raises(OSError, match="Stale"):
        list(stored._sound(placement.shard, logs))


def test_a_mark_that_cannot_be_read_is_not_passed_over(tmp_path):
    (tmp_path / "b0.acked").symlink_to("/proc/self/mem")
    with pytest.raises(OSError, match="Input/output"):
        read_marks(tmp_path)


@pytest.mark.parametrize("content", [None, b"pie", bytes(5)], ids=["gone", "short", "zeros"])
def test_compaction_copies_nothing_in_place_of_a_blob(tmp_path, content):
    if content:
        (tmp_path / "s.000000001.shard").write_bytes(content)
    blob = Blob(MemoryBudget(0), Body.of(b"piece").digest, 5)
    blob.place = Place(1, 0)
    batch = Batch(FolderDisk(tmp_path), "s", 1)
    batch.add_blobs([blob])
    with pytest.raises(OSError) as raised:
        batch.write()
    assert raised.value.file == 1 and not (tmp_path / "s.000000002.shard").exists()


@pytest.mark.parametrize("content", [None, b"pie"], ids=["gone", "short"])
def test_a_file_is_looked_at_twice_before_its_bytes_count_as_lost(tmp_path, content):
    file = tmp_path / "s.000000001.shard"
    if content:
        file.write_bytes(content)
    with patch("time.sleep", lambda _: file.write_bytes(b"piece")):
        assert FolderDisk(tmp_path).read("s", 1, 0, 5).tobytes() == b"piece"


@pytest.mark.parametrize("part", ["", "data", "data/b1"])
def test_a_folder_in_memory_is_refused_unless_the_run_is_disposable(start_run, monkeypatch, part):
    monkeypatch.delenv("GRIDLINK_DISPOSABLE", raising=False)
    run = start_run(pair(), up=False)
    (run.dir / part).parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as place:
        (run.dir / part).symlink_to(place)
        with pytest.raises(ConfigError, match=r"is in memory .* `storage\.disposable = true`"):
            run.up()
        assert not run.folder.manifest_file.exists()
        run.spec = parse("storage.disposable = true\n" + pair())
        run.up().down()
