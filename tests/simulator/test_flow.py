"""While a shard's ranks keep together, its pulls stand and its cursors are one number."""

from unittest.mock import patch

import pytest

from gridlink.broker import node
from gridlink.broker.exchange import read_server
from gridlink.broker.exchange.route_sender import Availability
from gridlink.wire import messages as m
from tests.simulator import faults
from tests.simulator.clock import sleep
from tests.simulator.puppet import Puppet, joined, result
from tests.simulator.scripting import AIR, HOME, after, play
from tests.simulator.world import World
from tests.support.simulator.bundled import three_to_two
from tests.support.simulator.listening import listen

MAX_BEHIND = 4


class Models:
    """Three ranks put, and two read. They have made `time` steps together."""

    def __init__(self, world):
        self.oceans = [joined(world, ("ocean", k)) for k in range(3)]
        self.airs = [joined(world, ("air", k)) for k in range(2)]
        self.time = 0
        self.step(8)

    def put(self, *times):
        return [ocean.put(*times) for ocean in self.oceans]

    def step(self, count=1, rest=1.0):
        for time in range(self.time, self.time + count):
            for call in self.put(time) + [air.get(time) for air in self.airs]:
                result(call)
            self.time += 1
            sleep(rest)

    def leave_a_read_unreported(self, world):
        reports = listen(world, m.Cursors)
        while not reports:
            self.step()
        self.step()
        assert min(reports[-1].unread) == self.time - 1
        reports.clear()
        return reports


def with_models(script):
    World(three_to_two(), 0, model=Puppet).play(lambda world: script(world, Models(world)))


def test_ranks_that_rest_after_each_step_are_reported_once_in_a_stride_and_as_one():
    def script(world, models):
        reports, pulls = listen(world, m.Cursors), listen(world, m.Pull)
        models.step(8)
        assert [len(pull.times) for pull in pulls] == [2] * 4
        assert [len(report.unread) for report in reports] == [1] * 4

    with_models(script)


def test_a_held_put_asks_for_the_read_that_was_not_reported():
    def script(world, models):
        models.leave_a_read_unreported(world)
        asks, began = listen(world, m.AskCursors), world.clock.now
        for call in models.put(*range(models.time, models.time + MAX_BEHIND)):
            result(call)
        assert len(asks) == 1 and world.clock.now - began < 0.1
        held = models.put(models.time + MAX_BEHIND)
        sleep(2)
        assert len(asks) == 2 and not any(call.done() for call in held)
        began = world.clock.now
        for call in [air.get(models.time) for air in models.airs] + held:
            result(call)
        assert world.clock.now - began < 1

    with_models(script)


def test_a_long_rest_reports_each_rank_although_nobody_asks():
    def script(world, models):
        reports = models.leave_a_read_unreported(world)
        sleep(read_server._REST + 1)
        assert [report.unread for report in reports] == [[models.time] * 2]

    with_models(script)


def test_a_rank_that_uses_up_its_slack_is_reported_by_itself():
    def script(world, models):
        reports, time = models.leave_a_read_unreported(world), models.time
        for call in models.put(time, time + 1, time + 2):
            result(call)
        result(models.airs[1].get(time, time + 1, time + 2))
        sleep(0.1)
        assert reports[-1].unread == [time, time + 3]

    with_models(script)


def test_a_put_rings_only_if_it_is_awaited_and_no_read_waits_for_a_tick():
    def script(world, models):
        rings = listen(world, m.Committed)
        for time in range(models.time, models.time + 4):
            gets = [air.get(time) for air in models.airs]
            for ocean in models.oceans:
                began = world.clock.now
                result(ocean.put(time))
            for call in gets:
                result(call)
            assert world.clock.now - began < node.TICK / 2
            sleep(1)
        assert len(rings) == 4

    with_models(script)


@pytest.mark.parametrize("shard", [HOME, "b4"])
def test_python_follows_no_usual_pull_and_none_again_after_a_failover(shard):
    def followed(world, first, last):
        after(world, AIR, "get", first)
        real = Availability.follow
        with patch.object(Availability, "follow", autospec=True, side_effect=real) as follow:
            after(world, AIR, "get", last)
        return follow.call_count

    def story(world):
        assert not followed(world, 20, 35)
        faults.destroy_broker(world, world.placements()[shard].far.name)
        assert not followed(world, 75, 90)

    play(three_to_two(), story)
