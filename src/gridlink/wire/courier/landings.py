"""The places in which the courier lands one input's bundles."""

from collections.abc import Mapping
from itertools import accumulate

import numpy as np

from gridlink.wire.body import Buffer
from gridlink.wire.courier import _native
from gridlink.wire.courier.core import Action, Courier, encode
from gridlink.wire.inbox import Inbox
from gridlink.wire.messages import Bundle

_CACHE_LINE = 64


class Landings:
    def __init__(
        self,
        courier: Courier,
        inbox: Inbox,
        reader: tuple[str, int, str],
        rooms: Mapping[str, int],
        groups_of: Mapping[str, list[int]],
    ) -> None:
        """The reader is a shard, its epoch and a topic. `rooms` is in the order of the board."""
        self.courier, self.inbox, (shard, epoch, self._topic) = courier, inbox, reader
        self.senders = list(rooms)
        self.starts = [0, *accumulate(room + -room % _CACHE_LINE for room in rooms.values())]
        after_name = len(encode(0) + self.ending(0))
        self.names = tuple(
            encode(Bundle(shard, epoch, sender, 0, self._topic, 0, None, {}))[:-after_name]
            for sender in rooms
        )
        self.places = tuple(
            np.array([start, room, *groups_of[sender], -1], np.int64).tobytes()
            for start, (sender, room) in zip(self.starts, rooms.items(), strict=False)
        )

    def ending(self, time: int) -> bytes:
        """All that follows the sender's epoch in the message of a whole bundle."""
        return encode((self._topic, time, None, {}))[1:]

    def begin(self, time: int, lacking: list[int], line: Buffer) -> "Landing | None":
        """None if the inbox has no room. Pages that no bundle reaches cost nothing."""
        memory = self.inbox.lend(self.starts[-1])
        return None if memory is None else Landing(self, time, memory, lacking, line)


class Landing:
    """For one read. The courier tags its line of the board, until it is taken over or ended."""

    def __init__(
        self, owner: Landings, time: int, memory: Buffer, lacking: list[int], line: Buffer
    ) -> None:
        self._owner, self._memory = owner, memory
        self._sizes = np.zeros(len(owner.senders), np.int64)
        self._taken: np.ndarray[tuple[int], np.dtype[np.bool_]] | bool = False
        self._landed: Action = int
        self._token = owner.courier.listen(lambda _: self._landed())
        bundles = owner.names, owner.places, owner.ending(time)
        where = memory, owner.inbox.offset_of(memory) or 0
        counts = self._sizes, np.array(lacking, np.int64)
        self._item = _native.landing(
            owner.courier.item, self._token, *bundles, *where, *counts, line
        )

    def take_over(self, landed: Action) -> list[tuple[str, Buffer]]:
        """The bundles that have landed since the last call. `landed` is told of later ones."""
        _native.stop_tagging(self._item)
        owner, sizes, self._landed = self._owner, self._sizes, landed
        taken, self._taken = self._taken, sizes > 0
        return [
            (owner.senders[k], self._memory[owner.starts[k] : owner.starts[k] + sizes[k]])
            for k in np.flatnonzero(self._taken > taken)
        ]

    def end(self) -> None:
        """A rank may pin its read long after this, which must keep no ended epoch alive."""
        self._landed = int
        _native.withdraw(self._item)
        self._owner.courier.forget(self._token)
