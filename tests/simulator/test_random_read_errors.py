"""Among all the other faults, disks fail every read, or half of all calls. That only costs time."""

from functools import partial
from unittest.mock import patch

import pytest

from tests.simulator import audit, faults
from tests.simulator.broker import Broker
from tests.simulator.nemesis import Nemesis, scenario_of
from tests.simulator.world import World


def fail_reads(world, name, seconds, fault="unreadable"):
    disk, world.rotted = world.disks[name], True  # A holder may ask to be copied anew.
    setattr(disk, fault, True)
    heal = partial(setattr, disk, fault, False)
    faults._lasting(world, f"{name} is {fault}", seconds, heal)


class ReadErrorNemesis(Nemesis):
    def __init__(self, world, fault):
        super().__init__(world)
        self._disk_fault = fault
        self._kinds += [self._fail_reads] * (len(self._kinds) // 2)

    def _fail_reads(self, end):
        fail_reads(self._world, self._victim(end, Broker).name, self._seconds(1), self._disk_fault)


def past_errors(look, disk_of):
    """The checks see what a disk holds, whether or not its broker can."""

    def looking(first, shard):
        with patch.multiple(disk_of(first), unreadable=False, flaky=False):
            return look(first, shard)

    return looking


def simulate(seed, trace=None, fault="unreadable"):
    with (
        patch.object(audit, "readable", past_errors(audit.readable, lambda broker: broker.disk)),
        patch.object(faults, "_log_index", past_errors(faults._log_index, lambda disk: disk)),
    ):
        world = World(scenario_of(seed, True), seed, trace)
        return world.play(lambda world: ReadErrorNemesis(world, fault).run(True))


@pytest.mark.parametrize("seed", range(20))
def test_they_break_no_promise(seed):
    assert simulate(seed).faults


@pytest.mark.parametrize("seed", range(20))
def test_nor_does_a_file_server_that_fails_now_and_then(seed):
    assert simulate(seed, fault="flaky").faults
