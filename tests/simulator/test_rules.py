"""Each rule of the protocol: the sequence that it closes, and the breach without it."""

from dataclasses import replace
from functools import partial

import pytest

from gridlink import errors
from gridlink.client import admin
from gridlink.cluster.finality import Finality
from gridlink.config.spec import RunSpec
from gridlink.wire import messages as m
from tests.simulator import faults, mutations
from tests.simulator.clock import Breach, sleep
from tests.simulator.scenario import OUTPUT, Scenario, component
from tests.simulator.scripting import (
    AIR,
    HOME,
    OCEAN,
    Cases,
    after,
    expect,
    far_holder,
    holding,
    one_way,
)

case = Cases()


@case(one_way(), mutations.seed_from_anyone, "^lost")
def second_holder_goes_silent_before_the_newcomer_has_the_backlog(world):
    world.start()
    after(world, OCEAN, "put", 3, pause=True)
    survivor = world.brokers[far_holder(world)]
    with holding(world, m.Snapshot) as snapshots:
        faults.destroy_broker(world, HOME)
        expect(lambda: snapshots)
        faults.pause(world, survivor, 10)
        faults.crash_rank(world, OCEAN, 0, differs=True)
        sleep(9)
    world.finish()


@case(one_way(ocean={"checkpoint_every": 8}), mutations.send_any_replay_directly, "^wrong")
def differing_replay_has_a_direct_route_to_a_consumer_that_lags(world):
    world.start()
    air = after(world, AIR, "put", 0)
    with holding(world, m.Delivery, lambda end, _: end.other.process is air):
        after(world, OCEAN, "put", 3)
        faults.crash_rank(world, OCEAN, 0, differs=True)
        ocean = after(world, OCEAN, "put", 0, pause=True)
        faults.crash_rank(world, AIR, 0)
        air = after(world, AIR, "get", 1, pause=True)
    sleep(0.1)
    ocean.resume()
    after(world, OCEAN, "put", 3)
    air.resume()
    world.finish()


@case(one_way(), mutations.far_acknowledges_repeats, "^unsaved")
def put_that_only_the_far_holder_has_is_tried_again(world):
    def is_put(end, entry):
        return entry.component == "ocean" and isinstance(entry.write, m.Put)

    world.start()
    ocean = after(world, OCEAN, "put", 2)
    with (
        holding(world, m.LogEntry, is_put),
        holding(world, m.Stored, lambda end, _: end.other.process is ocean) as answers,
    ):
        expect(lambda: answers)
        for end in list(ocean.ends):
            faults.reset(world, end)
        sleep(2)
        faults.crash_broker(world, far_holder(world), 1, "empty")
    world.finish()


@case(one_way(air={"delivery": "bundled"}), mutations.unpinned_slots, "^(wrong|damaged)")
def ranks_write_slots_while_a_lagging_consumer_still_needs_their_pieces(world):
    world.start()
    made = set()
    world.watchers.append(lambda rank, *call: made.add((rank.key, *call)))
    air = after(world, AIR, "get", 0, pause=True)
    expect(lambda: (OCEAN, "put", 3) in made)
    faults.zombie(world, OCEAN, 1, differs=True)
    sleep(2)
    air.resume()
    world.finish()


@case(
    one_way(archive={"every": 12}, steps=26),
    mutations.copy_steps_without_their_total,
    "^(wrong|exception: ValueError)",  # The second, if no piece of the window is left to fold.
)
def both_holders_are_replaced_in_mid_window_and_the_steps_are_replayed(world):
    world.start()
    after(world, OCEAN, "put", 10, pause=True)
    sleep(1)
    for name in (HOME, far_holder(world)):
        faults.destroy_broker(world, name)
        expect(world.whole)
    faults.crash_rank(world, OCEAN, 0)
    world.finish()


_SHORT_WAY = 8
"""A read whose packet was put after the lane opened. An earlier one may go by the holders' log."""


def _from_its_own_file(**air):
    """Only a rank with checkpoints may begin past a read that is in doubt."""
    return one_way(resumes=("next",), own_records=True, air={"checkpoint_every": 100, **air})


