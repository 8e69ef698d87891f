"""A cursor that is slow to sync, or cannot be synced, keeps no saved step from its reader."""

from gridlink.wire import messages as m
from tests.simulator.clock import sleep
from tests.simulator.scripting import AIR, OCEAN, after, expect, one_way, play


def test_a_synced_backlog_is_read_while_every_disk_is_full():
    def story(world):
        air = after(world, AIR, "get", 0, pause=True)
        after(world, OCEAN, "put", 8, pause=True)
        sleep(1)
        for disk in world.disks.values():
            disk.full = True
        air.resume()
        expect(lambda: 8 in world.referee.made[*AIR, "in"], 5)
        for disk in world.disks.values():
            disk.full = False
        world.ranks[OCEAN].resume()

    air = {"produces": False, "delivery": "bundled", "max_behind": 8}
    play(one_way(air=air, run={"durability": "disk"}), story)


def test_a_get_that_is_made_again_waits_for_no_further_sync():
    gets = []

    def story(world):
        def note(_, sent):
            if isinstance(sent, m.LogEntry) and isinstance(sent.write, m.Get):
                gets.append((sent.component, sent.write.time, sent.sync))

        ocean = after(world, OCEAN, "put", 2, pause=True)
        world.network.taps.append(note)
        sleep(3)
        ocean.resume()

    air = {"produces": False, "delivery": "bundled"}
    play(one_way(air=air, run={"durability": "disk"}, timeouts=(0.2,)), story)
    assert [sync for *get, sync in gets if get == ["air", 3]][:2] == [True, False]


def test_a_new_life_s_get_is_synced_though_the_last_life_died_waiting_for_that_read():
    gets = []

    def story(world):
        def note(_, sent):
            if isinstance(sent, m.LogEntry) and isinstance(sent.write, m.Get):
                gets.append((sent.write.time, sent.sync))

        ocean = after(world, OCEAN, "put", 2, pause=True)
        sleep(3)
        world.ranks[AIR].kill()
        sleep(0.1)
        world.network.taps.append(note)
        world.start_rank(AIR)
        sleep(3)
        ocean.resume()

    air = {"produces": False, "delivery": "bundled"}
    play(one_way(air=air, run={"durability": "disk"}, timeouts=(0.2,)), story)
    assert [sync for time, sync in gets if time == 3][:2] == [True, False]
