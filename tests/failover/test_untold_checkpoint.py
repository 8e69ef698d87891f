"""The last rank of a shard to take a checkpoint tells the coordinator for all of them."""

import gridlink
from tests.support.stories import NORTH, SOUTH, Pending, blames, pair, put, read, table


def test_a_rank_that_dies_before_it_tells_is_lost_and_its_neighbour_is_no_deadlock(story):
    air = {"ranks": 2, "checkpoint_every": 10}
    run = story(table("timeouts", lost=8) + pair(air=air, max_behind=9), brokers=2)
    ocean, north = run.link("ocean", broker="b0"), run.link("air", 1, "b1", cells=NORTH)
    south = run.puppet("air", 0, "b1", cells=SOUTH)
    put(ocean, 0, 10, 20, 30)
    read(south, 0, cells=SOUTH), read(north, 0, cells=NORTH)
    north.checkpoint(10)
    run.pause_broker("b1")
    Pending(south.checkpoint, 10).still_waits(0.3)
    south.kill()
    run.resume_broker("b1")
    read(north, 10, 20, 30, cells=NORTH)
    get = Pending(north.get, "ocean", 40)
    with blames(gridlink.PeerLost, "air", 0):
        put(ocean, 40)
    with blames(gridlink.PeerLost, "air", 0):
        get.result()
