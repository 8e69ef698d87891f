"""What befalls a run's machines: damage to their disks, and the loss of power."""

import os
from contextlib import closing

import msgspec
import pytest

from gridlink.cluster.store.sqlite_store import SqliteStore
from gridlink.errors import NotSaved


def stored(run, broker="*"):
    return list(run.dir.glob(f"data/{broker}/*.shard"))


def damage(files, content):
    """Flip one bit of `content`, wherever these files hold it."""
    count = 0
    for file in files:
        if (at := file.read_bytes().find(content)) >= 0:
            with file.open("r+b") as opened:
                os.pwrite(opened.fileno(), bytes([content[0] ^ 1]), at)
            count += 1
    assert count


def forget_marks(run):
    """For a test that takes writes off both disks, as if they had never been synced."""
    for file in run.dir.glob("data/*/*.acked"):
        file.unlink()
    with closing(SqliteStore(run.folder.store_file)) as store:
        marks = store.get("marks/all")
        assert store.swap("marks/all", marks, {"marks/all": msgspec.msgpack.encode({})})


def down_after_a_loss(run):
    with pytest.raises(NotSaved, match="are gone"):
        run.down()


def cut_power(run, links):
    names = list(run.broker_processes())
    for name in names:
        run.pause_broker(name)
    run.kill_broker(*names)
    for link in links:
        link.abort()
