"""A large grid with a coarse viewer."""

from gridlink.config.spec import RunSpec
from tests.simulator.scenario import Scenario, component


def viewed(ranks=1, guest=None, **settings):
    components = {
        "ocean": component(3),
        "archive": component(ranks, "ocean", produces=False, **settings),
    }
    homes = {("ocean", 0): "b3", ("ocean", 1): "b4", ("ocean", 2): "b5", ("guest", 0): "b1"}
    homes |= {("archive", rank): "b5" for rank in range(ranks)}
    run = RunSpec(components=components, lost=10.0, stalled=70.0)
    return Scenario(run, homes, brokers=7, steps=14, as_if_large=True, guest=guest)
