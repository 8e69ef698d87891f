"""A machine whose link is so full that its heartbeats are lost again and again."""

from tests.simulator import faults
from tests.simulator.clock import sleep
from tests.simulator.scripting import HOME
from tests.support.simulator.slow_bodies import play
from tests.support.verdict import open_bug, promised


@open_bug("a-shard-keeps-returning-to-a-saturated-link")
def test_a_shard_does_not_return_each_time_to_a_broker_that_keeps_falling_silent():
    """The simulator drops no packets, so the silences are given, at a real run's pace."""

    def script(world, ocean, air):
        for _ in range(10):
            epoch = world.placements()[HOME].epoch
            faults.suspect(world, HOME)
            sleep(3)
            moves.append(world.placements()[HOME].epoch - epoch)

    moves = []
    play(script)
    promised(min(moves) < 2, f"its moves at each silence: {moves}")
