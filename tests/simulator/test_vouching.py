"""The edge of a restarted model, while its brokers fail. The referee checks every read."""

import pytest
from msgspec.structs import replace

from gridlink.broker.exchange.route_sender import Availability
from gridlink.broker.state.rank_state import RankState
from gridlink.client.calls.put_plan import PutPlan
from gridlink.client.net.vouching import Vouching
from gridlink.config.spec import RunSpec
from gridlink.wire import messages as m
from tests.simulator import faults
from tests.simulator.clock import Breach, sleep
from tests.simulator.mutations import around
from tests.simulator.scenario import Scenario, component
from tests.simulator.scripting import (
    AIR,
    after,
    after_each,
    expect,
    holding,
    one_way,
    play,
    waiting_in_mpi,
)
from tests.simulator.world import World
from tests.support.simulator.listening import listen
from tests.support.simulator.subscriptions import coordinator

FIRST, SECOND, THIRD = OCEAN = [("ocean", rank) for rank in range(3)]
RAGGED = 6


def scenario(as_if_large=False, **input):
    """If it is as if large, the ocean's shards sum the archive's cells, as regrid workers."""
    components = {
        "ocean": component(3, checkpoint_every=4),
        "archive": component(1, "ocean", produces=False, **input),
    }
    homes = {FIRST: "b3", SECOND: "b4", THIRD: "b5", ("archive", 0): "b5"}
    run = RunSpec(components=components, stalled=70.0)
    return Scenario(run, homes, brokers=7, steps=12, as_if_large=as_if_large, waits=(True,))


def restart_apart(world, meanwhile=lambda world: None):
    """Only the first rank has put the ragged step at the crash, and it comes back last."""
    world.start()
    calls = (FIRST, "put", RAGGED), (SECOND, "put", RAGGED - 1), (THIRD, "put", RAGGED - 1)
    after_each(world, *calls, pause=True)
    sleep(1)
    for key in OCEAN:
        world.ranks[key].kill()
    world.start_rank(SECOND, differs=True), world.start_rank(THIRD, differs=True)
    after_each(world, (SECOND, "put", RAGGED), (THIRD, "put", RAGGED))
    meanwhile(world)
    sleep(3)
    world.start_rank(FIRST, differs=True)
    after(world, FIRST, "put", RAGGED - 1, pause=True)
    meanwhile(world)
    sleep(3)
    world.ranks[FIRST].resume()
    world.finish()


def losing(find):
    def meanwhile(world):
        faults.crash_broker(world, find(world), 1, "good")
        sleep(2), expect(world.whole)

    return meanwhile


FAULTS = {
    "none": lambda world: None,
    "the withholding near": losing(lambda world: world.placements()["b4"].near.name),
    "the withholding far": losing(lambda world: world.placements()["b4"].far.name),
    "the owing near": losing(lambda world: world.placements()["b3"].near.name),
    "the coordinator": losing(coordinator),
}
READS = {
    "bundled": {"delivery": "bundled"},
    "direct": {"delivery": "direct"},
    "mean": {"every": 7, "lag": 1, "reduce": "mean"},
    "regrid workers": {"as_if_large": True},
}


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("read", READS)
def test_no_read_mixes_two_attempts(read, fault):
    World(scenario(**READS[read]), seed=0).play(lambda world: restart_apart(world, FAULTS[fault]))


@around(RankState, "begin_life")
def withhold_nothing(real, member, join):
    member.launch = join.launch


@around(Availability, "has")
def bundle_any_saved_put(real, served, rank, time):
    return rank in served.feeds and time in served.feeds[rank].reads


@around(Vouching, "putting")
def vouch_for_all_at_once(real, vouching, output, time, is_new, model_time):
    real(vouching, output, time, True, model_time)


@pytest.mark.parametrize(
    ("read", "mutation"),
    [
        *((read, withhold_nothing) for read in READS),
        ("bundled", bundle_any_saved_put),
        ("bundled", vouch_for_all_at_once),
    ],
)
def test_the_referee_sees_each_lapse(monkeypatch, read, mutation):
    mutation(monkeypatch)
    with pytest.raises(Breach, match="beside a later attempt's pieces"):
        World(scenario(**READS[read]), seed=0).play(restart_apart)


def test_a_held_rank_whose_answer_is_late_is_in_no_deadlock():
    """The first rank lives on, and waits for the credit of a reader that waits for its answer."""

    def script(world):
        world.start()
        after(world, SECOND, "put", 2, pause=True)
        sleep(2)
        with holding(world, m.Vouch, lambda end, _: end.process is world.ranks[FIRST]) as late:
            faults.crash_rank(world, SECOND, 0)
            sleep(4)
            assert late
        world.finish()

    World(scenario(max_behind=1), seed=0).play(script)


def test_a_rank_that_outlives_a_power_cut_need_not_vouch_again():
    def script(world):
        world.start()
        after_each(world, (FIRST, "put", RAGGED), (SECOND, "put", RAGGED - 1), pause=True)
        sleep(1)
        world.ranks[FIRST].kill(), world.ranks[SECOND].kill()
        with waiting_in_mpi(world, FIRST, "put", RAGGED) as replayed:
            world.start_rank(FIRST)
            expect(lambda: replayed), sleep(3)
            faults.power_cut(world, 0.1, spare_ranks=True)
        world.finish()

    synced = scenario()
    synced.run = replace(synced.run, durability="disk")
    World(synced, seed=0).play(script)


def test_a_run_without_restarts_says_nothing_of_an_edge():
    def script(world):
        heard = listen(world, m.Vouch | m.VouchingReport | m.Relaunched)
        world.start()
        world.finish()
        assert not heard

    World(scenario(), seed=0).play(script)


def test_a_get_that_a_lost_machine_left_in_doubt_counts_as_repeated(monkeypatch):
    """Its rows have been served, so it need not vouch for the put that followed it."""

    @around(Vouching, "getting")
    def note(real, vouching, time, is_repeat):
        gets.append((time, is_repeat))
        real(vouching, time, is_repeat)

    def story(world):
        with holding(world, m.Receipts):
            after(world, AIR, "put", 4, pause=True)
            faults.destroy_broker(world, "b4")
            faults.crash_rank(world, AIR, 0)
            sleep(1)

    gets, air = [], {"ranks": 2, "delivery": "bundled"}
    note(monkeypatch)
    monkeypatch.setattr(PutPlan, "can_serve", staticmethod(lambda _: False))
    play(one_way(air=air, resumes=("told",), waits=(True,)), story)
    assert gets[0] == (3, True)
