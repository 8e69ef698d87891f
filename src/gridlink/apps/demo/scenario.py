"""The size of a demo run, and which ranks go on which machine."""

import math
import os
from collections.abc import Sequence
from pathlib import Path
from typing import Literal, Self

import msgspec
from msgspec import Struct

from gridlink.errors import ConfigError

STEP = 1800
DAY = 86400
MODELS = ("ocean", "atmosphere", "ice")
CONSUMERS = ("archiver", "viewer")

Shape = tuple[int, int]
"""Rows and columns."""


class Scenario(Struct, frozen=True, kw_only=True):
    ranks: dict[str, int]
    machines: int
    ocean_shape: Shape = (720, 1440)
    atmosphere_shape: Shape = (180, 360)
    ocean_file: str = ""
    atmosphere_file: str = ""
    layout: Literal["blocks", "dense"] = "blocks"
    bilinear: bool = False
    """Whether the ocean and the ice read the atmosphere by that method. It needs lattices."""
    steps: int = 2 * DAY // STEP
    """The models exchange at step 0 and after each of this many computations."""
    step_seconds: float = 2.0
    working: bool = True
    """Otherwise the models sleep and make no global sum, to load the brokers alone."""
    controls: bool = True
    """Whether steps without the coupler take turns with the others, to measure the overhead."""
    imbalance: float = 0.2
    """The share of a step by which the quickest ranks finish early."""
    checkpoint_steps: int = DAY // STEP
    consumers: bool = True
    """Whether the archiver and the viewer take part."""
    tls: bool = False
    apart: bool = False
    """Whether each machine runs its own share of the ranks."""
    hosts: tuple[str, ...] = ()
    """Those machines' names, which the global sum needs."""
    spare_hosts: tuple[str, ...] = ()
    sum_port: int = 8000
    """The first of four for each machine."""

    @property
    def sums(self) -> bool:
        return self.working and (bool(self.hosts) or not self.apart)

    @property
    def components(self) -> tuple[str, ...]:
        return MODELS + CONSUMERS if self.consumers else MODELS

    def interpolates(self, consumer: str, producer: str) -> bool:
        return self.bilinear and producer == "atmosphere" and consumer in MODELS

    def scaled(self, fraction: float) -> Self:
        """That share of the machines, the ranks and the cells, for weak scaling."""
        rows = max(2, round(self.atmosphere_shape[0] * math.sqrt(fraction)))
        shrink = rows / self.atmosphere_shape[0]
        ocean_rows, ocean_columns = (round(n * shrink) for n in self.ocean_shape)
        return msgspec.structs.replace(
            self,
            ranks={name: max(1, round(n * fraction)) for name, n in self.ranks.items()},
            machines=max(3, round(self.machines * fraction)),
            ocean_shape=(ocean_rows, ocean_columns),
            atmosphere_shape=(rows, round(self.atmosphere_shape[1] * shrink)),
        )

    def spread_over(self, hosts: Sequence[str], spares: Sequence[str] = ()) -> Self:
        return msgspec.structs.replace(
            self,
            apart=True,
            machines=len(hosts) or self.machines,
            hosts=tuple(hosts),
            spare_hosts=tuple(spares),
        )

    def machine(self, component: str, rank: int) -> int:
        """The models fill the machines in order. The consumers are spread over them."""
        if component == "viewer":
            return self.machines - 1
        if component == "archiver":
            return rank * self.machines // self.ranks[component]
        return self.machine_of(self.places(component)[rank])

    def places(self, model: str = "all") -> range:
        """A model's ranks, counted through all the models."""
        if model == "all":
            return range(sum(self.ranks[name] for name in MODELS))
        before = sum(self.ranks[name] for name in MODELS[: MODELS.index(model)])
        return range(before, before + self.ranks[model])

    def machine_of(self, place: int) -> int:
        """As `gridlink broker --share` deals them out."""
        return ((place + 1) * self.machines - 1) // len(self.places())

    def load_of(self, rank: int) -> float:
        """Even ranks compute for the whole step, and odd ones finish early by various amounts."""
        return 1 - self.imbalance * scatter(rank) * (rank % 2)

    def save(self, directory: Path) -> None:
        (directory / "demo.json").write_bytes(msgspec.json.format(msgspec.json.encode(self)))

    @classmethod
    def load(cls, directory: Path) -> Self:
        try:
            return msgspec.json.decode((directory / "demo.json").read_bytes(), type=cls)
        except (OSError, msgspec.DecodeError) as error:
            raise ConfigError(
                f"{directory} holds no demo ({error}). Write one with `gridlink demo --prepare`."
            ) from None


def read_hosts(file: Path) -> list[str]:
    try:
        hosts = file.read_text("utf-8-sig").split()
    except (OSError, UnicodeError) as error:
        raise ConfigError(f"Cannot read the list of hosts in {file}: {error}") from None
    if not hosts:
        raise ConfigError(f"{file} names no host. Give one on each line.")
    return hosts


def scatter(rank: int) -> float:
    """A number in [0, 1) that is far from those of the neighbouring ranks."""
    return rank * (math.sqrt(5) - 1) / 2 % 1


def named(size: str) -> Scenario:
    """`local` is Halvard's grids on 32 cores, and has fewer ranks and cells on fewer."""
    if size != "local":
        return {"halvard": HALVARD, "large": LARGE}[size]
    return WORKSTATION.scaled(max(4, min(32, len(os.sched_getaffinity(0)))) / 32)


WORKSTATION = Scenario(
    ranks={"ocean": 12, "atmosphere": 16, "ice": 4, "archiver": 1, "viewer": 1},
    machines=3,
    step_seconds=0.2,
    checkpoint_steps=12,  # A whole day's steps would fill a laptop's memory.
)
HALVARD = Scenario(
    ranks={"ocean": 384, "atmosphere": 512, "ice": 64, "archiver": 8, "viewer": 1}, machines=60
)
LARGE = Scenario(
    ranks={"ocean": 4000, "atmosphere": 5360, "ice": 640, "archiver": 100, "viewer": 1},
    machines=1000,
    ocean_shape=(2700, 3600),
    atmosphere_shape=(720, 1440),
)
