"""What the coordinator relies on, of both stores."""

import contextlib
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

from gridlink.cluster.store.etcd_store import EtcdStore
from gridlink.cluster.store.interface import MAX_WRITES, StoreUnavailable
from gridlink.cluster.store.sqlite_store import SqliteStore, open_copy, take_over
from gridlink.errors import ConfigError
from tests.support.etcd.seeds import alive, eventually, lone_etcd


@pytest.fixture(scope="module")
def etcd_url(tmp_path_factory):
    with lone_etcd(tmp_path_factory.mktemp("etcd")) as url:
        yield url


@pytest.fixture(params=["sqlite", "etcd"])
def open_store(request, tmp_path):
    with contextlib.ExitStack() as stack:

        def open_store():
            if request.param == "sqlite":
                store = SqliteStore(tmp_path / "keys.sqlite")
            else:
                store = EtcdStore([request.getfixturevalue("etcd_url")], tmp_path.name)
            return stack.enter_context(contextlib.closing(store))

        yield open_store


def test_a_swap_writes_all_or_nothing(open_store):
    store = open_store()
    assert store.read_all() == {}
    assert not store.swap("owner", b"a", {"x": b"0"})
    assert store.swap("owner", None, {"owner": b"a", "x": b"1"})
    assert not store.swap("owner", None, {"owner": b"b", "x": b"2"})
    assert not store.swap("owner", b"b", {"x": b"3"})
    assert store.swap("owner", b"a", {"y": b"4"})
    assert open_store().read_all() == {"owner": b"a", "x": b"1", "y": b"4"}


def test_an_empty_value_is_not_an_unset_key(open_store):
    store = open_store()
    assert not store.swap("key", b"", {"key": b"1"})
    assert store.swap("key", None, {"key": b""})
    assert (store.get("key"), store.get("other")) == (b"", None)
    assert not store.swap("key", None, {})
    assert store.swap("key", b"", {})


def test_any_keys_and_bytes_come_back_unchanged(open_store):
    store = open_store()
    written = {}
    for batch in range(6):
        writes = {f"ö/'{batch}/{n}": os.urandom(10_000) for n in range(MAX_WRITES)}
        eventually(lambda writes=writes: store.swap("unset", None, writes))
        written |= writes
    assert eventually(store.read_all) == written


def test_racing_swaps_each_count_once(open_store):
    def count(store):
        won = unsure = 0
        while won < 25:
            try:
                held = store.get("count")
                won += store.swap("count", held, {"count": b"%d" % (int(held or 0) + 1)})
            except StoreUnavailable:
                unsure += 1
        return unsure

    shared = open_store()
    with ThreadPoolExecutor(4) as pool:
        unsure = sum(pool.map(count, [shared, shared, open_store(), open_store()]))
    assert 100 <= int(shared.get("count")) <= 100 + unsure


WRITER = """
import sys
from gridlink.cluster.store.sqlite_store import SqliteStore
store = SqliteStore(sys.argv[1])
for count in range(1, 1_000_000):
    store.swap("unset", None, {"count": b"%d" % count, "ballast": bytes([count % 256]) * 200_000})
    print(count, flush=True)
"""


@pytest.fixture
def busy_writer(tmp_path):
    command = [sys.executable, "-c", WRITER, tmp_path / "keys.sqlite"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True) as writer:
        yield writer
        writer.kill()


def test_a_broker_frozen_while_it_writes_blocks_nobody(busy_writer, tmp_path):
    with contextlib.closing(SqliteStore(tmp_path / "keys.sqlite")) as store:
        for turn in range(30):
            busy_writer.stdout.readline()
            os.killpg(busy_writer.pid, signal.SIGSTOP)
            assert store.swap("unset", None, {"turn": bytes([turn])})
            os.killpg(busy_writer.pid, signal.SIGCONT)


def test_a_killed_broker_loses_no_swap_and_leaves_no_process(busy_writer, tmp_path):
    acknowledged = [int(busy_writer.stdout.readline()) for _ in range(10)][-1]
    [worker] = psutil.Process(busy_writer.pid).children()
    busy_writer.kill()
    eventually(lambda: not alive(worker))
    with contextlib.closing(SqliteStore(tmp_path / "keys.sqlite")) as store:
        keys = store.read_all()
    assert int(keys["count"]) >= acknowledged
    assert keys["ballast"][0] == int(keys["count"]) % 256


def test_a_file_that_is_not_sqlite_is_named_and_kept(tmp_path):
    file = tmp_path / "keys.sqlite"
    file.write_text("something else " * 100)
    with pytest.raises(ConfigError, match=r"keys\.sqlite: the file is damaged"):
        SqliteStore(file)
    assert file.read_text().startswith("something else")


def test_an_exclusive_store_maps_no_file_and_any_store_reads_what_it_left(tmp_path):
    path = tmp_path / "keys.sqlite"
    for number, exclusive in enumerate([True, False, True, False]):
        store = SqliteStore(path, exclusive=exclusive)
        assert store.swap("key", b"%d" % number if number else None, {"key": b"%d" % (number + 1)})
        maps = Path(f"/proc/{store._worker._process.pid}/maps").read_text()
        assert (f"{path}-shm" in maps) != exclusive
        store._dismiss()  # As in a crash, the commit stays in the log.


def test_a_copy_of_a_linked_store_has_the_commits_in_its_log(tmp_path):
    (link := tmp_path / "keys.sqlite").symlink_to(tmp_path / "elsewhere")
    with contextlib.closing(SqliteStore(link)) as store:
        assert store.swap("key", None, {"key": b"1"})
        with open_copy(link) as copy:
            assert copy.read_all() == {"key": b"1"}


def test_a_store_that_was_taken_over_changes_nothing_of_its_heir_s(tmp_path):
    """It has kept its lock, and even a swap that began before it was replaced does no harm."""
    path, replaced = tmp_path / "keys.sqlite", []
    with contextlib.closing(SqliteStore(path, lambda: bool(replaced), exclusive=True)) as old:
        assert old.swap("owner", None, {"owner": b"old", "step": b"1"})
        take_over(path)
        with contextlib.closing(SqliteStore(path, exclusive=True)) as heir:
            assert heir.swap("owner", b"old", {"owner": b"heir"})
        assert old.swap("owner", b"old", {"step": b"2"})
        replaced.append(True)
        with pytest.raises(StoreUnavailable, match="another broker"):
            old.swap("owner", b"old", {"step": b"3"})
    with contextlib.closing(SqliteStore(path)) as store:
        assert store.read_all() == {"owner": b"heir", "step": b"1"}
