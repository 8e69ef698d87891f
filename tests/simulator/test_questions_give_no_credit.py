"""A new life that asks where one input goes on has not thereby made a read of another."""

from msgspec.structs import replace

from gridlink.config.spec import RunSpec
from gridlink.wire import messages as m
from tests.simulator import faults
from tests.simulator.clock import sleep
from tests.simulator.scenario import INPUT, Scenario, component
from tests.simulator.scripting import ARCHIVE, OCEAN, after, holding, play


def test_next_time_of_a_later_input_lets_no_put_past_max_behind():
    """The archive was waiting for t=1, so a new life may begin at t=1 or t=2."""

    def story(world):
        after(world, OCEAN, "put", 0, pause=True)
        sleep(2)
        assert world.referee.asked[*ARCHIVE, INPUT] == 1
        with holding(world, m.GetLowWatermark, lambda _, q: q.coupling == "archive.second") as held:
            faults.power_cut(world, 0.5)
            sleep(3)
            assert held and world.referee.saved[OCEAN] == 2

    reader = component(1, "ocean", produces=False, max_behind=1, delivery="bundled")
    second = component(1, "air", every=2, delivery="bundled").inputs[INPUT]
    reader = replace(reader, inputs=reader.inputs | {"second": second})
    components = {"ocean": component(1), "air": component(1), "archive": reader}
    homes = {OCEAN: "b0", ARCHIVE: "b1", ("air", 0): "b2"}
    run = RunSpec(components=components, durability="disk")
    play(Scenario(run, homes, steps=6, resumes=("told",), timeouts=(None,)), story)
