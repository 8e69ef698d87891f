"""An heir takes over the disk of a broker that has lost its lock, and may still be writing."""

import errno
import os
import shutil
import subprocess
import sys
from contextlib import closing, suppress
from itertools import count
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest

from gridlink.broker.disk import FolderDisk
from gridlink.broker.state.blob import Place
from gridlink.broker.storage import takeover
from gridlink.broker.storage.ack_mark import MarkFiles, read_marks
from gridlink.broker.storage.own_disk import OwnDisk
from gridlink.broker.storage.shard_file import Record, encode, read_log
from gridlink.cluster.store.sqlite_store import SqliteStore
from gridlink.config.runfile import load
from gridlink.edits.handover import carry_over
from gridlink.errors import ConfigError
from gridlink.folder import locks
from gridlink.folder.stored_run import was_copied
from gridlink.launch.broker_config import local_config
from gridlink.launch.local import is_alive
from gridlink.wire import heirs
from gridlink.wire.folder import RunFolder, RunManifest, local_address
from gridlink.wire.records import DiskState, Mark
from tests.harness import PATIENCE, Run, cli, wait_until
from tests.support.mishaps import cut_power
from tests.support.stories import Pending, exchange, model, pair, put, read

CHECKPOINTS = {"checkpoint_every": 20}
SYNCED = 'storage.durability = "disk"\n'


def lose_lock(run, name):
    """Make a broker look as one does whose node the file server has cut off."""
    (lock := run.dir / "locks" / f"{name}.lock").replace(held := run.path / f"{name}.lock")
    shutil.copy(held, lock)
    elsewhere = {"host": "a-lost-node", "life": 1, "address": local_address(1)}
    run.folder.post(msgspec.structs.replace(run.folder.card(name), **elsewhere))


def lose_all_nodes(run, links):
    names = list(run.broker_processes())
    cut_power(run, links)
    for name in names:
        lose_lock(run, name)


def numbers(run):
    return {heirs.newest_number(disk) for disk in run.dir.glob("data/*/")}


@pytest.fixture
def paused():
    """Brokers that no lock will lead to any more."""
    processes = []
    yield processes
    for process in filter(is_alive, processes):
        process.kill()


def test_brokers_that_lost_their_locks_and_go_on_cannot_harm_the_next_job(story, paused):
    """They are told to end, and so write their old state, after the next job has saved more."""
    run = story(SYNCED + pair(CHECKPOINTS, CHECKPOINTS, max_behind=8))
    put(ocean := run.puppet("ocean"), 0, 10)
    run.holders("ocean")
    paused += (old := run.broker_processes()).values()
    for name, process in old.items():
        process.suspend()
        lose_lock(run, name)
    ocean.kill()
    put(ocean := run.up().link("ocean"), 0, 10)
    ocean.checkpoint(20)
    put(ocean, 20, 30)
    ocean.abort(), run.down()
    saved = {file: file.read_bytes() for file in run.dir.glob("data/**/*.shard")}

    for process in paused:
        process.terminate(), process.resume()
    wait_until(lambda: not any(map(is_alive, paused)))

    assert {file: file.read_bytes() for file in run.dir.glob("data/**/*.shard")} == saved
    assert run.up().link("ocean").restart_time == 20
    read(run.link("air"), 0, 10, 20, 30)


def test_no_put_that_live_brokers_acknowledge_during_a_takeover_is_lost(story):
    run = story(SYNCED + pair(max_behind=1000))
    ocean, brokers, returned = run.puppet("ocean"), run.broker_processes().values(), []

    def keep_putting():
        for time in range(0, 10_000, 10):
            put(ocean, time)
            returned.append(time)

    putting = Pending(keep_putting)
    wait_until(lambda: len(returned) > 20)
    for disk in run.dir.glob("data/*/"):
        takeover.take_over(disk)
    wait_until(lambda: not any(map(is_alive, brokers)))
    ocean.kill(), putting.exception(PATIENCE)
    read(run.up().link("air"), *returned)


def test_a_broker_that_lost_its_lock_is_not_started_twice_on_its_own_host(story):
    run = story(pair())
    (lock := run.dir / "locks/b1.lock").unlink(), lock.write_text("freed")
    before = run.folder.card("b1")
    assert run.up().folder.card("b1") == before
    with pytest.raises(ConfigError, match="b1 is already running"):
        local_config("b1", run.folder.manifest()).serve(run.folder)


