"""Many brokers of a large run are late at once, or leave at once."""

from unittest.mock import Mock

import pytest

from gridlink.broker import context
from gridlink.broker.net.tunnel import Tunnels
from gridlink.config.spec import RunSpec
from gridlink.wire.records import Holder
from tests.simulator.broker import Peer
from tests.simulator.clock import sleep
from tests.simulator.scenario import Scenario, component
from tests.simulator.scripting import OCEAN, after, expect, play


def crowd():
    components = {"ocean": component(9), "air": component(6, "ocean", delivery="bundled")}
    ranks = [(name, rank) for name, spec in components.items() for rank in range(spec.ranks)]
    homes = {rank: f"b{3 + n}" for n, rank in enumerate(ranks)}
    return Scenario(RunSpec(components=components), homes, brokers=18, steps=6)


def strangers(world, count):
    """Brokers that are no seeds, and of which no two hold one shard."""
    pairs = [{holder.name for holder in each.holders} for each in world.placements().values()]
    chosen = set()
    for name in world.names[3:]:
        if len(chosen) < count and not any(pair <= chosen | {name} for pair in pairs):
            chosen.add(name)
    assert len(chosen) == count
    return sorted(chosen)


def holds_any(world, names):
    return any(h.name in names for each in world.placements().values() for h in each.holders)


@pytest.mark.parametrize(("count", "seconds", "kept"), [(7, 2.5, 4), (3, 2.5, 0), (7, 5, 0)])
def test_brokers_that_fall_silent_together_keep_their_shards_for_a_while(count, seconds, kept):
    def story(world):
        ocean = after(world, OCEAN, "put", 2, pause=True)
        expect(lambda: all(each.settled for each in world.placements().values()), 10)
        names = strangers(world, count)
        for name in names:
            world.brokers[name].pause()
        sleep(seconds)
        keeping = sum(holds_any(world, [name]) for name in names)
        assert keeping >= kept if kept else not keeping
        for name in names:
            world.brokers[name].resume()
        ocean.resume()

    play(crowd(), story)


@pytest.mark.parametrize("many", [False, True])
def test_with_many_partners_both_ends_probe_rarely_except_where_heartbeats_go(many, monkeypatch):
    def story(world):
        after(world, OCEAN, "put", 2)
        for broker in world.brokers.values():
            for (_, line), peer in broker.node._context._peers.items():
                ends = [seconds.get(end, 0) > 10 for end in (peer._end, peer._end.other)]
                assert ends == [many and line != "control"] * 2

    seconds = {}
    monkeypatch.setattr(Peer, "probe_rarely", lambda peer, s: seconds.update({peer._end: s}))
    if many:
        monkeypatch.setattr(context, "_PROBES_A_SECOND", 0.01)
    play(crowd(), story)


@pytest.mark.parametrize(("count", "digs"), [(3, True), (200, False)])
def test_a_broker_that_has_lost_many_connections_is_slow_to_dig_tunnels(count, digs):
    holders = [Holder(name=f"b{n}", life=n, address="", machine="") for n in range(count)]
    view, env = Mock(placements={h.name: Mock(holders=[h]) for h in holders}), Mock()
    tunnels = Tunnels(env, view, holders[0], Mock(), Mock())
    for holder in holders[1:]:
        tunnels.choose(holder.name, holder, Mock(closed=True))
    for _ in range(50):
        tunnels.tick()
    assert env.dial.called == digs
    for _ in range(100):
        tunnels.tick()
    assert env.dial.called
