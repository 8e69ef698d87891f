from tests.simulator import faults
from tests.simulator.scenario import component
from tests.simulator.scripting import ARCHIVE, OCEAN, after, one_way, play


def test_a_producer_far_behind_its_reader_keeps_no_steps_that_were_read():
    """Only ocean rank 0 shares the archive's shard, which checkpoints put on disk. After a power
    cut rank 1 begins again, and passes several cuts while the air's cursor stands still."""
    scenario = one_way(archive={"checkpoint_every": 6}, air={"max_behind": 2}, steps=40)
    scenario.run.components["ocean"] = component(2)
    scenario.homes |= {OCEAN: scenario.homes[ARCHIVE], ("ocean", 1): "b3"}

    def story(world):
        after(world, ARCHIVE, "checkpoint", 30)
        faults.power_cut(world, 0.1)

    play(scenario, story)
