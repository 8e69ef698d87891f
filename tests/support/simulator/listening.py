"""Listens to a run's messages and warnings."""

from gridlink.cluster import membership
from gridlink.config.spec import RunSpec
from tests.simulator.scenario import Scenario, component
from tests.simulator.scripting import AIR, ARCHIVE, HOME, OCEAN


def daily(steps=200, air=None, **run):
    """The archive waits some 30 s for each mean, three times as long as `lost`."""
    components = {
        "ocean": component(1),
        "air": component(1, "ocean", delivery="bundled", **air or {}),
        "archive": component(1, "ocean", produces=False, every=100, reduce="mean"),
    }
    spec = RunSpec(components=components, **{"lost": 10.0, "stalled": 70.0} | run)
    homes = {OCEAN: HOME, AIR: "b4", ARCHIVE: "b2"}
    return Scenario(spec, homes, brokers=membership.FEW + 1, steps=steps, pace=0.3)


def listen(world, kind):
    heard = []
    world.network.taps.append(lambda _, sent: isinstance(sent, kind) and heard.append(sent))
    return heard


def texts(diagnoses):
    return {diagnosis.text for message in diagnoses for diagnosis in message.diagnoses}
