"""Crashes a synced run, and damages its holders' logs."""

import shutil
from contextlib import closing

import msgspec

from gridlink.broker.storage.ack_mark import MarkFiles
from gridlink.broker.storage.own_disk import OwnDisk
from gridlink.broker.storage.shard_file import read_log
from gridlink.cluster.store.sqlite_store import SqliteStore
from gridlink.wire.folder import RunFolder
from tests.harness import wait_until
from tests.support.mishaps import cut_power, stored
from tests.support.stories import pair, put, table, values

SYNCED = table("storage", durability="disk") + table("timeouts", lost=6) + pair(max_behind=8)


def cut_short(run, broker):
    for file in stored(run, broker):
        file.write_bytes(file.read_bytes().partition(values(30).tobytes())[0])


def index(run, broker):
    disk = OwnDisk(RunFolder(run.dir), broker, str)
    return read_log(disk, "b3", disk.files()["b3"])[-1].state.log_index


def mark(run, broker):
    marks = MarkFiles(OwnDisk(run.folder, broker, str)).read()
    return marks.get("b3", ())[1:3]


def recorded_mark(run, _):
    with closing(SqliteStore(run.folder.store_file)) as store:
        marks = store.get("marks/all")
    return tuple(msgspec.msgpack.decode(marks).get("b3", ())[1:3]) if marks else ()


def wipe(run, broker):
    shutil.rmtree(run.folder.data_dir(broker))


def crash(story, bad, spoil, old=True, mark=mark):
    """The ocean has put up to 50, and the old disk has up to 10. Gives the bad disk's broker."""
    run = story(SYNCED, brokers=4)
    ocean = run.link("ocean", broker="b3")
    run.link("air", broker="b0")
    put(ocean, 0, 10)
    holders = list(run.holders("ocean"))
    bad, (other,) = holders.pop(bad), holders
    files = *stored(run, other), *run.folder.data_dir(other).glob("*.acked")
    copy = {file: file.read_bytes() for file in files if old}
    put(ocean, 20, 30)
    before = index(run, other)
    put(ocean, 40, 50)
    wait_until(lambda: mark(run, bad) > before)
    cut_power(run, [ocean])
    for file, content in copy.items():
        file.write_bytes(content)
    spoil(run, bad)
    return run, bad
