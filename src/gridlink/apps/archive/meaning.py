"""Fields that became totals or vectors, or ceased to be, while a file or a month was half done.

What was regridded before that is something else than what follows. So it is written as missing.
Work is signed with the name of its meaning, and a file of that name says what each field then was.
"""

import hashlib
from collections.abc import Callable
from contextlib import suppress
from functools import cache, partial
from pathlib import Path
from typing import NamedTuple

import msgspec

from gridlink import Grid
from gridlink.apps.archive.target import Target
from gridlink.spec import Coupling, conversion, version_at
from gridlink.util.durable import write_whole


def quantities(coupling: Coupling) -> dict[str, str]:
    """For each field, a text that differs if values from both sides of an edit cannot be added."""
    found: dict[str, list[str]] = {}
    for part in coupling.each_part():
        for name, field in part.input.fields.items():
            made = field.conversion or field.derived
            words = (
                field.quantity,
                made.units if made else "",
                field.weight_by,
                part.input.normalize,
            )
            found.setdefault(name, []).extend(words)
    return {name: "\n".join(words) for name, words in found.items()}


def rescaling(coupling: Coupling, name: str, old: str, new: str) -> tuple[float, float] | None:
    """The factor and offset from one of a field's `quantities` to the present, if there are any."""
    if old == new:
        return 1, 0
    parts = [part for part in coupling.each_part() if name in part.input.fields]
    was, now = old.split("\n"), new.split("\n")
    if len(was) != len(now) or any(part.input.fields[name].derived for part in parts):
        return None
    put = parts[0].input.fields[name].sent(parts[0].output).units
    units = was[1] or put, now[1] or put
    del was[1::4], now[1::4]
    with suppress(ValueError):
        return conversion(*units) if was == now else None
    return None


class _Kind(NamedTuple):
    is_total: bool = False
    vectors: tuple[tuple[str, str], ...] = ()


_Kinds = dict[str, dict[str, _Kind]]
"""By part and field."""


class Meaning:
    """That of the read which a rank is writing."""

    def __init__(self, target: Target, folder: Path, grid_of: Callable[[str, str], Grid]) -> None:
        self._coupling, self._folder, source = target.coupling, folder, cache(grid_of)
        self._targets = {
            part.name: Target(part, target.grid, partial(source, part.producer, part.output.grid))
            for part in target.coupling.each_part()
        }
        self.follow(target.coupling.first)

    def follow(self, t: int) -> None:
        """A read from before an edit has the fields and vectors of its time."""
        begin = self._coupling.window(t)[0]
        self._kinds = {part.name: _kinds(part, begin) for part in self._coupling.each_part()}
        self._text = msgspec.json.encode(self._kinds, order="sorted")
        self.name = hashlib.sha256(self._text).hexdigest()[:12]

    def keep(self) -> None:
        """Before anything is signed with its name."""
        if not (file := self._file(self.name)).exists():
            write_whole(file, self._text, 0o666)

    def changed(self, name: str) -> set[str]:
        """The fields whose values differ under that name. It may wait for their producers."""
        found = set()
        for part, kinds in ({} if name == self.name else self._under(name)).items():
            target = self._targets[part]
            for field in kinds.keys() & self._kinds[part].keys():
                old, new = kinds[field], self._kinds[part][field]
                if old == new or target.is_sources:
                    continue
                if old.is_total != new.is_total or target.may_turn():
                    found.add(field)
        return found

    def _under(self, name: str) -> _Kinds:
        """Without its file, each field that may have gained something is taken to have."""
        with suppress(FileNotFoundError, msgspec.DecodeError):
            kinds = msgspec.json.decode(self._file(name).read_bytes(), type=_Kinds)
            return {part: kinds[part] for part in kinds.keys() & self._kinds.keys()}
        read, specs = self._coupling.input, self._coupling.fields
        totals = sorted(field for field, spec in specs.items() if spec.extensive)
        components = sorted(set().union(*self._coupling.vectors[len(read.vectors) :]))
        first = (read.original or read).fields
        gains = tuple([n for n in names if n in first] for names in (totals, components))
        of_gains = hashlib.sha256(repr(gains).encode()).hexdigest()[:8] if any(gains) else ""
        vouched = first if name == of_gains else {}  # A stored name that knows no added field.
        plain = {field: _Kind() for field in totals + components if field not in vouched}
        return dict.fromkeys(self._kinds, plain)

    def _file(self, name: str) -> Path:
        return self._folder / f"{name}.meaning"


def _kinds(part: Coupling, begin: int) -> dict[str, _Kind]:
    """Today's vectors hold in an earlier version too, for the fields that it shares with today."""
    read, version = part.beginning_at(begin), version_at(part.input, begin)
    todays = {name for name in read.fields if not version or version.served.get(name, name) == name}
    vectors = sorted({*read.vectors, *filter(todays.issuperset, part.vectors)})
    source = {name: field.source for name, field in read.input.fields.items()}

    def vectors_with(name: str) -> tuple[tuple[str, str], ...]:
        """By the producer's names, which an edit of the reader's leaves alone."""
        return tuple(sorted({(source[x], source[y]) for x, y in vectors if name in (x, y)}))

    return {n: _Kind(bool(spec.extensive), vectors_with(n)) for n, spec in read.fields.items()}