def test_an_heir_waits_for_no_lock_and_its_predecessor_leaves_and_stays_away(story, paused):
    run = story(SYNCED + pair(max_behind=8))
    put(ocean := run.link("ocean", broker="b1"), 0, 10)
    paused.append(old := run.broker_processes()["b1"])
    config = local_config("b1", run.folder.manifest())

    def start(**role):
        orders = msgspec.json.encode(msgspec.structs.replace(config, **role)).decode()
        return run.start([sys.executable, "-m", "gridlink.launch.broker_config", run.dir, orders])

    old.suspend()
    heir = start(is_heir=True)
    wait_until(lambda: any(b.pid == heir.pid and b.state == "up" for b in run.status().brokers))
    old.resume()
    wait_until(lambda: not is_alive(old))
    put(ocean, 20)
    heir.kill()
    assert (again := start(restarts_in=0)).wait() == os.EX_CONFIG and "has taken" in again.output
    assert run.up().folder.card("b1").heir == 1
    read(run.link("air"), 0, 10, 20)


def test_only_an_end_that_may_not_have_been_one_makes_an_heir(story):
    run = story(SYNCED + pair(max_behind=8))
    put(ocean := run.link("ocean"), 0)
    cut_power(run, [ocean])
    put(ocean := run.up().link("ocean"), 10)
    ocean.abort(), run.down()
    for card in run.folder.cards():
        run.folder.post(msgspec.structs.replace(card, host="the-last-job-s-node"))
    put(ocean := run.up().link("ocean"), 20)
    assert numbers(run) == {0}
    for number, time in enumerate((30, 40), 1):
        lose_all_nodes(run, [ocean])
        put(ocean := run.up().link("ocean"), time)
        assert numbers(run) == {number}
    assert {path.stem for path in run.dir.glob("data/*/*")} == {"stamp", "heir-2"}
    read(run.link("air"), 0, 10, 20, 30, 40)


@pytest.fixture
def inherited(story):
    """A stopped run with cuts at 20 and 40, whose steps lie in heirs' folders."""
    run = story("storage.keep_checkpoints = 2\n" + pair(CHECKPOINTS, CHECKPOINTS))
    for cut in (20, 40):
        links = run.link("ocean"), run.link("air")
        exchange(*links, cut - 20, cut - 10)
        for link in links:
            link.checkpoint(cut)
        if cut == 20:
            lose_all_nodes(run, links)
            run.up()
    for link in links:
        link.close()
    run.down()
    assert numbers(run) == {1} and not [*run.dir.glob("data/*/*.shard")]
    return run


def goes_on_at(run, time):
    ocean, air = run.up().link("ocean"), run.link("air")
    assert (ocean.restart_time, air.restart_time) == (time, time)
    exchange(ocean, air, time, time + 10)


def test_a_rewind_finds_an_heir_s_steps(inherited):
    assert cli("rewind", "--dir", inherited.dir, "--to", 20).returncode == 0
    goes_on_at(inherited, 20)


@pytest.fixture
def lost_seed(inherited):
    """The store of a seed that has missed the stop. Its last commit is only in the log."""
    (inherited.dir / "locks/b0.lock").write_text("It did not hear of the stop.")
    lose_lock(inherited, "b0")
    with closing(SqliteStore(inherited.folder.store_file, exclusive=True)) as store:
        assert store.swap("old", None, {"old": b"1"})
        yield store


def test_a_start_leaves_the_records_as_they_are_until_it_takes_them_over(inherited, lost_seed):
    """The seed that has lost its lock would go on writing to a log that had been emptied."""
    lost_seed._dismiss()  # That frees the lock.
    (inherited.dir / "cluster.sqlite-shm").unlink(missing_ok=True)

    def records():
        return {file.name: file.read_bytes() for file in inherited.dir.glob("cluster.sqlite*")}

    before = records()
    carry_over(inherited.spec, inherited.folder, new_cells=False)
    assert records() == before and before["cluster.sqlite-wal"]


def test_a_lost_seed_cannot_undo_a_rewind(inherited, lost_seed):
    before = lost_seed.get("run")
    (inherited.dir / "cluster.sqlite-shm").unlink(missing_ok=True)
    assert cli("rewind", "--dir", inherited.dir, "--to", 20).returncode == 0
    assert not (inherited.dir / "cluster.sqlite-shm").exists()
    assert lost_seed.swap("run", before, {"run": before})
    lost_seed.close()
    goes_on_at(inherited, 20)


def test_an_edit_finds_an_heir_s_steps(inherited, story):
    (run := inherited).file.write_text(run.file.read_text() + model("viewer", reads={"ocean": {}}))
    run.spec = load(run.file)
    goes_on_at(run, 40)
    assert [*run.dir.glob("before-edit-0/data/*/*.shard")]


