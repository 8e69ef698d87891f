"""Both holders of a shard die, and a supervisor takes the run back to its checkpoints."""

from msgspec.structs import replace

from gridlink import errors
from gridlink.client import admin
from tests.simulator.clock import sleep
from tests.simulator.scripting import expect


def supervised(scenario):
    """Every component has a command, and can start again."""
    specs = {
        name: replace(
            spec, command=name, checkpoint_every=spec.checkpoint_every or 4 * bool(spec.outputs)
        )
        for name, spec in scenario.run.components.items()
    }
    scenario.run, scenario.guest = replace(scenario.run, components=specs), None
    scenario.traces = True
    return scenario


def lose_both_holders(world, shard):
    """New lives take their names and disks. Gives what a supervisor is then told."""
    names, world.foreseen = [h.name for h in world.placements()[shard].complete], errors.DataLost
    for name in names:
        world.brokers[name].kill()
        world.disks[name].lose_power()
    for name in names:
        sleep(world.random.choice([0, 0.5, 2]))
        world.start_broker(name)
    expect(lambda: world.placements()[shard].lost)
    return admin.losses(world.folder, 20)


def roll_back(world, generation, differs=False):
    """The old ranks run on meanwhile, as on a machine that has yet to hear."""
    world.fenced = generation
    world.referee.amnesia.add(generation)
    for rank in world.ranks.values():
        rank.superseded = True
    for _ in range(2):  # Two supervisors make one rollback.
        admin.roll_back(world.folder, generation, 20)
    assert world.records("run").run.generation == generation + 1
    for key in list(world.ranks):
        world.start_rank(key, differs)
