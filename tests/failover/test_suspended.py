"""A run all of whose processes are frozen at once, as by a suspended job or a laptop's lid."""

import time

import gridlink
from tests.support.stories import Pending, blames, cause, check, exchange, pair, put, table


def test_a_run_goes_on_after_being_frozen_for_longer_than_stalled(story):
    run = story(table("timeouts", lost=3, stalled=6) + pair())
    ocean, air = run.puppet("ocean"), run.puppet("air")
    exchange(ocean, air, 0)
    waiting = Pending(air.get, "ocean", 10)
    cause(run, "computing")
    brokers = run.broker_processes().values()
    family = [process for broker in brokers for process in (broker, *broker.children())]
    for process in family:
        process.suspend()
    ocean.pause(), air.pause()
    time.sleep(8)
    for process in family:
        process.resume()
    ocean.resume(), air.resume()
    waiting.still_waits(1.5)
    put(ocean, 10)
    check(waiting.result(), 10)
    with blames(gridlink.PeerStalled, "ocean"):
        air.get("ocean", 20)
