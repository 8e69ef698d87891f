"""Spares the bundles from which a rank is building a frame straight into its model's arrays.

Such a rank cannot begin again, so it *pins* its read, in a word of its segment, and then looks at
the tag. Near changes the tag, and then looks at the pins. So one of them sees the other.
"""

from functools import partial

from gridlink.broker.exchange.fetcher import PendingRead
from gridlink.wire.env import Env, Peer
from gridlink.wire.segment import PINNED, Segment

_LOOK_AGAIN = 0.1


class Pins:
    """Those of one board."""

    def __init__(self, env: Env) -> None:
        self._env = env
        self.segments: dict[Peer, Segment] = {}
        """Of the attachments that have been shown the board, even if others have followed them."""

    def spare(self, time: int, read: PendingRead) -> None:
        """For a read that has been taken down."""
        self._hold(self.segments, time + 1, read)

    def forget(self, peer: Peer) -> None:
        """Once its connection has closed. If near closed it, the rank may still be building."""
        if segment := self.segments.get(peer):
            segment.close()
            if segment.words[PINNED] > 0 and not peer.hung_up:
                self._env.later(_LOOK_AGAIN, partial(self.forget, peer))
            else:
                _give_up(self.segments.pop(peer))

    def _hold(self, segments: dict[Peer, Segment], pin: int, read: PendingRead) -> None:
        """This goes on after the epoch has ended."""
        pinned = {peer: each for peer, each in segments.items() if each.words[PINNED] == pin}
        for peer, segment in pinned.items():
            if peer.hung_up:
                _give_up(segment)
        if pinned:
            self._env.later(_LOOK_AGAIN, partial(self._hold, pinned, pin, read))


def _give_up(segment: Segment) -> None:
    """It pins nothing, or has hung up. Should the rank live, it finds its words closed."""
    segment.close()
    segment.words.close(PINNED)
