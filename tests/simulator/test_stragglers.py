"""The policy's row on a machine whose ranks have slowed. A usual step takes half a second."""

import re

import pytest

from gridlink.client import admin
from tests.simulator.clock import sleep
from tests.simulator.nodes import LOST, OTHER, job
from tests.simulator.scripting import OCEAN, after

STEP, SLOW_FROM = 0.5, 24


def working(world, extra):
    """`extra` gives the further seconds that a rank computes in a step."""
    done, world.began_at = set(), {}

    def compute(rank, time):
        if rank.key[0] == "ocean" and (rank, time) not in done:
            done.add((rank, time))
            world.began_at.setdefault(rank, time)
            sleep(STEP + extra(rank, time))

    world.ailments.append(compute)


def slowed(world, seconds):
    world.struck.add("ocean")
    working(world, lambda rank, time: seconds * (rank.machine == "m4" and time >= SLOW_FROM))


def starts(world):
    return world.launcher.status, world.launcher.starts[OTHER], world.ranks[OTHER].machine


def test_a_severe_straggler_is_named_and_moves_before_its_next_checkpoint(caplog):
    world = job(lambda world: slowed(world, 19 * STEP), steps=44, checkpoint_every=20)
    assert starts(world) == (0, 2, "m5")
    assert world.began_at[world.ranks[OTHER]] == 20
    assert (
        15
        < float(re.search(r"m4 is slow: the steps of ocean rank 1 take (\S+)", caplog.text)[1])
        < 21
    )


def test_a_mild_one_moves_just_after_a_checkpoint():
    """It has wasted `lost` by step 62, but what a restart would repeat only by about step 90."""
    world = job(lambda world: slowed(world, 1.5 * STEP), steps=82, checkpoint_every=72)
    assert starts(world) == (0, 2, "m5")
    assert world.began_at[world.ranks[OTHER]] == 72


def test_with_no_spare_it_is_only_named():
    def story(world):
        slowed(world, 9 * STEP)
        after(world, OTHER, "put", SLOW_FROM - 1)
        sleep(2 * LOST)
        ranks = admin.status(world.folder).ranks
        assert {(r.component, r.rank) for r in ranks if r.slowdown > 5} == {OTHER}

    assert starts(job(story, steps=40, spares=0)) == (0, 1, "m4")


def test_a_component_moves_for_speed_only_once():
    def story(world):
        world.struck.add("ocean")
        slow = range(SLOW_FROM, 32), range(60, 100)
        working(world, lambda rank, time: 5 * (rank.key == OTHER and time in slow[rank.born > 5]))

    assert starts(job(story, steps=72, spares=2)) == (0, 2, "m5")


@pytest.mark.parametrize(
    "extra",
    [
        pytest.param(lambda rank, time: 3 * STEP * (rank.key == OTHER), id="imbalance"),
        pytest.param(
            lambda rank, time: 3 * LOST * (rank.key == OCEAN and time == 24), id="one step"
        ),
        pytest.param(lambda rank, time: 4 * (rank.key == OTHER and 24 <= time < 28), id="recovers"),
        pytest.param(lambda rank, time: 4 * (time >= SLOW_FROM), id="every machine"),
    ],
)
def test_these_move_nothing(extra):
    assert starts(job(lambda world: working(world, extra), steps=40)) == (0, 1, "m4")


def test_where_all_ranks_wait_in_mpi_a_tested_processor_tells_which_machine_is_slow():
    def story(world):
        world.struck.add("ocean")
        is_there = lambda: world.ranks[OTHER].machine == "m4"  # noqa: E731
        working(world, lambda _, time: 4 * (time >= SLOW_FROM and is_there()))
        after(world, OTHER, "put", SLOW_FROM - 1)
        while is_there() and world.launcher.status is None:
            for broker in world.brokers.values():
                if coordinator := broker.node.candidate and broker.node.candidate.coordinator:
                    coordinator._brokers.set_slow("b4", "processor")
            sleep(1)

    assert starts(job(story, steps=40)) == (0, 2, "m5")
