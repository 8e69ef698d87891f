"""The exchange that Gridlink and its peers are timed on, and the named cases of it."""

import argparse
import dataclasses
from dataclasses import dataclass, field
from typing import Any, Self

import numpy as np

from benchmarks import grids
from gridlink.apps.demo.decomposition import Split, blocks
from gridlink.apps.demo.lattice import Lattice
from gridlink.apps.demo.world import Domain, GridDomain, LatticeDomain, dense_split

SIDES = ("ocean", "atmosphere")
WARM_UP = 5
"""Exchanges before those that count. The first of them includes the set-up."""

_LAYOUTS = "blocks", "strips", "columns", "dense"
_GRIDLINK_ONLY = {
    "dtype",
    "levels",
    "land",
    "invalid",
    "behind",
    "durability",
    "in_job",
    "accept",
    "checkpoint_steps",
    "delivery",
    "no_wait",
    "out",
    "tls",
}

CASES: dict[str, dict[str, Any]] = {
    "blocks": {},
    "strips": {"layout": "strips", "atmosphere_ranks": 360},
    "dense": {"layout": "dense"},
    "fat": {"ocean_ranks": 12, "atmosphere_ranks": 16},
    "small": {"ocean_ranks": 16, "atmosphere_ranks": 16, "ocean_grid": "360x180"},
    "land": {"land": True},
    "invalid": {"invalid": True},
    "float32": {"dtype": "float32"},
    "unnested": {"atmosphere_grid": "384x190"},
    "heavy": {"heavy": True},
    "one-field": {"fields": 1},
    "many-fields": {"fields": 200},
    "lagging": {"behind": 8},
    "disk": {"durability": "disk"},
    "tripolar": {"ocean_grid": "tripolar:1440x720", "land": True},
    "icosahedral": {"atmosphere_grid": "icosahedral:360x180"},
    "levels": {"fields": 4, "levels": 50},
    "big-nodes": {
        "ocean_ranks": 413,
        "atmosphere_ranks": 576,
        "ranks_per_machine": 192,
        "atmosphere_grid": "gaussian:384x190",
        "layout": "columns",
        "land": True,
        "dtype": "mixed",
        "heavy": True,
    },
}


def _option(default: Any, text: str, *choices: str) -> Any:
    return field(default=default, metadata={"help": text, "choices": choices or None})


@dataclass(frozen=True)
class Workload:
    ocean_ranks: int = _option(384, "ranks of the ocean")
    atmosphere_ranks: int = _option(512, "ranks of the atmosphere")
    ocean_grid: str = _option("1440x720", f"[KIND:]COLUMNSxROWS; kinds: {', '.join(grids.KINDS)}")
    atmosphere_grid: str = _option("360x180", "likewise")
    layout: str = _option(
        "blocks",
        "strips: rows against columns; round robin: the atmosphere (columns) or both (dense)",
        *_LAYOUTS,
    )
    heavy: bool = _option(False, "one rank in a hundred has ten times the cells")
    fields: int = _option(20, "fields each way")
    steps: int = _option(100, "timed exchanges")
    dtype: str = _option(
        "float64", "mixed: every second field is float32", "float64", "float32", "mixed"
    )
    levels: int = _option(0, "of each field")
    land: bool = _option(False, "mask three tenths of the ocean")
    invalid: bool = _option(False, "mark another tenth of the cells invalid at each step")
    behind: int = _option(0, "put this many steps first, and time catching up, for each read")
    durability: str = _option("auto", "as in the run file", "auto", "memory", "disk")
    in_job: bool = _option(False, "as in a scheduler's job")
    accept: bool = _option(False, 'lost_reads = "accept", so that no get waits for a disk')
    checkpoint_steps: int = _option(0, "steps between checkpoints, which are not timed")
    delivery: str = _option("auto", "as in the run file", "auto", "direct", "bundled")
    no_wait: bool = _option(False, "put(wait=False), with the receipt awaited after the get")
    out: bool = _option(False, "get(out=) into the same arrays each time")
    tls: bool = _option(False, "as in the run file")
    ranks_per_machine: int = _option(16, "on each simulated machine")

    @classmethod
    def add_options(cls, parser: argparse.ArgumentParser) -> None:
        parser.add_argument("case", nargs="?", default="blocks", choices=CASES, metavar="CASE")
        parser.epilog = f"CASE sets some of the options: {', '.join(CASES)}. The default is blocks."
        for option in dataclasses.fields(cls):
            flag, kind = "--" + option.name.replace("_", "-"), type(option.default)
            if kind is bool:
                parser.add_argument(
                    flag, action="store_true", default=None, help=option.metadata["help"]
                )
            else:
                parser.add_argument(flag, type=kind, **option.metadata)

    @classmethod
    def chosen(cls, options: argparse.Namespace) -> Self:
        given = {option.name: getattr(options, option.name) for option in dataclasses.fields(cls)}
        return cls(**CASES[options.case] | {k: v for k, v in given.items() if v is not None})

    def changes(self) -> dict[str, Any]:
        """The settings that are not the default."""
        usual = dataclasses.asdict(Workload())
        return {k: v for k, v in dataclasses.asdict(self).items() if v != usual[k]}

    def require_plain(self, parser: argparse.ArgumentParser, *but: str) -> None:
        """Refuse the settings that only Gridlink's own benchmark honours."""
        if special := sorted(set(self.changes()) & _GRIDLINK_ONLY - set(but)):
            parser.error(f"only benchmarks.exchange takes {', '.join(special)}")
        if self.layout == "columns" or ":" in self.ocean_grid + self.atmosphere_grid:
            parser.error("only benchmarks.exchange takes that layout or kind of grid")

    @property
    def ranks(self) -> tuple[int, int]:
        return self.ocean_ranks, self.atmosphere_ranks

    def scales(self, side: int) -> dict[str, float]:
        return {f"f{k}": 2.0 + k + side / 2 for k in range(self.fields)}

    def dtypes(self) -> dict[str, str]:
        kinds = ("float64", "float32") if self.dtype == "mixed" else (self.dtype,)
        return {name: kinds[k % len(kinds)] for k, name in enumerate(self.scales(0))}

    def domains(self) -> list[Domain]:
        return [_domain(self.ocean_grid, self.land), _domain(self.atmosphere_grid, land=False)]

    def split(self, side: int, domains: list[Domain]) -> Split:
        ranks, grid = self.ranks[side], domains[side].grid
        if self.layout == "dense":
            return dense_split(domains[side], ranks, domains[1], self.atmosphere_ranks)
        if self.layout == "columns" and side == 1:
            return lambda rank: np.arange(rank, grid.size, ranks)
        loads = [10 if self.heavy and rank % 100 == 5 else 1 for rank in range(ranks)]
        bands = (ranks, 1)[side] if self.layout == "strips" else None
        return blocks(grid.shape, loads, bands)


def _domain(text: str, land: bool) -> Domain:
    kind, _, size = text.rpartition(":")
    lattice = Lattice(*map(int, reversed(size.split("x"))))
    return GridDomain(grids.KINDS[kind](lattice, land)) if kind else LatticeDomain(lattice, land)
