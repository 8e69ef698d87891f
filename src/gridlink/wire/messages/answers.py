"""What a shard's holders say to a rank."""

from typing import Literal

from gridlink.wire.messages.base import Message, Reply
from gridlink.wire.records import Placement


class Notice(Reply):
    """The call is in hand. The text, if any, says who holds it up."""

    text: str
    aloud: bool
    """Whether to log it. One waiting rank speaks for its component."""


class Joined(Reply):
    outputs: dict[str, int]
    """The first unsaved put of each."""
    inputs: dict[str, tuple[int, int, int]]
    """For each, the oldest read kept, the first unread, and the last that a life may begin at."""
    recovered: bool
    """Whether the shard may have forgotten calls, since it was read from a disk."""
    resumed: bool
    """Whether the rank's subscriptions may have ended while it was away."""


class Credit(Reply):
    held_from: int


Outcome = Literal["same", "differs", "forgotten"]
"""How a put compares with the saved piece of its step."""


class Saved(Reply):
    outcome: Outcome
    held_from: int
    freed: list[int]
    """Slots that the rank may write again."""


class Schedule(Reply):
    """The body is the rank's part of the schedule."""

    input: str


class Delivery(Reply):
    """The body is all that the rank needs for one read."""

    addresses: dict[int, tuple[int, str]]
    """The life and address of producer ranks, for direct routes."""


class Pushed(Message):
    """The body is the delivery of a read that a put asked for. With none, ask again."""

    input: str
    time: int


class Oldest(Reply):
    time: int


class Locate(Message):
    """Asks for a shard's placement, now and whenever it changes."""

    shard: str


class Moved(Message):
    placement: Placement


class Checkpointed(Message):
    time: int
