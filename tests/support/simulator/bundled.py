"""A run whose reads come in bundles, from three ranks of one shard to two of another."""

from gridlink.config.spec import RunSpec
from tests.simulator.scenario import Scenario, component
from tests.simulator.scripting import HOME


def three_to_two(air=None, **settings):
    components = {
        "ocean": component(3),
        "air": component(2, "ocean", produces=False, **{"delivery": "bundled"} | (air or {})),
    }
    homes = {("ocean", k): HOME for k in range(3)} | {("air", k): "b4" for k in range(2)}
    settings = {"brokers": 5, "steps": 100, "hiccups": 0, "pace": 0.02} | settings
    return Scenario(RunSpec(components=components, stalled=70.0), homes, **settings)
