"""Cycles of waits that end by themselves."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridlink import Deadlock, Timeout
from gridlink.client import admin
from gridlink.config.spec import RunSpec
from gridlink.wire import messages as m
from tests.simulator.clock import sleep
from tests.simulator.puppet import Puppet, joined, result
from tests.simulator.scenario import FIELD, INPUT, OUTPUT, Scenario, component
from tests.simulator.scripting import AIR, OCEAN, expect, holding
from tests.simulator.world import World

SIBLING = "air", 1


def play(ocean, air, story):
    homes = {OCEAN: "b3", AIR: "b1", SIBLING: "b1"}
    scenario = Scenario(RunSpec(components={"ocean": ocean, "air": air}), homes)
    world = World(scenario, 0, model=Puppet)
    world.play(lambda _: story(world, joined(world, OCEAN), joined(world, AIR)))


def test_the_first_poll_of_a_read_is_no_part_of_a_deadlock():
    def story(_, ocean, air):
        for time in range(6):
            get = air.get(time)
            sleep(1.5 + time / 20)
            with pytest.raises(Timeout):
                result(ocean.begin(lambda link, t=time: link.get(INPUT, t, 0.99)))
            result(ocean.put(time)), result(get), result(air.put(time)), result(ocean.get(time))
        air.get(6)
        with pytest.raises(Deadlock):
            result(ocean.get(6))

    play(component(1, "air"), component(1, "ocean"), story)


def test_nor_is_a_put_that_is_held_while_another_is_on_its_way():
    def story(world, ocean, air):
        fields = {FIELD: np.ones(ocean.link.cell_shapes[""])}

        def step(t):
            return (
                ocean.begin(lambda x: [x.put("deep", t, fields, False), x.put(OUTPUT, t, fields)]),
                air.begin(lambda x: [x.get("deep", t), t and x.get(INPUT, t)]),
            )

        for time in range(3):
            assert all(map(result, step(time)))
        with holding(world, m.Put):
            calls = step(3)
            sleep(3)
        assert all(map(result, calls))

    ocean, air = component(1), component(1, "ocean", produces=False, lag=1, max_behind=1)
    ocean.outputs["deep"] = ocean.outputs[OUTPUT]
    air.inputs["deep"] = replace(air.inputs[INPUT], output="deep", lag=0, max_behind=4)
    play(ocean, air, story)


def test_nor_is_a_rank_that_has_gone_past_the_checkpoint_that_it_withdrew():
    def steps(first, last):
        return lambda x: [(x.get(INPUT, t), x.checkpoint(t + 1)) for t in range(first, last + 1)]

    def story(world, ocean, slow):
        fast = joined(world, SIBLING)
        result(ocean.put(0, 1, 2, 3)), result(fast.begin(steps(0, 0))), fast.kill()
        fast = joined(world, SIBLING)
        result(slow.begin(steps(0, 0)))
        calls = fast.begin(steps(1, 4)), ocean.put(4)
        sleep(5)
        assert not any(call.done() for call in calls)
        assert all(map(result, (slow.begin(steps(1, 4)), *calls)))

    play(component(1), component(2, "ocean", produces=False, checkpoint_every=1), story)


def test_nor_is_a_rank_that_asks_for_coverage_beside_one_that_waits_in_a_get():
    def story(world, ocean, air):
        sibling = joined(world, SIBLING)
        for rank in (ocean, air, sibling):
            result(rank.put(0))
        for rank in (ocean, air, sibling):
            result(rank.get(0))
        result(air.put(1))
        with holding(world, m.QueryReply) as held:
            calls = ocean.get(1), air.get(1)
            sleep(1.5)
            coverage = sibling.begin(lambda link: link.coverage(INPUT))
            sleep(3)
        assert held and result(coverage).all() and not any(call.done() for call in calls)

    play(component(1, "air"), component(2, "ocean"), story)


def test_nor_is_a_get_behind_a_put_that_far_has_yet_to_answer():
    def story(world, ocean, air):
        fields = {FIELD: np.ones(ocean.link.cell_shapes[""])}
        for time in range(4):
            with holding(world, m.Stored, lambda *_, last=time == 3: last) as held:
                calls = (
                    ocean.begin(
                        lambda x, t=time: [x.put(OUTPUT, t, fields, False), x.get(INPUT, t)]
                    ),
                    air.get(time),
                )
                sleep(3)
            result(calls[1]), result(air.put(time)), result(calls[0])
        assert held

    play(component(1, "air"), component(1, "ocean"), story)


def test_status_names_a_deadlock_that_is_tried_again_until_a_rank_leaves_it():
    errors = []

    def insist(link):
        for _ in range(6):
            with pytest.raises(Deadlock) as caught:
                link.get(INPUT, 0)
            errors.append(caught.value)

    def story(world, ocean, air):
        def causes():
            return [cause.kind for cause in admin.status(world.folder).causes]

        calls = ocean.begin(insist), air.begin(insist)
        expect(lambda: errors, 10)
        while len(errors) < 10:
            sleep(0.3)
            assert causes() == ["deadlock"]
        result(calls[0]), result(calls[1])
        waiting = ocean.get(0)
        with pytest.raises(Timeout):
            result(air.begin(lambda link: link.get(INPUT, 0, 0.9)))
        result(air.put(0)), result(waiting)
        assert causes() == []

    play(component(1, "air"), component(1, "ocean"), story)