@case(_from_its_own_file(produces=False), mutations.asking_is_not_recorded, "skip")
def consumer_dies_between_its_get_and_its_report(world, time=_SHORT_WAY):
    world.start()
    air = after(world, AIR, "get", time - 1)
    with holding(world, m.Noted, lambda end, noted: (end.process, noted.time) == (air, time)):
        after(world, AIR, "get", time)
        faults.crash_rank(world, AIR, 0)
        after(world, AIR, "get", time + 1)
    world.finish()


@case(_from_its_own_file(), mutations.asking_is_not_recorded, "skip")
def consumer_dies_with_its_broker_after_a_get_that_its_put_had_asked_for(world):
    world.start()
    with holding(world, m.Noted, lambda _, noted: noted.time == 3):
        after(world, AIR, "get", 3)
        faults.destroy_broker(world, "b4")
        faults.crash_rank(world, AIR, 0)
        after(world, AIR, "join", 0)
    world.finish()


@case(one_way(resumes=("last",), air={"produces": False}), mutations.no_fence, "^zombie")
def zombie_asks_for_the_next_read_while_its_successor_repeats_the_last(world, time=_SHORT_WAY):
    world.start()
    zombie = after(world, AIR, "get", time - 1, pause=True)
    world.start_rank(AIR)
    with holding(world, m.Get, lambda end, _: end.process is world.ranks[AIR]) as asking:
        expect(lambda: asking)
        zombie.resume()
        sleep(0.8)
    world.finish()


@case(one_way(air={"ranks": 2, "checkpoint_every": 4}), mutations.keep_marks, "StepReleased")
def rank_rejoins_at_one_checkpoint_as_the_last_mark_of_the_next_arrives(world):
    world.start()
    with holding(
        world, m.CommitCheckpoint, lambda end, mark: end.process.name == "air.1" and mark.time == 8
    ) as marking:
        after(world, AIR, "get", 8, pause=True)
        expect(lambda: marking)
        faults.crash_rank(world, AIR, 0)
        air = after(world, AIR, "put", 4, pause=True)
    sleep(1)
    air.resume()
    world.finish()


_CHECKPOINTING = one_way(ocean={"checkpoint_every": 4}, air={"checkpoint_every": 4})


@case(_CHECKPOINTING, mutations.checkpoints_are_not_synced, "DataLost")
def power_is_cut_after_a_checkpoint_in_mid_window(world):
    world.start()
    after(world, OCEAN, "put", 9)
    faults.power_cut(world, 1)
    world.finish()


def _trust_any_disk_and_demand_no_rewind(monkeypatch):
    """Either rule alone notices such disks."""
    mutations.trust_any_disk(monkeypatch)
    monkeypatch.setattr(Finality, "why_rewind", lambda finality, placement: "")


@case(_CHECKPOINTING, _trust_any_disk_and_demand_no_rewind, "^lost")
def every_disk_comes_back_older_than_the_checkpoint(world):
    world.start()
    after(world, OCEAN, "put", 5)
    old = {name: dict(disk.content) for name, disk in world.disks.items()}
    after(world, OCEAN, "put", 9)
    for name, disk in world.disks.items():
        disk.content = old[name]
    world.beyond = True
    faults.power_cut(world, 1)
    world.finish()
    assert world.ranks[OCEAN].error is errors.DataLost


@case(one_way(run={"durability": "disk"}), mutations.seed_from_any_disk, "^lost|DataLost")
def holder_returns_with_an_old_disk_while_its_partner_is_paused(world):
    world.start()
    after(world, OCEAN, "put", 2)
    old = dict(world.disks[HOME].content)
    after(world, OCEAN, "put", 6)
    faults.pause(world, world.brokers[far_holder(world)], 10)
    faults.crash_broker(world, HOME, 0.1)
    world.disks[HOME].content = old
    faults.crash_rank(world, OCEAN, 0.1, differs=True)
    sleep(10)
    world.finish()


_HOARDING = one_way(air={"checkpoint_every": 50}, run={"memory": 2000, "lost": 5.0}, steps=150)


@case(_HOARDING, mutations.no_storage_check, "NotSaved|PeerLost")
def disks_are_too_small_for_the_steps_up_to_the_next_checkpoint(world):
    world.foreseen = errors.ConfigError
    world.start()
    for disk in world.disks.values():
        disk.room = 12_000
    expect(lambda: not world.ranks[OCEAN].alive, 100)
    assert world.ranks[OCEAN].error is errors.ConfigError


