"""The greeting, and what the other groups of messages build on."""

from typing import Annotated

from msgspec import Meta, Struct

from gridlink.wire.report import Failure

PROTOCOL = 8
ANY = 1 << 62
"""A model time later than every other."""
Time = Annotated[int, Meta(ge=0, le=ANY)]
"""One that a shard adds to. Past 64 bits, its state could never be stored again."""


class Message(Struct, tag=True, array_like=True, gc=False):
    pass


class Hello(Message):
    """The first message on every connection."""

    protocol: int
    token: str
    callee: str
    """Which life of a rank the caller means to reach; empty for any broker."""
    run: str = ""
    """The run's identity. A machine with a folder of its own learns it from the coordinator."""


class Ping(Message):
    pass


class Pong(Message):
    life: int


class ProbeRarely(Message):
    """The sender's kernel checks this connection only so often, and so should the receiver's."""

    seconds: Annotated[int, Meta(ge=0)]


class Tunnel(Message):
    """All that follows on this connection, both ways, is passed on to the broker of this life."""

    life: int
    shard: str = ""
    """One that it holds."""


class ToShard(Message):
    """For one epoch of a shard. It waits for that epoch, and is dropped after it."""

    shard: str
    epoch: int


class Reply(Message):
    ticket: int


class Okay(Reply):
    pass


class Failed(Reply):
    """With ticket 0, it ends this life of the rank."""

    failure: Failure
