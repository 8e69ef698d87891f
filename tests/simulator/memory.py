"""Shared memory without the kernel: the production words and layouts, in one process."""

import errno
import mmap
from types import FunctionType

from gridlink.wire.shared_memory import SharedMemory, Words

_CAPACITY = 8 << 20


class Memory(SharedMemory):
    def __init__(self):
        self.file = self
        self._bytes = memoryview(mmap.mmap(-1, _CAPACITY, mmap.MAP_PRIVATE))
        self.sleepers = {}
        """Threads, by the offset of the word that they wait on."""

    def grow(self, size):
        if size > _CAPACITY:
            raise OSError(errno.ENOMEM, "no room")
        self.add(self._bytes[self.mapped : size])

    def map(self):
        pass

    def release(self, offset, size):
        self._bytes[offset : offset + size] = bytes(size)

    def resident(self):
        return self.mapped

    def views(self, words, line, places):
        """One by one, since a rank can be stopped between any two of these words."""
        real = super().views
        return [view for place in places for view in real(words, line, [place])]

    # The real one is in C. From a frame of this module, its error would pass for an interrupt.
    views = FunctionType(views.__code__, {"__name__": "gridlink"}, closure=views.__closure__)

    def words(self, offset, count):
        words = _Words(self.view(offset, 8 * count))
        words.sleepers = lambda at: self.sleepers.setdefault(offset + 8 * at, [])
        return words


class _Words(Words):
    """Each access is a call, so that a rank can be stopped before it."""

    def __getitem__(self, at):
        return Words.__getitem__(self, at)

    def __setitem__(self, at, value):
        Words.__setitem__(self, at, value)

    def swap(self, at, old, new):
        return Words.swap(self, at, old, new)

    def wake(self, at):
        for thread in self.sleepers(at):
            thread.wake()
