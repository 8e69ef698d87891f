"""A checkpoint, a detach and a close count only once two disks have the puts that they rest on."""

import pytest

from gridlink import errors
from gridlink.client import admin
from gridlink.config.spec import RunSpec
from gridlink.wire import messages as m
from tests.simulator import faults
from tests.simulator.clock import sleep
from tests.simulator.puppet import Puppet, joined, result
from tests.simulator.scenario import OUTPUT, Scenario, component
from tests.simulator.scripting import AIR, HOME, OCEAN, expect, far_holder, holding
from tests.simulator.world import World

STEPS = 6
FINAL_CALLS = {
    "checkpoint": lambda link: link.checkpoint(STEPS),
    "detach": lambda link: link.detach(),
    "close": lambda link: link.close(),
}


def play(story, call="close", ocean_checkpoints=0, **read):
    """The ocean has put six steps, which are only in memory, and the air has made its reads."""
    every = STEPS * (call == "checkpoint")
    components = {
        "ocean": component(1, checkpoint_every=ocean_checkpoints),
        "air": component(1, "ocean", False, every, max_behind=20, **read),
    }
    run = RunSpec(components=components, lost=10.0, stalled=30.0)

    def script(world):
        ocean, air = joined(world, OCEAN), joined(world, AIR)
        result(ocean.put(*range(STEPS)))
        coupling = air.link.couplings["in"]
        result(air.get(*range(coupling.first, STEPS, coupling.input.every)))
        for rank in OCEAN, AIR:
            world.referee.offers_checkpoint(rank, STEPS)
        story(world, ocean, air)

    World(Scenario(run, {OCEAN: HOME, AIR: "b1"}, brokers=5), 0, model=Puppet).play(script)


def first_unsaved_after_a_power_cut(world, lost):
    """One of the two disks of the ocean's shard is lost as well."""
    faults.power_cut(world, 1, bad_disk=(lost, "empty"))
    expect(lambda: world.ranks[OCEAN].link, 60)
    return result(world.ranks[OCEAN].begin(lambda link: link.next_time(OUTPUT)))


def test_puts_that_nothing_rests_on_are_lost_in_a_power_cut():
    def story(world, *_):
        assert first_unsaved_after_a_power_cut(world, HOME) == 0

    play(story)


@pytest.mark.parametrize("lost", ["near", "far"])
@pytest.mark.parametrize("call", FINAL_CALLS)
def test_either_disk_has_the_puts_that_a_reader_has_built_on(call, lost):
    def story(world, ocean, air):
        result(air.begin(FINAL_CALLS[call]))
        disk = HOME if lost == "near" else far_holder(world)
        assert first_unsaved_after_a_power_cut(world, disk) == STEPS

    play(story, call)


def close_during_an_exception(link):
    try:
        raise LookupError
    except LookupError:
        link.close()


@pytest.mark.parametrize("closer", [OCEAN, AIR], ids=["producer", "reader"])
def test_so_it_has_after_a_close_during_an_exception(closer):
    def story(world, *_):
        result(world.ranks[closer].begin(close_during_an_exception))
        assert first_unsaved_after_a_power_cut(world, HOME) == STEPS

    play(story)


@pytest.mark.parametrize("lost", ["near", "far"])
def test_so_it_has_after_the_command_that_detaches_a_reader(lost):
    def story(world, *_):
        with holding(world, m.PutsSynced) as held:
            world.clock.later(3, lambda: held[0].release())  # Notices come meanwhile.
            began = world.clock.now
            admin.detach(world.folder, "air")
            assert world.clock.now >= began + 3
        disk = HOME if lost == "near" else far_holder(world)
        assert first_unsaved_after_a_power_cut(world, disk) == STEPS

    play(story)


def test_that_command_detaches_at_once_and_fails_if_the_disks_never_answer():
    def story(world, *_):
        with holding(world, m.PutsSynced):
            with pytest.raises(errors.NotSaved, match=r"air is detached, but .* on two disks"):
                admin.detach(world.folder, "air", timeout=60)
            assert world.records("component/").components["air"].detached

    play(story)


@pytest.mark.parametrize("read", [{"every": 2, "reduce": "mean"}, {"every": 4, "lag": 1}])
def test_a_checkpoint_needs_the_last_put_of_its_last_read(read):
    def story(world, ocean, air):
        result(air.begin(FINAL_CALLS["checkpoint"]))
        assert first_unsaved_after_a_power_cut(world, HOME) > 4 - read.get("lag", 0)

    play(story, "checkpoint", **read)


def test_either_disk_has_the_puts_of_a_producer_that_has_closed():
    def story(world, ocean, _):
        ocean.close()
        assert first_unsaved_after_a_power_cut(world, far_holder(world)) == STEPS

    play(story)


