"""A shared file system may drop the pages of a mapped file that it has failed to write."""

import marshal
import subprocess
import sys
from contextlib import closing

from gridlink.cluster.store.sqlite_store import SqliteStore

NOTES_WHAT_IS_SYNCED = """
import os, sys
from gridlink.cluster.store import sqlite_worker

def note(descriptor):
    with open(sys.argv[2], "wb") as synced:
        synced.write(os.pread(descriptor, 1 << 20, 0))

os.fdatasync = note
try:
    sqlite_worker.serve(sys.argv[1])
except EOFError:
    os._exit(0)
"""


def test_a_commit_outlives_the_loss_of_all_that_was_not_synced_of_the_logs_index(tmp_path):
    path, index, synced = (tmp_path / name for name in ("store", "store-shm", "synced"))
    with closing(SqliteStore(path)) as store:
        synced.write_bytes(index.read_bytes())
        swap = marshal.dumps(("swap", ("key", None, {"key": b"value"})))
        command = [sys.executable, "-c", NOTES_WHAT_IS_SYNCED, path, synced]
        assert marshal.loads(subprocess.check_output(command, input=swap)) == ("", True)
        with index.open("r+b") as file:
            file.write(synced.read_bytes())
        assert store.get("key") == b"value"
