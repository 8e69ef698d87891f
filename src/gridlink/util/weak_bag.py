"""A weak set that threads may go through while others change it, which a `WeakSet` is not."""

from collections.abc import Iterable, Iterator
from typing import Generic, TypeVar
from weakref import WeakValueDictionary

T = TypeVar("T")


class WeakBag(Generic[T]):
    """It has no lock, which a forked child could find taken."""

    def __init__(self) -> None:
        self._members: WeakValueDictionary[int, T] = WeakValueDictionary()

    def add(self, member: T) -> None:
        self._members[id(member)] = member

    def difference_update(self, members: Iterable[T]) -> None:
        for member in members:
            self._members.pop(id(member), None)

    def __iter__(self) -> Iterator[T]:
        """Those that were members when it was called."""
        members = [reference() for reference in self._members.valuerefs()]
        return (member for member in members if member is not None)
