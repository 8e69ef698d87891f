"""A get with a long timeout cannot be told from one that will wait for good."""

from tests.simulator.clock import sleep
from tests.simulator.scenario import INPUT, component
from tests.support.simulator.hub import play_hub
from tests.support.simulator.polls import polls
from tests.support.verdict import open_bug, promised


@open_bug("guards21/01")
def test_polls_of_ten_seconds_go_on_while_one_of_their_inputs_may_come():
    errors = []

    def script(world, ocean, air, feed):
        calls = ocean.get(0), air.begin(polls([INPUT, "work"], 10))
        sleep(20)
        errors.extend(call.exception() for call in calls if call.done())

    play_hub(script, component(1))
    promised(not errors, errors)
