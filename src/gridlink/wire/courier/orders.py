"""Orders for bundles, and the outlets that they are made from."""

from typing import NamedTuple

import numpy as np

from gridlink.regrid.sparse_operator import Program
from gridlink.wire.courier import _native
from gridlink.wire.courier.core import Courier, Item, beginning_of, encode
from gridlink.wire.messages import Bundle, Put
from gridlink.wire.segment import Segment, rings
from gridlink.wire.shared_memory import Words

FROM_PIECES = -1
"""In place of the number of a plan of rows."""
_NEXT, _STOP = range(2)


class Outlet:
    """One output of one rank."""

    def __init__(self, courier: Courier, output: str) -> None:
        self._courier = courier
        self.known = np.full(1, -1, np.int64)
        """No put up to this time is still to be committed."""
        beginning = beginning_of(Put(output, 0)) + encode(output)
        self.item = _native.outlet(courier.item, beginning, self.known, rings())

    def aim(self, segment: Segment | None) -> None:
        """The commits in this segment may be sent."""
        _native.aim(self.item, segment.memory if segment else None)
        self._courier.nudge()


class Recipe(NamedTuple):
    """How the courier makes one consumer shard's bundles."""

    lane: Item
    route: tuple[str, int, str, int, str]
    """The first fields of each `Bundle`."""
    lag: int
    plan: int
    programs: tuple[Program, ...]
    """They take one block from each outlet in turn."""


class Order:
    """The bundles of a range of puts. Each is sent, in turn, once every outlet has its put.

    At the first that the courier cannot send, the order ends, and its token has the news `DUE`.
    With no recipe, that is the first. Any other news asks for the commits to be taken in, and
    then for a nudge.
    """

    def __init__(
        self,
        courier: Courier,
        token: int,
        puts: range,
        outlets: tuple[Item, ...],
        recipe: Recipe | None,
    ) -> None:
        self._courier, self.stride = courier, puts.step
        shared = np.array([puts.start, puts.stop], np.int64)
        self._puts, what = (
            Words(shared.view(np.uint8)),
            (courier.item, token, shared, puts.step, outlets),
        )
        if recipe is None:
            self._item = _native.order(*what)
        else:
            text = encode(Bundle(*recipe.route, 0, None, {}))[: -len(encode((0, None, {}))[1:])]
            how = recipe.lane, text, recipe.lag, recipe.plan, recipe.programs
            self._item = _native.order(*what, *how)
        courier.nudge()

    @property
    def unsent(self) -> range:
        return range(self._puts[_NEXT], self._puts[_STOP], self.stride)

    def extend(self, puts: range) -> bool:
        """False unless these come just after its own."""
        words = self._puts
        if puts.start != words[_STOP]:
            return False
        words[_STOP] = puts.stop
        if words[_NEXT] == puts.start:  # Or else the courier will see the new end as it gets there.
            self._courier.nudge()
        return True

    def withdraw(self) -> range:
        """Gives the puts whose bundles were not sent."""
        _native.withdraw(self._item)
        return self.unsent
