"""The memory in which a machine's bundles land, and the boards that tell its ranks where.

A board has a line for each of an input's next few reads: the read's time, a tag for each group of
ranks that need the same senders, and the place of each sender's bundle. A rank sleeps on its
group's tag, and builds its frame straight from the bundles.

The broker never waits for a rank, and may take a line down while one reads. It changes the tag
before it reuses any memory, and no tag comes twice. So a rank that finds its tag unchanged
afterwards has read the right bytes.
"""

import weakref
from itertools import count

from gridlink.config.times.periods import Period, ordinal
from gridlink.wire.body import Buffer
from gridlink.wire.messages import BoardPlace
from gridlink.wire.shared_memory import Allocator, SharedMemory, Words

ASK, PENDING, READY = range(3)
"""What a tag's lowest bits say. A rank that finds ASK turns to its holders."""
STATE = 3


class Inbox:
    """The broker's end."""

    def __init__(self, memory: SharedMemory) -> None:
        self.memory, self._allocator = memory, Allocator(memory)
        self._lent: dict[int, tuple[int, weakref.ref[Buffer]]] = {}
        self.tags = count(STATE + 1, STATE + 1)

    def lend(self, size: int) -> Buffer | None:
        """For any thread. The place is taken back when the array and its views are gone."""
        try:
            offset = self._allocator.take(size)
        except OSError:
            return None
        array, lent, give_back = (
            self.memory.view(offset, size),
            self._lent,
            self._allocator.give_back,
        )
        key = id(array)
        lent[key] = offset, weakref.ref(array, lambda _: give_back(lent.pop(key)[0]))
        return array

    def trim(self) -> None:
        self._allocator.trim()

    def offset_of(self, array: Buffer) -> int | None:
        """Of an array that was lent, or a slice of one."""
        if lent := self._lent.get(id(array)):
            return lent[0]
        if array.base is not None and (lent := self._lent.get(id(array.base))):
            return lent[0] + array.ctypes.data - array.base.ctypes.data
        return None


class Board:
    """The broker's end of one input's board."""

    def __init__(self, inbox: Inbox, every: Period, lines: int, groups: int, senders: int) -> None:
        """Raises MemoryError if the inbox has no room."""
        self._inbox, self._every, self._lines, self._groups = inbox, every, lines, groups
        self._width = 1 + groups + 2 * senders
        memory = inbox.lend(8 * lines * self._width)
        if memory is None:
            raise MemoryError("no room for a board")
        memory[:] = 0
        self._offset = inbox.offset_of(memory) or 0
        self._words = inbox.memory.words(self._offset, lines * self._width)
        self.memory = memory
        """It must stay lent for as long as any rank may look at the board."""
        self._times: list[int | None] = [None] * lines

    def place(self, group: int, senders: list[int]) -> BoardPlace:
        bundles = [1 + self._groups + 2 * sender for sender in senders]
        return BoardPlace(self._offset, self._lines, self._width, 1 + group, bundles)

    def shows(self, time: int) -> bool:
        return self._times[ordinal(self._every, time) % self._lines] == time

    def line(self, time: int) -> Buffer:
        start = 8 * self._width * (ordinal(self._every, time) % self._lines)
        return self.memory[start : start + 8 * self._width]

    def put_up(self, time: int) -> None:
        line = ordinal(self._every, time) % self._lines
        if (earlier := self._times[line]) is not None:
            self.take_down(earlier)
        self._times[line], at = time, line * self._width
        words, tag = self._words, next(self._inbox.tags) | PENDING
        words[at] = time
        for word in range(at + 1, at + 1 + self._groups):
            words[word] = tag

    def take_down(self, time: int) -> None:
        if self.shows(time):
            for group in range(self._groups):
                self.tag(time, group, ASK)
            self._times[ordinal(self._every, time) % self._lines] = None

    def enter(self, time: int, sender: int, bundle: Buffer) -> bool:
        """False if the bundle does not lie in the inbox."""
        offset = self._inbox.offset_of(bundle)
        at = ordinal(self._every, time) % self._lines * self._width + 1 + self._groups + 2 * sender
        self._words[at], self._words[at + 1] = offset or 0, len(bundle)
        return offset is not None

    def tag(self, time: int, group: int, state: int) -> None:
        words, at = self._words, ordinal(self._every, time) % self._lines * self._width + 1 + group
        if (before := words[at] & STATE) != state:
            words[at] = next(self._inbox.tags) | state
        if before == PENDING:
            words.wake(at)

    def is_ready(self, time: int, group: int) -> bool:
        at = ordinal(self._every, time) % self._lines * self._width + 1 + group
        return self.shows(time) and self._words[at] & STATE == READY


def board_words(inbox: SharedMemory, place: BoardPlace) -> Words:
    """The rank's end."""
    return inbox.words(place.offset, place.lines * place.width)
