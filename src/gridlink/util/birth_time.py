"""When a file was made. No copy can keep that time, and `os.stat` does not give it on Linux."""

import ctypes
import os
import struct
from pathlib import Path

_AT_FDCWD = -100
_STATX_BTIME = 0x800
_STATX = struct.Struct("=I76xqI164x")
"""Of `struct statx`, only `stx_mask` and `stx_btime`."""


def birth_time(path: Path) -> int | None:
    """In nanoseconds, or None if the file system does not say, as NFS 3 does not."""
    statx, answer = getattr(ctypes.CDLL(None), "statx", None), ctypes.create_string_buffer(256)
    if statx is None or statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, answer):
        return None
    mask, seconds, nanoseconds = _STATX.unpack(answer.raw)
    return int(seconds * 10**9 + nanoseconds) if mask & _STATX_BTIME and seconds else None
