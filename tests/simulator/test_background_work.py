"""When a broker folds and packs, and what it does if packing fails."""

from collections import Counter

import pytest

from gridlink.broker.exchange import route_sender
from gridlink.broker.exchange.reduction import BATCH, _batch
from gridlink.broker.state.rank_state import Retention
from tests.simulator.clock import Breach, sleep
from tests.simulator.scripting import AIR, HOME, OCEAN, after, one_way, play
from tests.support.plan.exchange import couple


def test_the_ranks_fold_in_turns_and_all_at_the_end_of_a_window():
    coupling, folds = couple(steps=4 * BATCH, reduce="mean"), Counter()
    first, last = coupling.window(coupling.first)
    steps = range(first, last + 1, coupling.output.every)
    for rank in range(2 * BATCH):
        feed = Retention(coupling.first)
        for time in steps:
            feed.unfolded[time] = None
            assert len(feed.unfolded) <= BATCH
            if times := _batch(coupling, feed, rank):
                feed.folded(coupling, times, "total")
                folds[time] += 1
        assert feed.reads == {coupling.first: "total"}
    assert [folds[time] for time in steps] == [2] * (len(steps) - 1) + [2 * BATCH]


@pytest.mark.parametrize("error", [ValueError, MemoryError])
def test_bundles_that_cannot_be_packed_together_are_packed_apart(monkeypatch, error):
    refused = []

    def refuse(orders):
        refused.extend(orders)
        raise error

    monkeypatch.setattr(route_sender, "pack_together", refuse)
    world = play(one_way(air={"ranks": 2, "delivery": "bundled"}), lambda _: None)
    assert refused
    assert not any(rank.error for rank in world.ranks.values())


def test_a_read_whose_piece_is_damaged_in_both_copies_is_data_lost():
    def story(world):
        air = after(world, AIR, "get", 7, pause=True)
        after(world, OCEAN, "put", 11)
        sleep(1)
        for holder in world.placements()[HOME].holders:
            replica = world.brokers[holder.name].node.replicas[HOME]
            state = replica.state
            # The slot of one of the newest puts would be a third copy, and a sound one.
            state.member(*OCEAN).streams["out"].newest.move(lambda _: None)
            if segment := replica.sessions.by_rank[OCEAN].segment:
                segment.free_slots()
            file, at = state.feed(state.couplings["air.in"], 0).reads[11].place
            content, world.rotted = world.disks[holder.name].content, True
            content[HOME, file] = content[HOME, file][:at] + b"!" + content[HOME, file][at + 1 :]
        air.resume()
        sleep(20)

    scenario = one_way(air={"delivery": "bundled"}, archive={"every": 1}, run={"memory": 100})
    with pytest.raises(Breach, match=r"DataLost: air .*t=11.* ocean rank 0's piece .* damaged"):
        play(scenario, story)
