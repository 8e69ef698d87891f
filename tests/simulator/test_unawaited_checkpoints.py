"""Ranks go on while their checkpoints are on their way."""

from random import Random

import pytest

from gridlink.wire import messages as m
from tests.simulator import nemesis, together
from tests.simulator.scripting import OCEAN, expect, holding, one_way, play, waiting_in_mpi
from tests.simulator.world import World


@pytest.mark.parametrize("seed", range(12))
def test_the_promises_hold_under_faults(seed):
    scenario = nemesis.scenario_of(seed, harsh=True)
    scenario.awaits_checkpoints = False
    World(scenario, seed).play(lambda world: nemesis.Nemesis(world).run(True))


@pytest.mark.parametrize("seed", range(8))
def test_so_do_those_of_a_run_that_recovers_together(seed):
    scenario = together.recovering_together(nemesis.scenario_of(seed, harsh=False), Random(seed))
    scenario.awaits_checkpoints = False
    together.Supervised(scenario, seed).play(lambda world: together.Crasher(world).run(False))


def test_one_completes_while_its_model_makes_no_call():
    def story(world):
        with waiting_in_mpi(world, OCEAN, "began checkpoint", 4) as waiting:
            with holding(world, m.CheckpointStored) as answers:
                expect(lambda: waiting and answers)
                assert not waiting[0].link._session.restart_time
            expect(lambda: waiting[0].link._session.restart_time == 4)

    play(one_way(ocean={"checkpoint_every": 4}, awaits_checkpoints=False), story)
