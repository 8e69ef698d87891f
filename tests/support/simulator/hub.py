"""A model that polls several partners."""

from msgspec.structs import replace

from tests.simulator.scenario import INPUT, component
from tests.support.simulator.polls import play


def play_hub(script, feed):
    """The air's input waits for the air's own put. Its "work" comes from a third model."""
    air, work = component(1, "ocean"), component(1, "archive").inputs[INPUT]
    air = replace(air, inputs=air.inputs | {"work": work})
    play(script, ocean=component(1, "air"), air=air, archive=feed)
