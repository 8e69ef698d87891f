"""While the models compute for long, the coordinator asks about them ever more rarely."""

from gridlink.wire import messages as m
from tests.simulator.clock import sleep
from tests.simulator.scripting import OCEAN, after, expect, one_way
from tests.simulator.world import World
from tests.support.simulator.listening import listen


def test_surveys_of_a_run_that_stands_still_grow_rare_and_its_error_is_on_time():
    def script(world):
        world.start()
        world.foreseen = (Exception,)
        after(world, OCEAN, "put", 3, pause=True)
        failures, began = listen(world, m.Failed), world.clock.now
        sleep(20)
        surveys = listen(world, m.CollectWaits)
        sleep(40)
        assert 3 <= len({survey.round for survey in surveys}) <= 6
        expect(lambda: failures)
        assert 69 < world.clock.now - began < 71
        assert failures[0].failure.kind == "PeerStalled"

    World(one_way(), seed=0).play(script)


def test_a_rank_that_dies_in_a_long_standstill_is_found_out_on_time():
    def script(world):
        world.start()
        world.foreseen = (Exception,)
        ocean = after(world, OCEAN, "put", 3, pause=True)
        sleep(100)
        ocean.kill()
        failures, began = listen(world, m.Failed), world.clock.now
        expect(lambda: failures, 31)
        assert world.clock.now - began > 29 and failures[0].failure.kind == "PeerLost"

    World(one_way(run={"lost": 30.0, "stalled": 1000.0}), seed=0).play(script)
