"""The bytes of one rank's newest puts, for `RunHandle.latest`.

They are in memory alone, and are neither stored nor sent to a new holder. No put waits for them.
"""

from collections.abc import Callable

from gridlink.broker.state.blob import Blob
from gridlink.wire.body import Buffer

Piece = tuple[bytes, Buffer | None]
"""Its digest and bytes. A blob that has left the state could be neither spilled nor read back."""
_NONE: Piece = b"", None
_MOST_ASIDE = 2


class NewestPieces:
    """The last two, since ranks that step together are up to one put apart; and any set aside."""

    __slots__ = ("_aside", "_before", "_last")

    def __init__(self) -> None:
        self._before = self._last = -1, _NONE
        self._aside: dict[int, Piece] = {}

    def add(self, time: int, blob: Blob) -> None:
        self._before, self._last = self._last, (time, (blob.digest, blob.data))
        if time in self._aside:
            self._aside[time] = self._last[1]

    def set_aside(self, time: int) -> Piece:
        """Until it is taken, or others push it out. It may be yet to come."""
        piece = self._aside[time] = self.take(time)
        if len(self._aside) > _MOST_ASIDE:
            del self._aside[next(iter(self._aside))]
        return piece

    def move(self, moved: Callable[[Buffer | None], Buffer | None]) -> None:
        """`moved` gives the same bytes, perhaps in other memory."""
        self._before, self._last = ((t, (d, moved(b))) for t, (d, b) in (self._before, self._last))
        self._aside = {time: (digest, moved(data)) for time, (digest, data) in self._aside.items()}

    def take(self, time: int) -> Piece:
        return dict([self._before, self._last]).get(time, self._aside.pop(time, _NONE))
