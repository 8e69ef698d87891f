"""What each rank defines before `oasis_enddef`, and what that makes of its component."""

import os
from functools import cached_property
from pathlib import Path

import numpy as np
from msgspec import Struct

from gridlink.errors import ConfigError, UsageError
from gridlink.grids.arrays import Floats, Ints, spread

OUT, IN, BOTH = 20, 21, 2
_SERIAL, _APPLE, _BOX, _ORANGE, _POINTS = range(5)


class Share(Struct):
    """One rank's part of a partition, as runs of cells."""

    starts: Ints
    lengths: Ints
    size: int
    """Of the whole grid, or 0 if the rank did not say."""

    @classmethod
    def described(cls, words: Ints, size: int) -> "Share":
        """From the integers of `oasis_def_partition`."""
        kind, count = map(int, np.append(words[:2], [0, 0])[:2])
        needs = {_SERIAL: 3, _APPLE: 3, _BOX: 5, _ORANGE: 2 + 2 * count, _POINTS: 2 + count}
        if kind not in needs:
            raise UsageError(f"{kind} is no kind of partition. They are 0 to 4.")
        if not 2 <= needs[kind] <= len(words):
            raise UsageError(f"this partition takes {needs[kind]} integers, not {len(words)}.")
        rest = words[2 : needs[kind]]
        if kind == _BOX:
            starts = words[1] + rest[2] * np.arange(rest[1])
            lengths = np.full_like(starts, rest[0])
        elif kind == _ORANGE:
            starts, lengths = rest[::2], rest[1::2]
        elif kind == _POINTS:
            starts, lengths = rest - 1, np.ones_like(rest)
        else:
            starts, lengths = words[1:2] * (kind == _APPLE), rest
        if (lengths < 0).any() or (starts[lengths > 0] < 0).any():
            raise UsageError("offsets and lengths count from 0, and points from 1. One is less.")
        return cls(starts[lengths > 0], lengths[lengths > 0], max(size, 0))

    def cells(self) -> Ints:
        run, step = spread(self.lengths)
        return self.starts[run] + step


class Variable(Struct, frozen=True):
    partition: str
    levels: int
    way: int


class GridPart(Struct):
    """A variable of grids.nc, masks.nc or areas.nc: all of it, or one rank's cells."""

    name: str
    shape: tuple[int, int, int]
    """Corners or 1, rows and columns."""
    partition: str
    values: Floats


class Definitions(Struct):
    """One rank's."""

    component: str
    shares: dict[str, Share] = {}
    variables: dict[str, Variable] = {}
    grid_parts: list[GridPart] = []
    is_root: bool = False
    """Of the model's ranks that couple."""
    home: bytes = b""
    """Its working folder."""


class Partition:
    """Ranks are numbered within their component."""

    def __init__(self, label: str, shares: dict[int, Share]) -> None:
        self._shares = {rank: share for rank, share in shares.items() if len(share.starts)}
        self.ranks = list(self._shares)
        """Those that have cells."""
        sizes = {share.size for share in shares.values()} - {0}
        if len(sizes) > 1:
            raise ConfigError(f"{label} has ig_size {min(sizes)} on one rank, and {max(sizes)}.")
        if not self.ranks:
            raise ConfigError(f"{label} has no cells on any rank.")
        self.size = max(sizes, default=sum(int(s.lengths.sum()) for s in shares.values()))
        for rank, share in self._shares.items():
            if (last := (share.starts + share.lengths).max()) > self.size:
                raise ConfigError(
                    f"{label} has {self.size} cells, but rank {rank} names cell {last}. If some "
                    "cells are on no rank, give the grid's size as ig_size."
                )

    @cached_property
    def owners(self) -> Ints:
        """For each cell, the first rank that has it, or -1."""
        owners = np.full(self.size, -1)
        for rank in reversed(self.ranks):
            owners[self._shares[rank].cells()] = rank
        return owners


class Model:
    """One component, as all its ranks have defined it."""

    def __init__(self, ranks: list[Definitions]) -> None:
        self.name, self.ranks = ranks[0].component, ranks
        self.root_first = sorted(ranks, key=lambda own: not own.is_root)
        self.home = Path(os.fsdecode(self.root_first[0].home))
        self.variables: dict[str, Variable] = {}
        for rank, own in enumerate(ranks):
            for name, variable in own.variables.items():
                if self.variables.setdefault(name, variable) != variable:
                    raise ConfigError(
                        f"{self.name} rank {rank} defines {name} with another partition, bundle "
                        "or direction than an earlier rank. Partitions match by their names, or "
                        "else by the order of the calls."
                    )
        self.partitions = {
            key: Partition(
                f"{self.name}'s partition {key}",
                {rank: own.shares[key] for rank, own in enumerate(ranks) if key in own.shares},
            )
            for key in dict.fromkeys(each.partition for each in self.variables.values())
        }

    def has(self, field: str, way: int) -> bool:
        return field in self.variables and self.variables[field].way in (way, BOTH)