@case(one_way(window=2, steps=24), mutations.wait_for_packets_alone, "^hang")
def later_packets_fill_a_route_and_then_it_stands_still(world):
    world.start()
    after(world, AIR, "get", 1)
    faults.pause(world, world.ranks[AIR], 2)
    after(world, AIR, "get", 9)
    faults.pause(world, world.ranks[OCEAN], 2)
    with holding(world, m.Packet) as routes:
        expect(lambda: routes)
        world.finish()


def _two_way():
    components = {
        "ocean": component(1, "air", checkpoint_every=20),
        "air": component(2, "ocean", every=2, reduce="mean", lag=1, delivery="bundled"),
    }
    homes = {OCEAN: HOME, AIR: "b4", ("air", 1): "b4"}
    return Scenario(RunSpec(components=components), homes, brokers=5)


@case(_two_way(), mutations.next_time_waits_for_ranks, "^error: Deadlock")
def next_time_waits_for_a_shard_while_its_producer_waits_for_a_put(world):
    world.start()
    after(world, OCEAN, "put", 4)
    with holding(
        world, m.LowWatermark, lambda _, sent: (sent.shard, sent.rank) == ("b4", 0)
    ) as held:
        with holding(world, m.GetOldestRead, lambda end, _: end.process.key == AIR):
            faults.power_cut(world, 1)
            after(world, ("air", 1), "put", 2)
            sleep(0.5)
        expect(lambda: held)
        sleep(8)
    world.finish()


@case(
    one_way(air={"delivery": "bundled"}, archive={"every": 2}),
    mutations.no_scrub,
    "only sound copy",
)
def source_has_rotted_and_only_a_third_broker_has_the_steps(world):
    world.start()
    after(world, AIR, "get", 0, pause=True)
    faults.destroy_broker(world, HOME)
    after(world, OCEAN, "put", 4)
    sleep(5)
    holders = [world.brokers[holder.name] for holder in world.placements()[HOME].holders]
    feeds = holders[0].node.replicas[HOME].state.member(*OCEAN).streams[OUTPUT].feeds
    assert not feeds["archive.in"].unfolded, "a fold would repair the piece"
    pieces = [bytes(feeds["air.in"].reads[time].data) for time in (2, 3)]
    for rank in world.ranks.values():
        rank.kill()
    admin.stop(world.folder, timeout=30)
    expect(lambda: not any(broker.alive for broker in world.brokers.values()))
    for holder, piece in zip(holders, pieces, strict=True):  # Either may become the source.
        files, blank = holder.disk.content.items(), bytes(len(piece))
        holder.disk.content = {file: data.replace(piece, blank) for file, data in files}
    world.rotted = True

    def is_spares(end, _):
        return end.process.card.holder in world.placements()[HOME].spares

    with holding(world, m.BlobData, is_spares) as lent:  # So the source asks its partner in vain.
        for name in world.names:
            world.start_broker(name)
        expect(lambda: lent)
        sleep(0.1)
    expect(lambda: world.placements()[HOME].complete_in == 2)
    (spare,) = {holder.name for holder in holders} - {world.placements()[HOME].source.name}
    sleep(1)
    for name in (HOME, spare):
        world.brokers[name].kill()
        sleep(1)
    for key in world.ranks:
        world.start_rank(key)
    world.finish()


@pytest.mark.parametrize("case", case, ids=str)
def test_the_promises_hold_when(case):
    case.play()


@pytest.mark.parametrize("case", case, ids=str)
def test_without_its_rule_a_breach_is_found_when(case, monkeypatch):
    case.mutation(monkeypatch)
    with pytest.raises(Breach, match=case.breach):
        case.play()


@pytest.mark.parametrize(
    "script",
    [
        consumer_dies_between_its_get_and_its_report,
        zombie_asks_for_the_next_read_while_its_successor_repeats_the_last,
    ],
)
def test_the_promises_hold_also_at_a_read_that_may_go_by_the_log_when(script):
    (found,) = [each for each in case if each.script is script]
    replace(found, script=partial(script, time=3)).play()
