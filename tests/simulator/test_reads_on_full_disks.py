"""A cursor that cannot be synced keeps no saved step from its reader."""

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
