"""A run with ranks on its seeds, for drains and stops."""

from tests.simulator.scripting import AIR, ARCHIVE, OCEAN

ON_SEEDS = {OCEAN: "b0", AIR: "b1", ARCHIVE: "b2"}


def _coordinator(world):
    return next(
        name
        for name, broker in world.brokers.items()
        if broker.alive and broker.node.candidate and broker.node.candidate.coordinator
    )
