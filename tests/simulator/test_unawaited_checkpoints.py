"""Ranks go on while their checkpoints are on their way."""

from random import Random
from unittest.mock import patch

import pytest

from gridlink.broker.state.cursor import Cursor
from gridlink.broker.state.rank_state import RankState
from gridlink.broker.state.shard_state import ShardState
from gridlink.wire import messages as m
from tests.simulator import backlogs, faults, nemesis, together
from tests.simulator.rank import Rank
from tests.simulator.scripting import (
    AIR,
    OCEAN,
    after,
    expect,
    far_holder,
    holding,
    one_way,
    play,
    waiting_in_mpi,
)
from tests.simulator.world import World
from tests.support.simulator.listening import listen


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


def test_one_that_waits_for_a_backlog_outlasts_a_later_get_that_times_out():
    def story(world):
        after(world, OCEAN, "put", 6)
        never_waiting = patch.object(Rank, "_perhaps_redeem")  # or it may, at any step
        with holding(world, m.GetBlobs, backlogs.is_backlog_line), never_waiting:
            faults.destroy_broker(world, far_holder(world))
            shard = after(world, OCEAN, "began checkpoint", 10).link._session.shard
            cancels = listen(world, m.Cancel)
            faults.pause(world, world.ranks[AIR], 2)  # so that one of the ocean's gets times out
            after(world, OCEAN, "put", 18)
            assert any(cancel.shard == shard for cancel in cancels)
            assert not world.records("component/").components["ocean"].checkpoint
        after(world, OCEAN, "checkpoint", 10)

    ocean = {"checkpoint_every": 10, "source": "air"}
    settings = {"steps": 24, "pace": 0.2, "timeouts": (0.001,), "as_if_large": True}
    play(one_way(ocean, {"checkpoint_every": 100}, awaits_checkpoints=False, **settings), story)


@pytest.mark.parametrize(("read", "goes_on", "told"), [(3, True, 4), (4, True, 4), (4, False, 5)])
def test_one_that_comes_late_does_not_vouch_for_a_later_get(read, goes_on, told):
    cursor, state = Cursor(1, 0, 0, 0), ShardState(1)
    state.members["air"] = {0: RankState(None, {}, {"in": cursor}, True)}
    cursor.note(read, 1)
    state.apply(m.LogEntry("b0", 1, 1, m.Checkpoint(4, 0, goes_on), True, "air", 0), None, None)
    assert cursor.next_read == told
