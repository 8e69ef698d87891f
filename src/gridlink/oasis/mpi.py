"""MPI, through routines that the Fortran layer lends. So Python needs no MPI of its own."""

import ctypes
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from gridlink.errors import ConfigError
from gridlink.grids.arrays import starts_of
from gridlink.plan import codec

T = TypeVar("T")

_NAMES = "position", "split", "subset", "connect", "unite", "broadcast", "gather", "scatter", "meet"
_addresses: dict[str, int] = {}


def adopt(addresses: Sequence[int]) -> None:
    _addresses.update(zip(_NAMES, addresses, strict=True))


class Comm:
    """A communicator. Rank 0 is the root of every collective call."""

    def __init__(self, handle: int) -> None:
        self.handle = handle
        self._call("position", rank := _integers(0), size := _integers(0))
        self.rank, self.size = int(rank), int(size)

    def split(self, colour: int) -> "Comm":
        """A rank with a negative colour gets the null communicator."""
        return self._make("split", colour)

    def subset(self, ranks: Sequence[int]) -> "Comm":
        """Only these ranks call it."""
        return self._make("subset", _integers(ranks), len(ranks))

    def connect(self, peers: "Comm", leader: int) -> "Comm":
        """An intercommunicator to the group whose root has the rank `leader` among `peers`."""
        return self._make("connect", peers.handle, leader)

    def unite(self, last: bool) -> "Comm":
        return self._make("unite", last)

    def meet(self) -> None:
        """A barrier at which ranks sleep."""
        self._call("meet")

    def broadcast(self, value: T | None, kind: type[T]) -> T:
        data = _bytes(value)
        self._call("broadcast", size := _integers(len(data)), 4)
        data = np.empty(size, np.uint8) if self.rank else data
        self._call("broadcast", data, size)
        return codec.decode(data, kind)

    def from_root(self, make: Callable[[], T], kind: type[T]) -> T:
        """What the root makes, while the others sleep."""
        value = None if self.rank else make()
        self.meet()
        return self.broadcast(value, kind)

    def gather(self, value: T, kind: type[T]) -> list[T]:
        """Each rank's value at the root, and none elsewhere."""
        own, sizes = _bytes(value), np.zeros(0 if self.rank else self.size, np.int32)
        self._trade("gather", _integers(len(own)), sizes, np.full(len(sizes), 4))
        self._trade("gather", own, whole := np.empty(sizes.sum(), np.uint8), sizes)
        return [codec.decode(part, kind) for part in np.split(whole, sizes.cumsum())[:-1]]

    def scatter(self, values: Sequence[T], kind: type[T]) -> T:
        """Only the root gives values: one for each rank."""
        parts = [codec.encode(value) for value in values]
        sizes = _integers([len(part) for part in parts])
        self._trade("scatter", size := _integers(0), sizes, np.full(len(sizes), 4))
        own = np.empty(size, np.uint8)
        self._trade("scatter", own, np.frombuffer(b"".join(parts), np.uint8), sizes)
        return codec.decode(own, kind)

    def _trade(self, way: str, own: NDArray[Any], whole: NDArray[Any], sizes: NDArray[Any]) -> None:
        if whole.nbytes >= 2**31:
            raise ConfigError("A field or grid of 2 GiB or more cannot go to or from a file.")
        self._call(way, own, own.nbytes, whole, _integers(sizes), _integers(starts_of(sizes)))

    def _make(self, routine: str, *arguments: int | NDArray[Any]) -> "Comm":
        self._call(routine, *arguments, made := _integers(0))
        return Comm(int(made))

    def _call(self, routine: str, *arguments: int | NDArray[Any]) -> None:
        arrays = [_integers(a) if isinstance(a, int) else a for a in (self.handle, *arguments)]
        function = ctypes.CFUNCTYPE(None, *[ctypes.c_void_p] * len(arrays))(_addresses[routine])
        function(*(array.ctypes.data for array in arrays))


def _integers(values: Any) -> NDArray[np.int32]:
    return np.array(values, np.int32)


def _bytes(value: object) -> NDArray[np.uint8]:
    return np.frombuffer(codec.encode(value), np.uint8)
