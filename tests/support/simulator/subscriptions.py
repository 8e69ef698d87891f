"""A ring of models on several machines, and its coordinator."""

from gridlink.config.spec import RunSpec
from tests.simulator.scenario import Geometry, Scenario, component

MACHINES = 27


def ring(steps=14, **air):
    """Every rank has a machine, and the seeds have none. An air rank lies over three of ocean."""
    components = {
        "ocean": component(18, checkpoint_every=6),
        "air": component(6, "ocean", produces=False, delivery="bundled", **air),
    }
    ranks = [(name, rank) for name, spec in components.items() for rank in range(spec.ranks)]
    homes = {key: f"b{3 + at}" for at, key in enumerate(ranks)}
    geometry = Geometry(fineness=4)
    return Scenario(RunSpec(components=components), homes, MACHINES, steps, geometry=geometry)


def coordinator(world):
    seeds = (world.brokers[f"b{seed}"] for seed in range(3))
    return next(seed.name for seed in seeds if seed.alive and seed.node.candidate.coordinator)
