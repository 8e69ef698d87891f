"""Carries a rank's check of dates over its restarts and jobs.

A new process could not tell a stale record from a constant, since neither's date moves.
"""

from contextlib import suppress
from functools import cached_property
from pathlib import Path

import msgspec

_KEPT = 8
"""Entries for each field. A restart may go back several checkpoints."""


class Dates(msgspec.Struct, frozen=True):
    """What a field's dated puts have shown, up to one of them."""

    put: int
    every: int
    """The output's longest interval."""
    stamp: int
    """That put's date, as a model time."""
    spacings: tuple[int, int, int]
    """Between the last four records, leaving out a climatology's jump to its start."""
    on_time_since: int | None
    """The first put, if every put from it on has had its own time as its date."""


class DateNotes:
    """One rank's file. If it is lost or cannot be written, the next process's check begins anew."""

    def __init__(self, path: Path | None) -> None:
        self._path = path

    def before(self, key: str, t: int, every: int) -> Dates | None:
        """The entry of the put just before `t`, unless the output then had another period."""
        entries = (each for each in self._entries.get(key, ()) if each.every == every)
        return next((each for each in entries if each.put < t <= each.put + every), None)

    def add(self, latest: dict[str, Dates]) -> None:
        """Entries of later puts are dropped, since the rank has gone back."""
        if not (self._path and latest):
            return
        for key, dates in latest.items():
            earlier = [each for each in self._entries.get(key, ()) if each.put < dates.put]
            self._entries[key] = [*earlier, dates][-_KEPT:]
        with suppress(OSError):
            self._path.parent.mkdir(exist_ok=True)
            draft = self._path.with_name(f".{self._path.name}")
            draft.write_bytes(msgspec.json.encode(self._entries))
            draft.replace(self._path)

    @cached_property
    def _entries(self) -> dict[str, list[Dates]]:
        """By output and field, in order of time."""
        if self._path:
            with suppress(OSError, msgspec.DecodeError):
                return msgspec.json.decode(self._path.read_bytes(), type=dict[str, list[Dates]])
        return {}
