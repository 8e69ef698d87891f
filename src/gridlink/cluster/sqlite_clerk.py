"""The process that runs one SqliteStore's transactions. It needs only the standard library.

A request is read whole before its transaction begins, and answered after that has ended. No lock
is therefore ever held while the clerk waits for its broker.
"""

import marshal
import os
import sqlite3
import sys
import time
from collections.abc import Mapping

LOCK_WAIT = 2.0


def connect(path: str) -> sqlite3.Connection:
    db = sqlite3.connect(path, timeout=LOCK_WAIT, isolation_level=None)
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
    return db


def get(db: sqlite3.Connection, key: str) -> bytes | None:
    rows = db.execute("SELECT value FROM keys WHERE key = ?", (key,)).fetchall()
    return rows[0][0] if rows else None


def read_all(db: sqlite3.Connection) -> dict[str, bytes]:
    return dict(db.execute("SELECT key, value FROM keys"))


def swap(
    db: sqlite3.Connection, guard: str, expected: bytes | None, writes: Mapping[str, bytes]
) -> bool:
    with db:
        db.execute("BEGIN IMMEDIATE")
        if get(db, guard) != expected:
            return False
        db.executemany("INSERT OR REPLACE INTO keys VALUES (?, ?)", writes.items())
        return True


def serve(path: str) -> None:
    """Answer each (name, arguments) on standard input with (error, result), until it closes."""
    os.umask(0o077)
    db = None
    while True:
        name, arguments = marshal.load(sys.stdin.buffer)
        try:
            db = db or connect(path)
            call = {"get": get, "read_all": read_all, "swap": swap}[name]
            reply = ("", call(db, *arguments))  # type: ignore[operator]
        except sqlite3.Error as error:
            reply = (str(error), None)
        sys.stdout.buffer.write(marshal.dumps(reply))
        sys.stdout.buffer.flush()


if __name__ == "__main__":
    try:
        serve(sys.argv[1])
    except (EOFError, ConnectionError):
        os._exit(0)
