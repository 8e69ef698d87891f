"""The coupled run that the faults strike: its components, and every value that they put."""

import random
from dataclasses import dataclass, field, replace
from functools import cached_property
from pathlib import Path

import msgspec
import numpy as np

from tests.chaos.meshes import Lattice, Scrip

STEP = 1800
OUTPUT = "state"
PATTERNS = {"smooth": np.float64, "patchy": np.float32}
"""The fields that differ from cell to cell. The third field, `stamp`, holds its own step."""


@dataclass(frozen=True)
class Input:
    """Times are in steps."""

    producer: str
    every: int = 1
    lag: int = 0
    mean: bool = False
    max_behind: int = 4
    delivery: str = "auto"

    def window(self, step):
        """The steps of the puts in a read. It is empty if there is no such read."""
        last = step - self.lag
        first = last - self.every + 1 if self.mean else last
        return range(first, last + 1) if first >= 0 and step % self.every == 0 else range(0)

    def due_before(self, put):
        """The read that must have been made before this step is saved."""
        return ((put + self.lag) // self.every - self.max_behind) * self.every

    def settings(self):
        """As the run file and `attach` take them."""
        return {
            "from": f"{self.producer}.{OUTPUT}",
            "every": self.every * STEP,
            "lag": self.lag * STEP,
            "reduce": "mean" if self.mean else "instant",
            "max_behind": self.max_behind,
            "delivery": self.delivery,
        }


@dataclass(frozen=True)
class Component:
    ranks: int
    mesh: Lattice | Scrip
    inputs: dict[str, Input] = field(default_factory=dict)
    produces: bool = True
    checkpoint_every: int = 0
    replay: str = "exact"
    drifts: bool = False
    """Whether a restarted rank may put other values than it did before."""
    blocks_a_rank: int = 1
    bands: int = 0
    """If given, the runs go column by column through so many bands of rows, and so are blocks."""
    fortran: bool = False
    levels: int = 0
    """Instead of the workload's."""
    guest: bool = False
    """It is not in the run file. It attaches, reads for a while, closes, and attaches again."""
    land: Lattice | Scrip | None = None
    """If given, the last rank has the cells that this mesh masks, so that nobody feeds it."""
    fails: bool = False
    """Whether it leaves `lost_reads` at its default. After `DataLost`, one short life accepts."""

    @property
    def lost_reads(self):
        """Without checkpoints, a reader of means prevents losses, as the archiver does."""
        if self.fails:
            return "fail"
        has_means = any(use.mean for use in self.inputs.values())
        return "prevent" if has_means and not (self.checkpoint_every or self.guest) else "accept"

    @cached_property
    def owner(self):
        """Each cell's rank. Runs of cells with equally many unmasked ones are dealt in turn."""
        mask, ranks = (self.land or self.mesh).mask, self.ranks - bool(self.land)
        order, before = np.arange(len(mask)), np.empty(len(mask), int)
        if self.bands:
            row, column = np.divmod(order, self.mesh.columns)
            order = np.lexsort([column, row * self.bands // self.mesh.rows])
        before[order] = np.cumsum(mask[order]) - mask[order]
        owner = before * ranks * self.blocks_a_rank // mask.sum() % ranks
        return np.where(mask, owner, ranks) if self.land else owner

    def is_unfed(self, rank):
        return bool(self.land) and rank == self.ranks - 1

    def cells(self, rank):
        return np.flatnonzero(self.owner == rank)


@dataclass(frozen=True)
class Workload:
    seed: int
    components: dict[str, Component]
    machines: int
    step_seconds: float = 0.04
    levels: int = 4
    """Of `stamp`, which gives a piece its bulk."""
    sample: int = 96
    """The most cells of a frame that are recorded one by one."""
    lost: float = 15
    memory: str = "2GiB"
    durability: str = "auto"
    tls: bool = False
    naps: bool = True
    """Whether pure consumers sometimes hold the others up, which would pass for a slow failover."""
    layout: int = 0
    wide: bool = False
    """Whether all fields are float64, which lets producers' brokers begin the sums."""
    extra_to_finish: float = 0
    """Seconds, for a load whose last steps outlast the usual patience even with no fault."""
    in_job: bool = False

    @property
    def environment(self):
        """What tells the brokers that a scheduler runs them."""
        return {"PBS_JOBID": "1.chaos"} if self.in_job else {}

    @property
    def logs_puts(self):
        return self.in_job and self.durability != "disk"

    @property
    def patterns(self):
        return dict.fromkeys(PATTERNS, np.float64) if self.wide else PATTERNS

    @property
    def ranks(self):
        return [(name, rank) for name, c in self.components.items() for rank in range(c.ranks)]

    def share(self, machine):
        """The ranks that begin on a machine."""
        ranks = self.ranks
        return [r for at, r in enumerate(ranks) if at * self.machines // len(ranks) == machine]

    def in_fortran(self, names):
        changed = {name: replace(self.components[name], fortran=True) for name in names}
        return replace(self, components=self.components | changed)

    def with_guests(self):
        mesh, air = self.components["viewer"].mesh, Input("atmosphere", max_behind=2)
        inputs = {
            "notebook": {"atmosphere": air, "ocean": Input("ocean", every=2, delivery="direct")},
            "probe": {
                "atmosphere": replace(air, every=3, lag=1, mean=True),
                "surface": Input("land" if "land" in self.components else "ice", every=3),
            },
        }
        guests = {name: Component(1, mesh, inputs[name], False, guest=True) for name in inputs}
        return replace(self, components=self.components | guests)

    def with_land(self):
        """Two readers of the ocean, each with a rank wholly over land.

        The tides mask the land themselves. The buoys, if they can, find it missing at its source.
        """
        sea = self.components["ocean"].mesh
        whole = msgspec.structs.replace(sea, islands=False) if isinstance(sea, Lattice) else sea
        inputs = {
            "ocean": Input("ocean", max_behind=2, delivery="bundled"),
            "means": Input("ocean", every=3, mean=True, delivery="direct"),
        }
        readers = {
            "buoys": Component(2, whole, inputs, False, land=sea),
            "tides": Component(2, sea, inputs, False, checkpoint_every=6, land=sea),
        }
        return replace(self, components=self.components | readers)

    def with_gauge(self):
        """A reader that a power cut may refuse."""
        inputs = {
            "atmosphere": Input("atmosphere", max_behind=2, delivery="direct"),
            "floes": Input("ice", every=2, lag=1, delivery="bundled"),
            "runoff": Input("river", every=3, lag=2, mean=True),
        }
        gauge = Component(2, self.components["viewer"].mesh, inputs, False, fails=True)
        return replace(self, components=self.components | {"gauge": gauge})

    def redecomposable(self):
        """All ranks can restart at one step, and a cell's value does not depend on its owner."""
        components = {
            name: replace(c, drifts=False, checkpoint_every=c.checkpoint_every or 6 * (c.ranks > 1))
            for name, c in self.components.items()
        }
        return replace(self, components=components)

    def dealt(self, layout):
        """After this many redecompositions."""
        components = {
            name: replace(c, blocks_a_rank=c.blocks_a_rank + layout % 4)
            for name, c in self.components.items()
        }
        return replace(self, components=components, layout=layout) if layout else self

    def sampled(self, count):
        """The places, among a rank's `count` cells, of those that are recorded."""
        return np.linspace(0, count - 1, min(count, self.sample)).round().astype(int)

    def run_file(self):
        lines = [
            f'timeouts = {{ lost = "{self.lost:g}s" }}',
            f'storage = {{ memory = "{self.memory}", durability = "{self.durability}" }}',
            f"network.tls = {str(self.tls).lower()}",
        ]
        for name, component in self.components.items():
            if component.guest:
                continue
            lines += [f"[components.{name}]", f"ranks = {component.ranks}"]
            if component.checkpoint_every:
                lines.append(f"checkpoint_every = {component.checkpoint_every * STEP}")
            elif component.inputs and not component.fails:
                lines.append(f'lost_reads = "{component.lost_reads}"')
            if component.produces:
                lines += [
                    f'replay = "{component.replay}"',
                    f"[components.{name}.outputs.{OUTPUT}]",
                    f"every = {STEP}",
                    f"fields.stamp.levels = {component.levels or self.levels}",
                    *(
                        f'fields.{f}.dtype = "{dtype.__name__}"'
                        for f, dtype in self.patterns.items()
                    ),
                ]
            for key, use in component.inputs.items():
                lines.append(f"[components.{name}.inputs.{key}]")
                lines += [f"{setting} = {value!r}" for setting, value in use.settings().items()]
        return "\n".join(lines) + "\n"

    def save(self, records: Path):
        records.mkdir(parents=True, exist_ok=True)
        (records / "workload.json").write_bytes(msgspec.json.encode(self))
        (records / "run.toml").write_text(self.run_file())

    @staticmethod
    def load(records: Path):
        return msgspec.json.decode((records / "workload.json").read_bytes(), type=Workload)


def values(cells, size, step, variant):
    """What `smooth` and `patchy` hold in these cells of a grid of `size`."""
    return 3000.0 * variant + 20 * (step % 101) + 8 * cells / size + cells * 0.618 % 1


def invalid(name, cells, size, step):
    """`patchy` lacks scattered cells, and a band that is wide enough to hide whole targets."""
    if name == "smooth":
        return np.zeros(len(cells), bool)
    return ((cells // 5 + step) % 7 == 0) | ((cells * 6 // size + step) % 5 == 0)


def level_offsets(levels):
    return np.arange(levels)[:, None] / 1024


def small(seed, machines=5):
    """Fifteen ranks. The seed chooses the size of a piece, and how much goes to disk."""
    chance = random.Random(seed)
    sea = Lattice(24, 14, west=-3.0, islands=True)
    components = {
        "ocean": Component(
            4,
            sea,
            {
                "air": Input("atmosphere", lag=1, delivery="bundled"),
                "runoff": Input("river", every=2, lag=1, mean=True),
            },
            checkpoint_every=8,
        ),
        "atmosphere": Component(
            4,
            Lattice(17, 11, west=10.0),
            {
                "sea": Input("ocean", delivery="direct"),
                "floes": Input("ice", every=2, lag=1, delivery="direct"),
            },
            checkpoint_every=12,
            drifts=True,
            blocks_a_rank=3,
        ),
        "river": Component(1, Lattice(9, 5), drifts=True),
        "ice": Component(
            2,
            sea,
            {
                "sea": Input("ocean", delivery="bundled"),
                "air": Input("atmosphere", every=3, lag=1, mean=True),
            },
            checkpoint_every=10,
            replay="keep-first",
            drifts=True,
        ),
        "archiver": Component(
            2,
            Lattice(12, 6),
            {name: Input(name, every=7, mean=True) for name in ("ocean", "atmosphere")},
            produces=False,
            checkpoint_every=14,
        ),
        "viewer": Component(
            2,
            Lattice(10, 8, west=-180.0),
            {
                "ocean": Input("ocean", every=2, max_behind=2, delivery="bundled"),
                "atmosphere": Input("atmosphere", every=2, max_behind=2, delivery="direct"),
            },
            produces=False,
        ),
    }
    levels, memory = chance.choice([(4, "2GiB"), (200, "2GiB"), (200, "4MiB")])
    durability = chance.choice(["auto", "auto", "auto", "disk"])
    return Workload(seed, components, machines, levels=levels, memory=memory, durability=durability)


def real(seed, machines, folder: Path):
    """The same on a displaced-pole ocean, a cubed sphere and other grids of real models."""
    base = small(seed, machines)
    files = {
        "ocean": "scrip_pop43_displaced_pole_radians.nc",
        "ice": "scrip_mpas_qu240_ocean_radians.nc",
        "atmosphere": "scrip_cubed_sphere_ne30pg2.nc",
        "river": "scrip_ne4np4_pentagons.nc",
        "archiver": "scrip_gaussian_t42.nc",
        "viewer": "scrip_ne4np4_pentagons.nc",
    }
    components = {
        name: replace(component, mesh=Scrip(str(folder.absolute() / files[name])))
        for name, component in base.components.items()
    }
    return replace(base, components=components, levels=2, step_seconds=0.08)


def bulky(seed, machines=5):
    """Sizes at which the data takes other paths.

    Pieces of 0.4 to 4 MB are sent from their slots and read by several threads, direct packets go
    ahead as drafts, the ice gets the ocean's whole pieces, and the land is planned in tiles.
    """
    base, sea = small(seed, machines), Lattice(96, 56, west=-3.0, islands=True)
    ocean, atmosphere, river, ice, archiver, viewer = base.components.values()
    components = {
        "ocean": replace(ocean, mesh=sea, drifts=True),
        "atmosphere": replace(atmosphere, mesh=Lattice(68, 44, west=10.0)),
        "river": river,
        "ice": replace(
            ice, mesh=sea, inputs=ice.inputs | {"sea": Input("ocean", delivery="direct")}
        ),
        "land": Component(2, Lattice(800, 400), checkpoint_every=14, drifts=True, levels=2),
        "archiver": replace(
            archiver,
            ranks=1,
            mesh=Lattice(72, 36),
            inputs=archiver.inputs | {"land": Input("land", every=7, mean=True, max_behind=2)},
        ),
        "viewer": replace(viewer, mesh=Lattice(50, 30, west=-180.0)),
    }
    memory = "2GiB" if base.memory == "2GiB" else "32MiB"
    return replace(base, components=components, levels=64, memory=memory, step_seconds=0.1)


def dense(seed, machines=17):
    """Shapes for which brokers take sums.

    The ocean's cells are dealt in short runs, so that several machines feed each target cell. The
    map is a coarse reader of the land, which is large enough for regrid workers.
    """
    base, sea = small(seed, machines), Lattice(120, 70, west=-3.0, islands=True)
    ocean, atmosphere = base.components["ocean"], base.components["atmosphere"]
    inputs = atmosphere.inputs | {"sea": Input("ocean", delivery="bundled")}
    components = base.components | {
        "ocean": replace(ocean, ranks=10, mesh=sea, blocks_a_rank=11, drifts=True),
        "atmosphere": replace(atmosphere, ranks=6, inputs=inputs, blocks_a_rank=7),
        "land": Component(12, Lattice(800, 400), checkpoint_every=14, drifts=True, levels=1),
        "map": Component(
            1,
            Lattice(48, 20),
            {
                "atmosphere": Input("atmosphere", every=2),
                "land": Input("land", every=2, max_behind=2, delivery="bundled"),
                "means": Input("land", every=5, mean=True, max_behind=2),
            },
            produces=False,
        ),
    }
    return replace(base, components=components, levels=4, wide=True, step_seconds=0.1)


def halvard(seed, machines=60, dense=False):
    """960 model ranks, which put about 180 MB a step. Cells are in blocks, or dealt finely."""
    sea, degree = Lattice(1440, 720, islands=True), Lattice(360, 180)
    daily = {name: Input(name, every=48, mean=True) for name in ("ocean", "atmosphere")}
    hourly = {name: Input(name, every=2) for name in ("ocean", "atmosphere")}
    air, water = Input("atmosphere", lag=1), Input("ocean")
    components = {
        "ocean": Component(384, sea, {"air": air}, checkpoint_every=6, bands=16),
        "atmosphere": Component(
            512,
            degree,
            {"sea": water, "floes": Input("ice", lag=1)},
            checkpoint_every=6,
            drifts=True,
            bands=16,
        ),
        "ice": Component(
            64, degree, {"sea": water, "air": air}, checkpoint_every=6, replay="keep-first", bands=6
        ),
        "archiver": Component(1, degree, daily, produces=False),
        "viewer": Component(1, degree, hourly, produces=False),
    }
    for name, runs in {"ocean": 241, "atmosphere": 61}.items() if dense else ():
        components[name] = replace(components[name], bands=0, blocks_a_rank=runs)
    settings = {"step_seconds": 1, "levels": 19, "sample": 24, "lost": 60, "wide": dense}
    return Workload(seed, components, machines, **settings)
