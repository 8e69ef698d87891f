"""The process that runs one SqliteStore's transactions. It needs only the standard library.

A request is read whole before its transaction begins, and answered after that has ended. No lock
is therefore ever held while the worker waits for its broker.

SQLite does not notice a changed byte in a row. So each swap keeps a checksum of all the rows in the
file's header, and it is checked whenever the file is opened or read whole.

Nor does it sync the mapped file that says how long its log is. A shared file system may drop a page
that it has failed to write, which would undo commits. So that file is synced before an answer.

SQLite does not support that mapped file on a network file system. An `exclusive` connection does
without it, and keeps every other connection out for as long as it is open.
"""

import marshal
import os
import sqlite3
import sys
import time
from collections.abc import Iterable, Mapping
from hashlib import blake2s

LOCK_WAIT = 2.0
IO_ERROR = "disk I/O error"
DAMAGED = "the file is damaged. Restore it from a copy, or start the run in a new folder."


def connect(path: str, exclusive: bool = False) -> sqlite3.Connection:
    db = sqlite3.connect(path, timeout=LOCK_WAIT, isolation_level=None)
    if exclusive:
        db.execute("PRAGMA locking_mode = EXCLUSIVE")
    deadline = time.monotonic() + LOCK_WAIT
    while True:
        try:
            db.execute("PRAGMA journal_mode = WAL")
            break
        except sqlite3.OperationalError:
            # Of two processes that switch a new file to WAL, one fails without waiting.
            if time.monotonic() > deadline:
                raise
            time.sleep(0.01)
    db.execute("PRAGMA synchronous = FULL")
    db.execute("CREATE TABLE IF NOT EXISTS keys (key TEXT PRIMARY KEY, value BLOB NOT NULL)")
    try:
        if db.execute("PRAGMA integrity_check(1)").fetchall() != [("ok",)]:
            raise sqlite3.DatabaseError(DAMAGED)
        read_all(db)
    except BaseException:
        db.close()
        raise
    return db


def get(db: sqlite3.Connection, key: str) -> bytes | None:
    rows = db.execute("SELECT value FROM keys WHERE key = ?", (key,)).fetchall()
    return rows[0][0] if rows else None


def read_all(db: sqlite3.Connection) -> dict[str, bytes]:
    with db:
        db.execute("BEGIN")
        rows = db.execute("SELECT key, value FROM keys").fetchall()
        if _stated_checksum(db) != _checksum(rows):
            raise sqlite3.DatabaseError(DAMAGED)
    return dict(rows)


def swap(
    db: sqlite3.Connection, guard: str, expected: bytes | None, writes: Mapping[str, bytes]
) -> bool:
    with db:
        db.execute("BEGIN IMMEDIATE")
        if get(db, guard) != expected:
            return False
        old = [(key, value) for key in writes if (value := get(db, key)) is not None]
        checksum = _stated_checksum(db) ^ _checksum([*old, *writes.items()])
        db.executemany("INSERT OR REPLACE INTO keys VALUES (?, ?)", writes.items())
        db.execute(f"PRAGMA user_version = {checksum}")
        return True


def settle(db: sqlite3.Connection) -> None:
    """Empty the log into the file. SQLite takes damage in a log for its end, and says nothing."""
    db.execute("PRAGMA wal_checkpoint(TRUNCATE)")


def _open_index(db: sqlite3.Connection) -> int:
    """It is never closed, since that would drop SQLite's locks on it."""
    path = db.execute("SELECT CAST(file AS BLOB) FROM pragma_database_list").fetchall()[0][0]
    return os.open(path + b"-shm", os.O_RDONLY)


def _stated_checksum(db: sqlite3.Connection) -> int:
    return int(db.execute("PRAGMA user_version").fetchone()[0])


def _checksum(rows: Iterable[tuple[str, bytes]]) -> int:
    """Of 31 bits. Adding a row again takes it out."""
    total = 0
    for key, value in rows:
        if not (isinstance(key, str) and isinstance(value, bytes)):
            raise sqlite3.DatabaseError(DAMAGED)
        total ^= int.from_bytes(blake2s(b"%s\0%s" % (key.encode(), value)).digest()[:4])
    return total >> 1


def serve(path: str, exclusive: bool = False) -> None:
    """Answer each (name, arguments) on standard input with (error, result), until it closes."""
    os.umask(0o077)
    db = index = None
    while True:
        name, arguments = marshal.load(sys.stdin.buffer)
        try:
            db = db or connect(path, exclusive)
            index = None if exclusive else index or _open_index(db)
            call = {"get": get, "read_all": read_all, "swap": swap, "settle": settle}[name]
            reply = ("", call(db, *arguments))  # type: ignore[operator]
            if index and call in (swap, settle):
                os.fdatasync(index)
        except OSError:
            reply = (IO_ERROR, None)
        except sqlite3.OperationalError as error:
            reply = (str(error), None)
        except (sqlite3.Error, UnicodeDecodeError):
            reply = (DAMAGED, None)
        sys.stdout.buffer.write(marshal.dumps(reply))
        sys.stdout.buffer.flush()


if __name__ == "__main__":
    try:
        serve(sys.argv[1], "--exclusive" in sys.argv[2:])
    except (EOFError, ConnectionError):
        os._exit(0)
