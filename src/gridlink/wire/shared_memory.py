"""Memory that a broker shares with the ranks of its machine, as a file that only grows.

Address space follows need: each process maps what the file has grown by, when it first meets an
offset there. Pages that were never written cost nothing.
"""

import ctypes
import errno
import fcntl
import mmap
import os
import resource
import threading

from gridlink.wire._words import Windows
from gridlink.wire._words import Words as Words
from gridlink.wire.body import SharedFile

# Linux's own numbers, since conda's Python is built without these names and os.memfd_create.
_MFD_CLOEXEC, _MFD_ALLOW_SEALING = 1, 2
_F_ADD_SEALS, _F_GET_SEALS, _F_SEAL_SHRINK = 1033, 1034, 2
_FALLOC_FL_KEEP_SIZE, _FALLOC_FL_PUNCH_HOLE = 1, 2
_libc = ctypes.CDLL(None, use_errno=True)
_SPARES = 2
"""Free places of each size that keep their pages, for the next steps."""
_LEAST_GROWTH = 1 << 20
_CACHE_LINE = 64


class SharedMemory(Windows):
    __slots__ = ("_access", "file")

    def __init__(self, file: SharedFile, writable: bool = True) -> None:
        """A file that could shrink is refused, since reading it could then crash."""
        if not fcntl.fcntl(file, _F_GET_SEALS) & _F_SEAL_SHRINK:
            raise OSError("the shared memory is not sealed")
        self.file = file
        self._access = mmap.ACCESS_WRITE if writable else mmap.ACCESS_READ

    @classmethod
    def create(cls) -> "SharedMemory":
        descriptor = _libc.memfd_create(b"gridlink", _MFD_CLOEXEC | _MFD_ALLOW_SEALING)
        if descriptor < 0:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
        fcntl.fcntl(descriptor, _F_ADD_SEALS, _F_SEAL_SHRINK)
        return cls(SharedFile(descriptor))

    def grow(self, size: int) -> None:
        if 0 <= resource.getrlimit(resource.RLIMIT_FSIZE)[0] < size:  # or SIGXFSZ would be sent
            raise OSError(errno.EFBIG, os.strerror(errno.EFBIG))
        os.ftruncate(self.file.descriptor, size)
        self.map()

    def release(self, offset: int, size: int) -> None:
        """Give these bytes' pages back to the kernel. They then read as zeros."""
        span = ctypes.c_int64(offset), ctypes.c_int64(size)
        _libc.fallocate(self.file.descriptor, _FALLOC_FL_KEEP_SIZE | _FALLOC_FL_PUNCH_HOLE, *span)

    def resident(self) -> int:
        return 512 * os.fstat(self.file.descriptor).st_blocks

    def words(self, offset: int, count: int) -> Words:
        return Words(self.view(offset, 8 * count))

    def map(self) -> None:
        start, end = self.mapped, os.fstat(descriptor := self.file.descriptor).st_size
        if end > start:
            self.add(mmap.mmap(descriptor, end - start, access=self._access, offset=start))


def _rounded(size: int) -> int:
    return size + (
        -size % max(_CACHE_LINE, 1 << size.bit_length() >> 4) or _CACHE_LINE * (not size)
    )


class Allocator:
    """Deals out a shared memory, for its one owner. Any thread may give a place back."""

    def __init__(self, memory: SharedMemory) -> None:
        self._memory = memory
        self._next = self._end = 0
        self._free: dict[int, list[int]] = {}
        """By size, of which there are eight for each doubling."""
        self.homes: dict[int, list[int]] = {}
        """By offset, the list to which a place returns."""
        self._growing = threading.Lock()

    def take(self, size: int) -> int:
        """The offset of that many bytes. Raises OSError at the process's limits."""
        size = _rounded(size)
        try:
            return self._free[size].pop()
        except LookupError:
            return self._cut(size)

    def spares(self, size: int) -> list[int]:
        """The very list of the free places of that size. `take` gives its last."""
        return self._free.setdefault(_rounded(size), [])

    def give_back(self, offset: int) -> None:
        self.homes[offset].append(offset)

    def trim(self) -> None:
        """Release the pages of free places. Each is taken meanwhile, so that nobody writes it."""
        for size, free in list(self._free.items()):
            for _ in range(len(free) - _SPARES):
                try:
                    offset = free.pop(-_SPARES - 1)
                except IndexError:
                    break
                self._memory.release(offset, size)
                free.insert(0, offset)

    def _cut(self, size: int) -> int:
        with self._growing:
            if self._next + size > self._end:  # No place lies in two mappings.
                growth = max(_LEAST_GROWTH, size * max(1, self._end // 2 // size))
                end = self._end + growth + -growth % mmap.ALLOCATIONGRANULARITY
                self._memory.grow(end)
                self._next, self._end = self._end, end
            offset, self._next = self._next, self._next + size
            self.homes[offset] = self._free.setdefault(size, [])
            return offset
