"""Tells a slow machine from a shard that would slow any machine.

A holder that fails its speed test is slow, or is overloaded by the shard. If it recovers once the
shard has left, and the next holder then fails too, it was the shard. Moving it again cannot help.
"""

from collections.abc import Callable, Container
from dataclasses import dataclass, field
from math import inf

_ONE_CHASE = 120.0
"""Holders that fail further apart than so many seconds have nothing to do with each other."""
_FIRST_REST = 300.0
"""For so long a busy shard is left where it is. That doubles each time that it is found busy."""
_WORSE = 2
"""A put that is so many times as late as a busy shard's usual ones is still looked into."""
_LEAST_LATENESS = 0.6
"""Under one steady overload, reports ranged from 0.1 s to this. A put is reported as it waits."""
_SETTLING = 15.0
"""Seconds in which a busy shard's puts show nothing, since the tests and its move delay them."""


@dataclass
class _Chase:
    left: set[str] = field(default_factory=set)
    """The holders that were named slow for this shard's late puts."""
    untested: set[str] = field(default_factory=set)
    """Those of them that have not been tested early, since the shard left."""
    moved_at: float = -inf
    lateness: float = 0.0
    """Of the put by which it was last found busy."""
    settles_until: float = -inf
    rests_until: float = -inf
    rests: int = 0


class BusyShards:
    def __init__(self, now: Callable[[], float]) -> None:
        self._now = now
        self._chases: dict[str, _Chase] = {}

    def names(self) -> set[str]:
        return {shard for shard, chase in self._chases.items() if self._now() < chase.rests_until}

    def explains(self, shard: str, lateness: float) -> bool:
        """Whether such a put is usual for a shard that is known to be busy."""
        chase = self._chases.get(shard, _Chase())
        now, usual = self._now(), max(chase.lateness, _LEAST_LATENESS)
        return now < chase.settles_until or (now < chase.rests_until and lateness < _WORSE * usual)

    def take_untested(self, shard: str, slow: Container[str]) -> list[str]:
        """The holders that it has lately left, and whose recovery would spare it another move."""
        chase = self._chases.get(shard, _Chase())
        untested, chase.untested = chase.untested, set()
        is_recent = self._now() <= chase.moved_at + _ONE_CHASE
        return sorted(name for name in untested if name in slow and is_recent)

    def is_to_blame(self, shard: str, lateness: float, holder: str, slow: Container[str]) -> bool:
        """For a holder that has just failed its tests. `slow` has the brokers that still are."""
        chase, now = self._chases.setdefault(shard, _Chase()), self._now()
        if now > chase.moved_at + _ONE_CHASE:
            chase.left.clear()
        if any(name != holder and name not in slow for name in chase.left):
            chase.left.clear()
            chase.lateness, chase.rests_until = lateness, now + _FIRST_REST * 2**chase.rests
            chase.rests, chase.settles_until = chase.rests + 1, now + _SETTLING
            return True
        return False

    def note_move(self, shard: str, holder: str) -> None:
        """The holder has been named slow for this shard's late puts."""
        chase = self._chases.setdefault(shard, _Chase())
        chase.left.add(holder)
        chase.untested.add(holder)
        chase.moved_at = self._now()
