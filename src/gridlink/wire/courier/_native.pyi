from typing import Any, TypeAlias

from numpy.typing import NDArray

from gridlink.regrid.sparse_operator import Program
from gridlink.wire.shared_memory import SharedMemory

Item: TypeAlias = object

def courier(epoll: object, bell: object, nudge: object, alarm: bytes, /) -> Item: ...
def step(courier: Item, for_ever: bool, /) -> bool: ...
def news(courier: Item, /) -> list[int]:
    """Each is 32 times an item's token, and the kinds of its news."""

def counts(courier: Item, /) -> tuple[int, int, int]: ...
def withdraw(item: Item, /) -> None:
    """The courier touches it no more."""

def lane(courier: Item, token: int, socket: object, /) -> Item: ...
def lend(lane: Item, doorbell: bytes | None, /) -> None:
    """Raises the error with which the lane came back. With None, it does no more than that."""

def follow_commits(lane: Item, memory: SharedMemory | None, batch: int, /) -> None: ...
def committed(courier: Item, /) -> list[int]:
    """The tokens of the lanes whose ranks have committed since the last call."""

def allow_sending(lane: Item, allowed: bool, /) -> bytes:
    """Gives what the socket has had no room for."""

def landing(
    courier: Item,
    token: int,
    names: tuple[bytes, ...],
    senders: tuple[bytes, ...],
    ending: bytes,
    memory: NDArray[Any],
    offset: int,
    sizes: NDArray[Any],
    lacking: NDArray[Any],
    line: NDArray[Any],
    /,
) -> Item: ...
def stop_tagging(landing: Item, /) -> None: ...
def outlet(
    courier: Item, beginning: bytes, known: NDArray[Any], rings: tuple[int, ...], /
) -> Item: ...
def aim(outlet: Item, memory: SharedMemory | None, /) -> None: ...
def order(
    courier: Item,
    token: int,
    puts: NDArray[Any],
    stride: int,
    outlets: tuple[Item, ...],
    lane: Item = ...,
    text: bytes = ...,
    lag: int = ...,
    plan: int = ...,
    programs: tuple[Program, ...] = ...,
    /,
) -> Item: ...
def watch(
    courier: Item,
    token: int,
    memories: tuple[SharedMemory, ...],
    word: int,
    alarm: int,
    receipt: int,
    /,
) -> Item: ...
def arm(watch: Item, due: int, limits: list[int], /) -> None: ...
def spread(watch: Item, /) -> tuple[int, int, int]: ...
