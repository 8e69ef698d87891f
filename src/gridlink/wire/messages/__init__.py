"""Every message of the protocol. Bulk bytes travel beside a message, as its body."""
# ruff: noqa: F403

from typing import Union

from gridlink.wire.messages.answers import *
from gridlink.wire.messages.base import *
from gridlink.wire.messages.base import Message, ToShard
from gridlink.wire.messages.calls import *
from gridlink.wire.messages.calls import Call
from gridlink.wire.messages.coordination import *
from gridlink.wire.messages.direct import *
from gridlink.wire.messages.edge import *
from gridlink.wire.messages.recovery import *
from gridlink.wire.messages.replication import *
from gridlink.wire.messages.requests import *
from gridlink.wire.messages.shards import *
from gridlink.wire.messages.speed import *
from gridlink.wire.messages.supervision import *
from gridlink.wire.messages.syncs import *
from gridlink.wire.messages.voters import *


def kinds_of(kind: type[Message]) -> list[type[Message]]:
    """For a busy path: `isinstance` with a base class of messages is slow."""
    below = kind.__subclasses__()
    return [leaf for sub in below for leaf in kinds_of(sub)] if below else [kind]


ForShard = ToShard | Call
AnyMessage = Union[tuple(kinds_of(Message))]  # type: ignore[valid-type]  # noqa: UP007