def test_a_lost_broker_cannot_add_its_old_steps_to_a_run_that_was_edited(story):
    run = story(SYNCED + pair(CHECKPOINTS, CHECKPOINTS))
    exchange(*(links := (run.link("ocean"), run.link("air"))), 0, 10)
    for link in links:
        link.checkpoint(20), link.close()
    run.down()
    (run.dir / "locks/b0.lock").write_text("It did not hear of the stop.")
    lose_lock(run, "b0")
    run.file.write_text(run.file.read_text() + model("viewer", reads={"ocean": {}}))
    run.spec = load(run.file)
    carry_over(run.spec, run.folder, new_cells=False)
    append(FolderDisk(disk := run.folder.data_dir("b0")), 999, 0)
    assert not [*heirs.newest(disk).glob("*.shard")]
    goes_on_at(run, 20)


@pytest.mark.parametrize("how", ["branch", "cp", "tar"])
def test_a_copy_has_an_heir_s_steps(inherited, story, how):
    copy = story(inherited.file.read_text(), up=False)
    command = {
        "branch": f"{sys.executable} -m gridlink branch {copy.dir} --dir run",
        "cp": f"cp -a run {copy.dir}",
        "tar": f"tar c run | tar x -C {copy.path}",
    }[how]
    subprocess.run(command, shell=True, check=True, cwd=inherited.path, timeout=PATIENCE)
    goes_on_at(copy, 40)


@pytest.fixture
def old(tmp_path):
    """The disk of a broker that has begun a log of one record, and goes on writing."""
    folder = RunFolder(tmp_path / "run")
    folder.create(RunManifest(run=Run(tmp_path, pair()).spec))
    folder.data_dir("b0").mkdir(parents=True)
    append(disk := OwnDisk(folder, "b0", folder.run_id), 1, 0)
    return disk


def append(disk, file, index):
    """Write the record with this place in its file. Each takes one block."""
    record, place = Record(DiskState((file, index), {}), b"", {}), Place(file, index * disk.block)
    disk.write("s", *place, encode(record, [], place, disk.block))


def last_record(path):
    disk = FolderDisk(heirs.newest(path))
    return read_log(disk, "s", disk.files()["s"])[-1].state.log_index


@pytest.fixture(params=["links", "no links"])
def file_system(request, monkeypatch):
    def refuse(*_):
        raise OSError(errno.EPERM, "Operation not permitted")

    if request.param == "no links":
        monkeypatch.setattr(os, "link", refuse)


@pytest.mark.usefixtures("file_system")
def test_a_replaced_broker_can_confirm_no_write_and_remove_nothing(old):
    (marks := MarkFiles(old)).write("s", Mark(1, 1, 0, 1), True)
    assert takeover.take_over(path := old.path) == 1
    for write in (lambda: append(old, 1, 1), lambda: append(old, 2, 0)):
        with pytest.raises(OSError):
            write()
    with pytest.raises(OSError):
        old.remove("s", [1])
    marks.write("s", Mark(1, 1, 9, 1), True)
    assert last_record(path)[0] == 1 and read_marks(heirs.newest(path)) == {"s": Mark(1, 1, 0, 1)}


@pytest.mark.usefixtures("file_system")
def test_a_replaced_broker_confirms_no_append_though_its_node_has_cached_the_name(old, monkeypatch):
    """An NFS client keeps a name for a minute, but asks for a file's status after each write."""
    (file,) = old.path.glob("*.shard")
    real_stat = os.stat
    with file.open("rb") as cached:

        def stat_by_cached_name(path, **options):
            return os.fstat(cached.fileno()) if path == str(file) else real_stat(path, **options)

        monkeypatch.setattr(os, "stat", stat_by_cached_name)
        append(old, 1, 1)
        takeover.take_over(old.path)
        with pytest.raises(OSError):
            append(old, 1, 2)


def test_an_heir_that_copies_and_then_crashes_has_every_confirmed_write(old, monkeypatch):
    """Its copy of the log is then the one that counts, and does not grow."""
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(os, "link", Mock(side_effect=PermissionError))
        patch.setattr(os, "replace", Mock(side_effect=KeyboardInterrupt))
        takeover.take_over(old.path)
    assert heirs.newest_number(old.path) == 1 and last_record(old.path) == (1, 0)
    with pytest.raises(OSError):
        append(old, 1, 1)


def test_a_disk_whose_files_have_no_modes_is_taken_over_by_their_names(old, monkeypatch):
    monkeypatch.setattr(os, "chmod", Mock(side_effect=OSError(errno.EOPNOTSUPP, "Not supported")))
    assert takeover.take_over(old.path) == 1 and last_record(old.path) == (1, 0)
    with pytest.raises(OSError):
        append(old, 1, 1)