def test_the_producers_own_checkpoint_spares_a_second_sync():
    def story(world, ocean, air):
        result(ocean.begin(FINAL_CALLS["checkpoint"]))
        with holding(world, m.Sync) as syncs:
            result(air.begin(FINAL_CALLS["checkpoint"]))
        assert not syncs and air.link._session.restart_time == STEPS

    play(story, "checkpoint", ocean_checkpoints=STEPS)


def test_no_put_waits_for_the_sync_that_a_close_awaits():
    def story(world, ocean, air):
        with holding(world, m.Synced) as answers:
            closing = air.begin(FINAL_CALLS["close"])
            expect(lambda: answers)
            result(ocean.put(*range(STEPS, 2 * STEPS)))
            assert not closing.done()
        result(closing)

    play(story)


@pytest.mark.parametrize("fault", ["near", "far", "coordinator", "connection"])
def test_the_sync_outlasts_the_loss_of(fault):
    def story(world, ocean, air):
        with holding(world, m.Sync) as requests:
            closing = air.begin(FINAL_CALLS["close"])
            expect(lambda: requests)
            leader = next(n for n, b in world.brokers.items() if b.node.candidate.coordinator)
            if fault == "connection":
                faults.reset(world, requests[0])
            else:
                victims = {"near": HOME, "far": far_holder(world), "coordinator": leader}
                faults.crash_broker(world, victims[fault], 1)
        result(closing)
        expect(world.whole)
        assert first_unsaved_after_a_power_cut(world, far_holder(world)) == STEPS

    play(story)


def test_a_reader_closes_without_the_holders_of_a_producer_that_has_closed():
    def story(world, ocean, air):
        ocean.close()
        with holding(world, m.PutsSynced, lambda _, sent: sent.shard == HOME) as answers:
            air.close()
        assert not answers

    play(story)


def test_but_not_once_that_producer_has_joined_again():
    def story(world, ocean, air):
        ocean.close(), ocean.kill()
        world.start_rank(OCEAN)
        expect(lambda: world.ranks[OCEAN].link)
        result(world.ranks[OCEAN].put(STEPS)), result(air.get(STEPS)), air.close()
        assert first_unsaved_after_a_power_cut(world, HOME) == STEPS + 1

    play(story)


def test_a_checkpoint_that_a_power_cut_has_overtaken_is_not_recorded():
    def story(world, ocean, air):
        with holding(world, m.Sync) as requests:
            checkpoint = air.begin(FINAL_CALLS["checkpoint"])
            expect(lambda: requests)
            faults.power_cut(world, 1, spare_ranks=True)
        with pytest.raises(errors.DataLost):
            result(checkpoint)
        sleep(5)
        assert world.records("component/").components["air"].checkpoint == 0

    play(story, "checkpoint")


def test_slow_disks_are_waited_for_past_lost_and_are_named():
    def story(world, ocean, air):
        for disk in world.disks.values():
            disk.seconds_a_call = 1000
        began, closing = world.clock.now, air.begin(FINAL_CALLS["detach"])
        holders = f"the disks of brokers {HOME} and "
        ocean.put(*range(STEPS, 40))
        sleep(3)
        assert any(holders in cause.text for cause in admin.status(world.folder).causes)
        expect(closing.done, 60)
        with pytest.raises(errors.NotSaved, match=holders):
            closing.result()
        assert world.clock.now - began > world.scenario.run.stalled

    play(story, "detach")


def start_brokers_after_a_power_cut(world, old_content):
    """The ocean's near disk is lost. The far one is set back to this content, if any is given."""
    far = far_holder(world)
    faults._end_generation(world, spare_ranks=False)
    world.disks[HOME].become("empty")
    if old_content is not None:
        world.disks[far].content = old_content
    for name in world.names:
        world.start_broker(name)
    expect(world.whole)


@pytest.mark.parametrize("call", FINAL_CALLS)
def test_disks_that_have_gone_back_past_it_demand_a_rewind(call):
    def story(world, ocean, air):
        earlier = dict(world.disks[far_holder(world)].content)
        result(air.begin(FINAL_CALLS[call]))
        start_brokers_after_a_power_cut(world, earlier)
        refusal = world.records("run").run.refusal(2)
        assert refusal.kind == "ConfigError" and "`gridlink rewind`" in refusal.text
        admin.rewind(world.folder, 0)
        expect(lambda: world.placements()[HOME].complete_in == 3)
        assert not world.records("run").run.refusal(3)
        result(joined(world, OCEAN).put(0, varying=True))

    play(story, call)


def test_an_unclean_start_says_where_each_output_goes_on(caplog):
    def story(world, ocean, air):
        assert admin.status(world.folder).resumed == {}
        air.close()
        result(ocean.put(STEPS, STEPS + 1))
        start_brokers_after_a_power_cut(world, None)
        assert admin.status(world.folder).resumed == {"ocean.out": STEPS}
        assert f"go on with ocean.out at t={STEPS}." in caplog.text
        faults.down_and_up(world, 1)
        expect(lambda: all(each.complete_in == 3 for each in world.placements().values()))
        assert admin.status(world.folder).resumed == {}

    play(story)
