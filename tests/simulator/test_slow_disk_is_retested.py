"""A disk that was left for being slow is trusted again only once it has shown that it is not."""

from gridlink.wire import messages as m
from tests.simulator.clock import sleep
from tests.simulator.scripting import HOME, OCEAN, after, expect, far_holder, one_way, play
from tests.support.simulator.slow_machines import slow


def test_an_idle_disk_stays_slow_until_it_has_made_a_write_in_time():
    def story(world):
        after(world, OCEAN, "put", 5)
        broker = world.brokers[far := far_holder(world)]
        usual = broker._takes
        broker._takes = lambda pool: 3 if pool == "disk" else usual(pool)
        broker.node._context.tell(m.DiskLagging(3))
        expect(lambda: far_holder(world) != far)
        for _ in range(14):
            sleep(5)
            assert slow(world) == {far: "disk"}
        broker._takes = usual
        sleep(70)
        assert not slow(world)

    play(one_way(steps=200, pace=2, hiccups=0), story)


def test_a_shard_goes_back_to_its_ranks_own_broker_only_then():
    def story(world):
        def is_home():
            return HOME in (holder.name for holder in world.placements()[HOME].holders)

        after(world, OCEAN, "put", 5)
        broker = world.brokers[HOME]
        usual = broker._takes
        broker._takes = lambda pool: 3 if pool == "disk" else usual(pool)
        broker.node._context.tell(m.DiskLagging(3))
        broker.node._disk_error = lambda: "a read or write has not finished in 10 s"
        expect(lambda: not is_home())
        sleep(2)
        del broker.node._disk_error
        for _ in range(40):
            sleep(1)
            assert not is_home()
        broker._takes = usual
        expect(is_home, 70)

    play(one_way(steps=200, pace=2, hiccups=0), story)