@pytest.mark.parametrize("code", [errno.ENOSPC, errno.EDQUOT])
def test_a_full_disk_is_taken_over_once_it_has_room(old, monkeypatch, code):
    MarkFiles(old).write("s", Mark(1, 1, 0, 1), True)
    with monkeypatch.context() as patch, pytest.raises(ConfigError, match="Make room"):
        patch.setattr(os, "fsync", Mock(side_effect=OSError(code, os.strerror(code))))
        takeover.take_over(old.path)
    takeover.take_over(old.path)
    assert last_record(old.path) == (1, 0)
    assert read_marks(heirs.newest(old.path)) == {"s": Mark(1, 1, 0, 1)}


STEPS = [(os, "listdir"), (os, "link"), (os, "replace"), (os, "fsync"), (Path, "rename")]


def before_each_step(monkeypatch, action):
    """Call `action` before each step of a takeover, but not before those of `action` itself."""
    busy = []

    def wrap(step):
        def wrapped(*arguments, **options):
            if not busy:
                busy.append(True)
                try:
                    action()
                finally:
                    busy.clear()
            return step(*arguments, **options)

        return wrapped

    for owner, name in STEPS:
        monkeypatch.setattr(owner, name, wrap(getattr(owner, name)))


@pytest.mark.usefixtures("file_system")
def test_an_heir_has_every_write_that_was_confirmed_during_the_takeover(old, monkeypatch):
    confirmed, path = [0], old.path

    def write():
        with suppress(OSError):
            append(old, 1, confirmed[-1] + 1)
            confirmed.append(confirmed[-1] + 1)

    with monkeypatch.context() as patch:
        before_each_step(patch, write)
        takeover.take_over(path)
    assert len(confirmed) > 3 and last_record(path) >= (1, confirmed[-1])


@pytest.mark.usefixtures("file_system")
@pytest.mark.parametrize("at", range(8))
def test_an_heir_has_a_log_though_its_predecessor_sees_no_draft(old, monkeypatch, at):
    """A network file system's cache may hide the draft while the predecessor replaces its log."""
    blind, steps = FolderDisk(path := old.path), count()

    def replace_log():
        if next(steps) == at:
            append(blind, 2, 0), blind.remove("s", [1])

    with monkeypatch.context() as patch:
        before_each_step(patch, replace_log)
        takeover.take_over(path)
    assert next(steps) > at and last_record(path) in [(1, 0), (2, 0)]


@pytest.mark.usefixtures("file_system")
@pytest.mark.parametrize("mishap", ["a crash", "another heir"])
@pytest.mark.parametrize("at", range(11))
def test_a_takeover_that_is_interrupted_loses_nothing(old, monkeypatch, mishap, at):
    steps, path = count(), old.path

    def interrupt():
        if next(steps) == at:
            if mishap == "a crash":
                raise KeyboardInterrupt
            takeover.take_over(path)

    with monkeypatch.context() as patch, suppress(KeyboardInterrupt, ConfigError):
        before_each_step(patch, interrupt)
        takeover.take_over(path)
    assert next(steps) > at and last_record(path) == (1, 0)
    number = takeover.take_over(path)
    assert last_record(path) == (1, 0)
    assert {each.stem for each in path.iterdir()} == {"stamp", f"heir-{number}"}


def test_other_nodes_do_not_take_a_new_broker_for_one_that_has_left(old, monkeypatch):
    """An NFS client empties a file at once, but keeps what is written until it is synced."""
    folder, on_server = RunFolder(old.path.parents[1]), [b""]
    lock = folder.path / "locks/b0.lock"
    monkeypatch.setattr(os, "fsync", lambda _: on_server.append(lock.read_bytes()))
    with locks.claim(folder, "b0"):
        assert on_server[-1]


def test_a_log_that_grows_while_it_is_read_is_not_taken_for_damaged(old):
    append(old, 1, 1)  # Zeros follow it.
    append(old, 1, 2)
    disk, grown = FolderDisk(old.path), []
    read_bytes = disk.read

    def read_and_grow(shard, number, offset, size):
        data = read_bytes(shard, number, offset, size)
        if offset == 3 * old.block and not grown:
            grown.append((append(old, 1, 3), append(old, 1, 4)))
        return data

    disk.read = read_and_grow
    assert len(read_log(disk, "s", {1: 5 * old.block})) == 5


def test_a_run_whose_disks_were_taken_over_does_not_pass_for_a_copy(old):
    assert not was_copied(folder := RunFolder(old.path.parents[1]))
    (file,) = old.path.glob("*.shard")
    (clock := old.path / "clock").touch()
    wait_until(lambda: clock.touch() or clock.stat().st_mtime_ns > file.stat().st_mtime_ns)
    takeover.take_over(old.path)
    assert not was_copied(folder)
