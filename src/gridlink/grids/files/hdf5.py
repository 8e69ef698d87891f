"""Recognising a netCDF-4 file, and one kind of damage to it that the HDF5 library never reports.

On opening a file the library walks the objects of its global heaps. If a damaged length leads it to
zeros, it takes steps of no bytes for ever, and cannot be interrupted.
"""

import fcntl
import logging
import os
import re
import struct
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from itertools import takewhile
from pathlib import Path
from typing import BinaryIO

log = logging.getLogger(__name__)
_SLOW = 5.0
"""Seconds for an opening."""
_LONGEST_APPEND = 60.0
"""Seconds for which a writer is waited for, at least."""
_patience = ContextVar("patience", default=0.0)
_SEARCHED = 4 << 20
"""Bytes at each end of the file. Heaps are written when variables are defined."""

_HEAP = re.compile(b"GCOL\1\0\0\0")
_OBJECT = struct.Struct("<H6xQ")
"""An object's index and length. A heap's own header is as long, and ends in a length too."""


def is_hdf5(stream: BinaryIO) -> bool:
    for start in (0, *(512 << power for power in range(12))):  # it may follow a user block
        stream.seek(start)
        if stream.read(4) == b"\x89HDF":
            return True
    return False


def check_heaps(stream: BinaryIO, length: int) -> None:
    """Raises ValueError for a heap near either end of the file that cannot be walked."""
    _walk(stream, {0, max(0, length - _SEARCHED)})


@contextmanager
def watched(path: Path) -> Iterator[None]:
    """Around a reading of metadata. Only if that is slow are all a file's gigabytes searched.

    Nothing but the end of the process gets it out of the library's loop.
    """

    def search() -> None:
        with suppress(OSError), path.open("rb") as stream:
            starts = range(0, path.stat().st_size if is_hdf5(stream) else 0, _SEARCHED // 2)
            try:
                _walk(stream, takewhile(lambda _: not timer.finished.is_set(), starts))
            except ValueError as error:
                if not timer.finished.wait(_SLOW):
                    log.error("%s: the file is damaged (%s). Copy or write it again.", path, error)
                    os._exit(1)

    timer = threading.Timer(_SLOW, search)
    with suppress(FileNotFoundError):  # An open file may have been moved.
        if path.stat().st_size > _SEARCHED:
            timer.start()
    try:
        yield
    finally:
        timer.cancel()


def _walk(stream: BinaryIO, starts: Iterable[int]) -> None:
    for start in starts:
        stream.seek(start)
        data = stream.read(_SEARCHED)
        walked = 0
        while (heap := _HEAP.search(data, walked)) and heap.start() + _OBJECT.size <= len(data):
            end = min(len(data), heap.start() + _OBJECT.unpack_from(data, heap.start())[1])
            walked = heap.start() + _OBJECT.size
            while walked + _OBJECT.size <= end:
                index, size = _OBJECT.unpack_from(data, walked)
                step = _OBJECT.size + size + -size % 8 if index else size  # 0 is the free space
                if step == 0 or step >> 63:
                    raise ValueError(f"a heap is broken at byte {start + walked:,}")
                walked = min(walked + step, end)


@contextmanager
def awaiting_writers(seconds: float) -> Iterator[None]:
    token = _patience.set(seconds)
    try:
        yield
    finally:
        _patience.reset(token)


def await_writer(path: Path, since: float) -> bool:
    """Whether one had the file locked, and has let it go in time. `since` is a monotonic time."""
    was_locked = False
    with suppress(OSError), path.open("rb") as stream:
        while time.monotonic() < since + max(_LONGEST_APPEND, _patience.get()):
            with suppress(BlockingIOError):
                fcntl.flock(stream, fcntl.LOCK_SH | fcntl.LOCK_NB)
                return was_locked
            if not was_locked:
                log.warning("%s: waiting for the program that has it open for writing.", path)
            was_locked = True
            time.sleep(0.1)
    return False
