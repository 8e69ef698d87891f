"""How a restarted component's ranks vouch for the puts of their earlier lives.

`cluster.edges` explains the rule, and the word *launch*.
"""

from typing import Literal

from msgspec import Struct

from gridlink.wire.messages.base import Message
from gridlink.wire.messages.calls import Call

Ranges = dict[str, tuple[int, int]]
"""By output: the time of the first put, and the time after the last."""


class Relaunched(Message):
    """To a rank: another rank of its component has begun this launch. It answers with `Vouch`."""

    launch: int


class Vouch(Call):
    """By output, this life stands by the saved puts before these times. It lives in `launch`."""

    before: dict[str, int]
    launch: int


class ShowPuts(Message):
    """A write of the log. The component's withheld puts may be served, up to `unvouched`."""

    component: str
    launch: int
    unvouched: Ranges


class RankVouching(Struct, array_like=True):
    """What a shard knows of one rank."""

    rank: int
    life: int
    state: Literal["present", "finished", "ended", "unknown"]
    """A life is present if it has joined or answered in this launch. One that has finished or
    ended can make no more puts. Only of one that has ended is a successor expected."""
    unvouched: Ranges
    edge: dict[str, int]
    """By output, the first put that is withheld, or that would be if the rank joined now."""


class VouchingReport(Message):
    """From a near holder to the coordinator, about the shard's ranks of one component."""

    shard: str
    epoch: int
    component: str
    launch: int
    ranks: list[RankVouching]
    newest: int
    """The latest launch of any of those ranks. Records that have gone back may lack it."""
