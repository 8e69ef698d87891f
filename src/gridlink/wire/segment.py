"""Shared memory in which a rank hands its pieces to its own machine's broker.

A paused rank may wake and write into a slot long after another life took its place. So a segment
belongs to one connection of one life, and the rank writes a slot again only when the broker, having
dropped its last view of it, says so. Pages that were never written cost nothing.

It begins with a word for each input, in which the rank notes its next read as a get returns. The
broker can look at that at any time, even after the rank's death, and it costs no message.
"""

import ctypes
import fcntl
import mmap
import os
import weakref
from collections.abc import Mapping

import numpy as np

from gridlink.wire.body import Buffer, SharedFile

MAX_WORDS = 512
_SLOTS = 1024
_MAX_REGION = 64 << 30

# Linux's own numbers, since conda's Python is built without these names and os.memfd_create.
_MFD_CLOEXEC, _MFD_ALLOW_SEALING = 1, 2
_F_ADD_SEALS, _F_GET_SEALS, _F_SEAL_SHRINK = 1033, 1034, 2


class Slots:
    """The rank's end: a run of slots for each output."""

    def __init__(self, memory: Buffer, capacities: Mapping[str, int]) -> None:
        self._memory = memory
        self.words = memory.data[: 8 * MAX_WORDS].cast("q")
        self._regions = _layout(capacities)
        self._fresh = {output: iter(region) for output, region in self._regions.items()}
        self._free: dict[str, list[int]] = {output: [] for output in capacities}

    def take(self, output: str) -> tuple[int, Buffer] | None:
        free = self._free[output]
        slot = free.pop() if free else next(self._fresh[output], None)
        if slot is None:
            return None
        return slot, self._memory[slot : slot + self._regions[output].step]

    def give_back(self, slot: int) -> None:
        for output, region in self._regions.items():
            if slot in region:
                self._free[output].append(slot)


class Segment:
    """The broker's end."""

    def __init__(self, memory: Buffer) -> None:
        self._memory = memory.data
        self.words = memory.data[: 8 * MAX_WORDS].cast("q")
        self._freed: list[int] = []
        self._pins: dict[int, weakref.ref[Buffer]] = {}

    def view(self, slot: int, size: int) -> Buffer:
        """The slot stays pinned for as long as this array, or any view of it, lives."""
        piece = np.frombuffer(self._memory, np.uint8, size, slot)
        freed = self._freed
        self._pins[slot] = weakref.ref(piece, lambda _: freed.append(slot))
        return piece

    def freed(self) -> list[int]:
        """The slots unpinned since the last call. Worker threads may add more meanwhile."""
        freed = self._freed[:]
        del self._freed[: len(freed)]
        return freed


def size_for(capacities: Mapping[str, int]) -> int:
    return max(region.stop for region in _layout(capacities).values())


def create(size: int) -> tuple[SharedFile, Buffer]:
    """A new segment: its file and its memory."""
    libc = ctypes.CDLL(None, use_errno=True)
    descriptor = libc.memfd_create(b"gridlink", _MFD_CLOEXEC | _MFD_ALLOW_SEALING)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    os.ftruncate(descriptor, size)
    fcntl.fcntl(descriptor, _F_ADD_SEALS, _F_SEAL_SHRINK)
    return SharedFile(descriptor), np.frombuffer(mmap.mmap(descriptor, size), np.uint8)


def adopt(descriptor: int) -> Segment:
    """Map a rank's segment. One that could shrink is refused, since reading it could then crash."""
    if not fcntl.fcntl(descriptor, _F_GET_SEALS) & _F_SEAL_SHRINK:
        raise OSError("the segment is not sealed")
    return Segment(np.frombuffer(mmap.mmap(descriptor, 0, prot=mmap.PROT_READ), np.uint8))


def _layout(capacities: Mapping[str, int]) -> dict[str, range]:
    regions, start = {}, 8 * MAX_WORDS
    for output, capacity in capacities.items():
        stride = capacity + -capacity % 64 or 64
        end = start + stride * max(2, min(_SLOTS, _MAX_REGION // stride))
        regions[output], start = range(start, end, stride), end
    return regions
