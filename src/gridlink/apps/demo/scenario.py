"""The size of a demo run, and which ranks go on which machine."""

import math
import os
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
    steps: int = 2 * DAY // STEP
    """The models exchange at step 0 and after each of this many computations."""
    step_seconds: float = 2.0
    imbalance: float = 0.2
    """The share of a step by which the quickest ranks finish early."""
    checkpoint_steps: int = 0
    consumers: bool = True
    """Whether the archiver and the viewer take part."""
    tls: bool = False

    @property
    def components(self) -> tuple[str, ...]:
        return MODELS + CONSUMERS if self.consumers else MODELS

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

    def machine(self, component: str, rank: int) -> int:
        """The models fill the machines in order. The consumers are spread over them."""
        if component == "viewer":
            return self.machines - 1
        if component == "archiver":
            return rank * self.machines // self.ranks[component]
        before = sum(self.ranks[name] for name in MODELS[: MODELS.index(component)])
        return (before + rank) * self.machines // sum(self.ranks[name] for name in MODELS)

    def compute_seconds(self, rank: int) -> float:
        """Even ranks compute for the whole step, and odd ones finish early by various amounts."""
        return self.step_seconds * (1 - self.imbalance * scatter(rank) * (rank % 2))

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


def scatter(rank: int) -> float:
    """A number in [0, 1) that is far from those of the neighbouring ranks."""
    return rank * (math.sqrt(5) - 1) / 2 % 1


def named(size: str) -> Scenario:
    """`local` is Halvard's grids on 32 cores, and has fewer ranks and cells on fewer."""
    if size != "local":
        return {"halvard": HALVARD, "large": LARGE}[size]
    pairs = max(2, min(16, len(os.sched_getaffinity(0)) // 2))
    return WORKSTATION.scaled(pairs / WORKSTATION.ranks["ocean"])


WORKSTATION = Scenario(
    ranks={"ocean": 16, "atmosphere": 16, "ice": 8, "archiver": 1, "viewer": 1},
    machines=3,
    step_seconds=0.2,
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
