"""A broker whose own work keeps it from its heartbeats."""

from gridlink.broker.health import long_turns
from tests.simulator import faults
from tests.simulator.clock import sleep
from tests.simulator.scripting import AIR, HOME, OCEAN, after, one_way, play
from tests.support.verdict import open_bug, promised


@open_bug("K35")
def test_a_broker_keeps_a_shard_whose_walk_is_silent_for_a_third_of_lost(monkeypatch):
    def story(world):
        air = after(world, AIR, "get", 1, pause=True)
        after(world, OCEAN, "put", 60)
        sleep(3)
        epochs.append(world.placements()[HOME].epoch)
        faults.pause(world, world.brokers[HOME], 20)
        sleep(22)
        epochs.append(world.placements()[HOME].epoch)
        air.resume()

    epochs = []
    monkeypatch.setattr(long_turns, "PIECES_A_SECOND", 3)
    play(one_way(air={"max_behind": 120}, run={"lost": 60.0}, steps=80, pace=0.02), story)
    promised(epochs[0] == epochs[1], f"the shard moved: epochs {epochs}")
