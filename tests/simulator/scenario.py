"""What is run: two coupled models and an archiver, on tiny grids. A time is a step's number."""

# ruff: noqa: B019  There are only a few geometries.

from dataclasses import dataclass
from functools import cache

import numpy as np
from msgspec.structs import replace

from gridlink.cluster.membership import FEW
from gridlink.config.spec import (
    ComponentSpec,
    FieldSpec,
    InputSpec,
    OutputSpec,
    ReadField,
    RunSpec,
)
from gridlink.grids.grid import Grid

COLUMNS = {"ocean": 9, "air": 6, "archive": 4, "guest": 3}
OUTPUT, INPUT, FIELD = "out", "in", "f"
UNREAD = "unread"
"""A second output, which nobody reads."""


@dataclass(frozen=True)
class Geometry:
    """Every grid is one row of cells."""

    fineness: int = 1
    """Multiplies the ocean's columns."""
    run: int = 0
    """If given, the ocean's cells are dealt in turn, so many at a time."""
    land: bool = False
    """The first third of the ocean is masked, so a reader's first rank may have no sources."""

    @cache
    def grid(self, name):
        return Grid.rectilinear(self._edges(name), [-30, 30], mask=self._mask(name))

    @cache
    def cells(self, name, ranks, rank):
        cells = np.flatnonzero(self._mask(name))
        if name == "ocean" and (run := min(self.run, len(cells) // ranks)):
            return cells[np.arange(len(cells)) // run % ranks == rank]
        return np.array_split(cells, ranks)[rank]

    @cache
    def weights(self, producer, consumer):
        """Worked out apart from the planner: each is a share of the target's width."""
        source, target = self._edges(producer), self._edges(consumer)
        ends = np.minimum.outer(target[1:], source[1:])
        shares = (ends - np.maximum.outer(target[:-1], source[:-1])) / np.diff(target)[:, None]
        return shares * (shares > 1e-9) * np.outer(self._mask(consumer), self._mask(producer))

    def _edges(self, name):
        return np.linspace(0, 360, COLUMNS[name] * (self.fineness if name == "ocean" else 1) + 1)

    def _mask(self, name):
        return self._edges(name)[1:] > (121 if self.land and name == "ocean" else 0)


@dataclass
class Scenario:
    run: RunSpec
    homes: dict[tuple[str, int], str]
    """The broker of each rank."""
    brokers: int = 4
    steps: int = 12
    pace: float = 0.1
    """The mean time that a rank computes in a step."""
    one_machine: bool = False
    in_job: bool = False
    fixed_ports: bool = False
    builds_ahead: bool = False
    as_if_large: bool = False
    traces: bool = False
    """Whether the holders write horizons, and their native threads are late at times."""
    ahead: int = 0
    """If given, horizons run only so many reads ahead."""
    hiccups: float = 0.0
    window: int = 1000
    differing: bool = False
    """Whether a restarted rank may put other values than before."""
    resumes: tuple[str, ...] = ("told", "last", "next")
    """Where a new life may begin reading: at `next_time`, or at its last read, or after that."""
    own_records: bool = False
    """Whether a rank with checkpoints may do that too, as from a later restart file of its own."""
    waits: tuple[bool, ...] = (True, False)
    """Whether a put waits."""
    awaits_checkpoints: bool = True
    """Or else a rank goes on for some steps before it asks for the receipt, if it ever does."""
    timeouts: tuple[float | None, ...] = (None, None, 0.002, 0.3)
    """For a get's first try."""
    guest: ComponentSpec | None = None
    holes: float = 0.0
    """The share of a piece's cells that are invalid."""
    geometry: Geometry = Geometry()

    @property
    def durable(self):
        run = self.run
        return run.durability == "disk" or (self.one_machine and not run.recovers_together)


def component(ranks, source=None, produces=True, checkpoint_every=0, every=1, **settings):
    outputs = {OUTPUT: OutputSpec(every=1, fields={FIELD: FieldSpec()})} if produces else {}
    fields = {FIELD: ReadField(source=FIELD)}
    read = source and InputSpec(
        producer=source, output=OUTPUT, fields=fields, every=every, **settings
    )
    inputs = {INPUT: read} if read else {}
    return ComponentSpec(
        ranks=ranks,
        checkpoint_every=checkpoint_every,
        outputs=outputs,
        inputs=inputs,
        lost_reads="accept",
    )


def _enlarged(spec, random, source):
    """At times with a second input, and a second output."""
    if random.random() < 0.3:
        reduce = random.choice(["instant", "mean"])
        second = component(1, source, every=2, lag=1, reduce=reduce, delivery="direct")
        spec = replace(spec, inputs=spec.inputs | {"second": second.inputs[INPUT]})
    if spec.outputs and random.random() < 0.2:
        spec = replace(spec, outputs=spec.outputs | {UNREAD: spec.outputs[OUTPUT]})
    return spec


def drawn(random):
    choice = random.choice
    checkpoints = choice([[0], [0, 3, 4], [4], [2, 4]])

    def model(source):
        lag = choice([0, 0, 1])
        return component(
            random.randint(1, 3),
            source,
            checkpoint_every=choice(checkpoints),
            lag=lag,
            max_behind=lag + choice([1, 2, 4]),
            delivery=choice(["direct", "direct", "bundled"]),
            **choice([{}, {}, {}, {"every": 2}, {"every": 2, "reduce": "mean"}]),
        )

    archive = component(
        random.randint(1, 2),
        "ocean",
        produces=False,
        checkpoint_every=choice([0, 0, 6]),
        every=choice([3, 6]),
        lag=choice([0, 1]),
        reduce="mean",
        max_behind=choice([1, 2]),
    )
    run = RunSpec(
        components={
            "ocean": model(choice(["air", "air", "air", None])),
            "air": _enlarged(model("ocean"), random, "ocean"),
            "archive": _enlarged(archive, random, "air"),
        },
        lost=choice([60.0, 60.0, 60.0, 6.0]),
        stalled=70.0,
        memory=choice([1 << 30, 1 << 30, 8000, 500]),
        durability=choice(["auto", "auto", "disk"]),
    )
    brokers = choice([3, 3, 4, 4, 5])
    homes = {
        (name, rank): f"b{random.randrange(brokers)}"
        for name, spec in run.components.items()
        for rank in range(spec.ranks)
    }
    guest = component(1, "air", produces=False, delivery=choice(["direct", "bundled"]))
    return Scenario(
        run,
        homes | {("guest", 0): "b1"},
        brokers,
        steps=random.randint(10, 20),
        pace=choice([0.03, 0.15, 0.3]),
        one_machine=random.random() < 0.1,
        fixed_ports=random.random() < 0.5,
        as_if_large=random.random() < 0.5,
        hiccups=choice([0, 0.01, 0.05]),
        window=choice([2, 1000]),
        differing=random.random() < 0.5,
        guest=guest if random.random() < 0.2 else None,
    )


def with_variety(scenario, random):
    """The same with every reduction, invalid cells, shorter timeouts, and at times many brokers."""

    def varied(read):
        others = ["mean", "sum", "min", "max"]
        return replace(read, reduce=random.choice(others)) if read.reduce == "mean" else read

    components = {
        name: replace(spec, inputs={key: varied(read) for key, read in spec.inputs.items()})
        for name, spec in scenario.run.components.items()
    }
    scenario.run = replace(scenario.run, components=components, lost=15.0, stalled=40.0)
    scenario.holes = random.choice([0, 0.1, 0.6])
    if random.random() < 0.5:
        reads = random.choice([{}, {"every": 2, "lag": 1, "reduce": "max"}, {"max_behind": 1}])
        delivery = random.choice(["direct", "bundled"])
        scenario.guest = component(1, "air", produces=False, delivery=delivery, **reads)
        scenario.homes["guest", 1] = "b2"
    if random.random() < 0.1:
        scenario.brokers, scenario.as_if_large = FEW + 2, False
        scenario.homes = {key: f"b{random.randrange(scenario.brokers)}" for key in scenario.homes}
    if ("guest", 1) in scenario.homes and random.random() < 0.3:
        scenario.guest = replace(scenario.guest, ranks=2)
    scenario.builds_ahead = random.random() < 0.5
    return scenario


def with_long_intervals(scenario, random):
    """The same for longer, with so many steps between checkpoints that they outgrow memory."""
    components = {
        name: replace(spec, checkpoint_every=random.choice([0, 12, 24, 36]))
        for name, spec in scenario.run.components.items()
    }
    memory = random.choice([1 << 30, 100_000, 8000])
    scenario.run = replace(scenario.run, components=components, memory=memory)
    scenario.steps, scenario.pace = random.randint(60, 120), 0.04
    scenario.geometry = Geometry(random.choice([1, 20]))
    return scenario


def with_density(scenario, random):
    """The same with more ranks and brokers, and cells that are dealt in turn.

    Regrid workers then share a reader's cells, shards begin its sums, and its bundles wait for a
    pause.
    """
    choice = random.choice
    ranks = {"ocean": random.randint(4, 7), "air": choice([1, 2, 4]), "archive": choice([1, 2, 4])}
    components = {
        name: replace(spec, ranks=ranks[name]) for name, spec in scenario.run.components.items()
    }
    if random.random() < 0.5:
        spec = components["archive"]
        often = replace(spec.inputs[INPUT], every=choice([1, 2]), lag=0, reduce="instant")
        components["archive"] = replace(spec, inputs=spec.inputs | {INPUT: often})
    scenario.run = replace(scenario.run, components=components)
    scenario.brokers, scenario.as_if_large = random.randint(6, 10), True
    scenario.pace = choice([scenario.pace, 0.6])
    scenario.geometry = Geometry(choice([2, 5]), choice([0, 1, 3]), random.random() < 0.5)
    for name, count in ranks.items():
        places = random.sample(range(scenario.brokers), choice([1, 2]) if name != "ocean" else 6)
        scenario.homes |= {(name, r): f"b{places[r % len(places)]}" for r in range(count)}
    if scenario.guest and random.random() < 0.5:
        read = replace(scenario.guest.inputs[INPUT], producer="ocean")
        scenario.guest = replace(scenario.guest, inputs={INPUT: read})
    return scenario
