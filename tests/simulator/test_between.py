"""See a seed with: python -m tests.simulator --first SEED --trace --between, and perhaps --harsh"""

from random import Random

import pytest

from gridlink.config.spec import RunSpec
from gridlink.wire import messages as m
from tests.simulator import between, faults
from tests.simulator.clock import sleep
from tests.simulator.scenario import Scenario, component
from tests.simulator.scripting import AIR, OCEAN, after, holding
from tests.simulator.together import crash_model, recovering_together


@pytest.mark.parametrize("seed", range(24))
def test_reads_between_puts_break_no_promise(seed):
    between.simulate(seed)


@pytest.mark.parametrize("seed", [7500227, 7500478, 7500544, 7700091, 47000153])
def test_a_reader_between_puts_restarts_where_it_should(seed):
    between.simulate(seed, harsh=True)


def one_reader(rules, checkpoint_every, durability):
    """The ocean puts at every fourth step."""
    components = {
        "ocean": component(1, checkpoint_every=checkpoint_every),
        "air": component(1, "ocean", produces=False, checkpoint_every=checkpoint_every),
    }
    run = RunSpec(components=components, durability=durability)
    scenario = Scenario(run, {OCEAN: "b0", AIR: "b3"}, steps=14, pace=0.01, resumes=("told",))
    return between.seldom_put(scenario, 4, lambda: (rules, 0, 4))


@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_next_time_is_at_most_one_get_back_though_the_log_was_late(durability):
    def story(world):
        world.start()
        after(world, AIR, "get", 4)
        far = world.placements()["b3"].far.name
        with holding(world, m.LogEntry, lambda _, entry: entry.component == "air"):
            sleep(0.2)
            faults.crash_broker(world, far, 1)
            faults.crash_rank(world, AIR, 1)
            sleep(2)
        world.finish()

    between.world_of(one_reader(["next"], 0, durability), 0).play(story)


@pytest.mark.parametrize("rule", ["linear", "next"])
@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_a_reader_that_dies_waiting_for_the_put_after_its_cut_s_is_rewound(rule, durability):
    """To ask for that put releases one that its gets from the cut on need."""

    def story(world):
        world.start()
        after(world, OCEAN, "checkpoint", 6, pause=True)
        sleep(1)
        assert world.records("").last_cut() == 6
        faults.crash_rank(world, AIR, 0.01)
        sleep(0.2)
        world.ranks[OCEAN].resume()
        world.finish()
        assert world.records("run").run.rewinds == (6,)

    scenario = recovering_together(one_reader([rule], 6, durability), Random(0))
    between.world_of(scenario, 0).play(story)


@pytest.mark.parametrize("seed", range(1, 32, 2))
def test_models_recover_together_though_a_put_comes_after_its_checkpoint(seed):
    between.simulate(seed, in_time=True)


@pytest.mark.parametrize("rule", between.RULES)
@pytest.mark.parametrize("power_cut", [False, True])
@pytest.mark.parametrize(("call", "time", "cut"), [("checkpoint", 6, 0), ("put", 8, 6)])
def test_a_cut_counts_only_with_the_put_ahead_of_it(rule, power_cut, call, time, cut):
    cut = 6 if rule == "hold" else cut  # It needs no such put.

    def story(world):
        world.start()
        after(world, OCEAN, call, time, pause=True)
        sleep(1)
        assert world.records("").last_cut() == cut
        faults.power_cut(world, 1) if power_cut else crash_model(world, OCEAN)
        world.finish()
        assert world.records("run").run.rewinds == (cut,)

    scenario = recovering_together(one_reader([rule], 6, "memory"), Random(0))
    between.putting_in_time(scenario, 0).play(story)
