"""A poll raises only if two gets in a row find a failure, and each survey first clears the last."""

from gridlink.cluster import walks
from gridlink.cluster.diagnosis import collector
from tests.simulator.clock import sleep, until
from tests.simulator.scenario import INPUT, component
from tests.support.simulator.polls import LOST, play, polls
from tests.support.verdict import open_bug, promised


@open_bug("surveys/01")
def test_polls_find_a_dead_producer_though_each_survey_takes_a_second(monkeypatch):
    diagnoses, ended = collector._diagnoses, []

    def slow(*arguments):
        for _ in range(round(1 / walks.PAUSE)):
            yield walks.ITEMS_A_TURN
        return (yield from diagnoses(*arguments))

    def script(world, ocean, air):
        polling = air.begin(polls([INPUT], 0.5))
        sleep(5)
        ocean.kill()
        ended.append(until(polling.done, 5 * LOST))

    monkeypatch.setattr(collector, "_diagnoses", slow)
    play(script, ocean=component(1), air=component(1, "ocean"))
    promised(ended[0], "it still polls, long after its producer's death")
