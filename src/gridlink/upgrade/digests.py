"""Reads the `.digests` files that 0.7.0 and earlier kept of puts that were only in memory.

If such a release ended in a power cut, its readers have no horizons. So the lost steps' digests go
into the shard's state, once, and their replays are compared as that release promised.
"""

from collections.abc import Iterable, Iterator
from contextlib import suppress
from typing import TypedDict

import msgspec
from msgspec import Struct

from gridlink.config.times.periods import Interval
from gridlink.wire.block_records import unpack
from gridlink.wire.horizons import Gets
from gridlink.wire.messages import ANY

_DIGEST = 8
_LIST = b"\xdd"
"""How a record of several entries begins. Any other record is one `_Runs`."""
_Precedence = tuple[int, int, int, int]
"""A generation, epoch, life and attachment. Of two digests for a step, the later prevails."""


class _Runs(Struct, array_like=True):
    generation: int
    history: int
    runs: list[tuple[str, int, Interval, bytes]]
    """An output's name, its first put here, its period, and the digests from there on."""
    epoch: int = 0
    gets: Gets = {}


class _Offered(TypedDict):
    """A digest that was written before far had judged its put."""

    of: tuple[str, int, _Precedence]
    """The output's name, the history, and who put it."""
    put: tuple[int, bytes]


class Digests(Struct):
    whole: bool = False
    latest: dict[str, dict[int, tuple[_Precedence, bytes]]] = {}
    gets: Gets = {}
    """The latest that had begun."""

    @classmethod
    def of(
        cls, files: Iterable[bytes], block: int, generation: int, history: int, epoch: int
    ) -> "Digests":
        """Of the puts and gets from that generation on."""
        found = cls()
        for data in files:
            (texts, is_sound), is_current = unpack(data, block), False
            for entry in _entries(texts):
                if isinstance(entry, _Runs):
                    is_current = entry.epoch >= epoch
                    if entry.history == history and entry.generation >= generation:
                        found._note_gets(entry.gets)
                for name, time, in_history, precedence, digest in _puts_in(entry):
                    if precedence[0] >= generation and in_history == history:
                        found._note(name, time, precedence, digest)
            found.whole |= is_current and is_sound
        return found

    @property
    def puts(self) -> dict[str, dict[int, bytes]]:
        return {name: {t: d for t, (_, d) in puts.items()} for name, puts in self.latest.items()}

    def merge(self, other: "Digests") -> None:
        self._note_gets(other.gets)
        for name, puts in other.latest.items():
            for time, each in puts.items():
                self._note(name, time, *each)

    def _note(self, name: str, time: int, precedence: _Precedence, digest: bytes) -> None:
        puts = self.latest.setdefault(name, {})
        if time not in puts or puts[time][0] <= precedence:
            puts[time] = precedence, digest

    def _note_gets(self, gets: Gets) -> None:
        self.gets |= {name: t for name, t in gets.items() if t > self.gets.get(name, -1)}


def _entries(texts: Iterable[bytes]) -> Iterator[_Runs | _Offered]:
    for text in texts:
        with suppress(msgspec.DecodeError):
            listed = text if text.startswith(_LIST) else b"\x91" + text
            yield from msgspec.msgpack.decode(listed, type=list[_Runs | _Offered])


def _puts_in(entry: _Runs | _Offered) -> Iterator[tuple[str, int, int, _Precedence, bytes]]:
    """The name, time, history, precedence and digest of each."""
    if isinstance(entry, dict):
        (name, history, precedence), (time, digest) = entry["of"], entry["put"]
        yield name, time, history, precedence, digest
        return
    stands = entry.generation, entry.epoch, ANY, ANY
    for name, first, period, digests in entry.runs:
        for at in range(0, len(digests), _DIGEST):
            time = first + at // _DIGEST * period
            yield name, time, entry.history, stands, digests[at : at + _DIGEST]
