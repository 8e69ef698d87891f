"""In a job, a shard whose holders both die goes on with its ranks, if either kernel has lived."""

import pytest

from gridlink.broker.replication.put_writes import STEPS_A_BASE
from gridlink.cluster.placement import Placer
from tests.simulator import aborted, faults, tracing
from tests.simulator.clock import sleep
from tests.simulator.puppet import Puppet, joined, result
from tests.simulator.scenario import INPUT, OUTPUT, component
from tests.simulator.scripting import AIR, ARCHIVE, HOME, OCEAN, expect, far_holder, one_way
from tests.simulator.world import World

GUEST = "guest", 0


def play(story, **settings):
    """The readers have room for all the steps, and the archive makes no read."""
    room = {"max_behind": 100}
    air = room | {"produces": False}
    scenario = one_way(air=air, archive=room, traces=True, in_job=True, **settings)
    tracing.give(scenario, "air", "fail")

    def script(world):
        ocean, air, _ = (joined(world, key) for key in (OCEAN, AIR, ARCHIVE))
        story(world, ocean, air)

    World(scenario, 0, model=Puppet).play(script)


def put_steps(ocean, count, first=0):
    for time in range(first, count):
        result(ocean.put(time, varying=True))
        sleep(0.1)


def abort(world, shard=HOME, crashed=(), spoil=lambda disks: None):
    """Gives the shard's next placement. The `crashed` kernels had written no put back."""
    old = world.placements()[shard]
    names = {"near": old.near.name, "far": old.far.name}
    faults.abort_step(world, [*names.values()], 1, [names[each] for each in crashed])
    for each in crashed:
        world.disks[names[each]].puts.content.clear()
    spoil([world.disks[name] for name in names.values()])

    def outcome():
        new = world.placements()[shard]
        return new.epoch > old.epoch and (new.active or new.lost)

    expect(outcome, 30)
    return world.placements()[shard]


@pytest.mark.parametrize("steps", [5, 2 * STEPS_A_BASE + 5])
@pytest.mark.parametrize("crashed", [[], ["far"]], ids=["no crash", "far crashes"])
def test_a_living_producer_goes_on(crashed, steps):
    def story(world, ocean, air):
        put_steps(ocean, steps)
        assert abort(world, crashed=crashed).generation == 1
        put_steps(ocean, steps + 3, steps)
        assert result(air.get(*range(steps + 3))) == [*range(steps + 3)]

    play(story)


def test_a_producer_whose_machine_crashed_finds_every_put():
    def story(world, ocean, air):
        put_steps(ocean, 5)
        assert abort(world, crashed=["near"]).generation == 1
        expect(lambda: world.ranks[OCEAN] is not ocean and world.ranks[OCEAN].link)
        assert result(world.ranks[OCEAN].begin(lambda link: link.next_time(OUTPUT))) == 5
        assert result(air.get(*range(5))) == [*range(5)]

    play(story)


def test_a_living_reader_goes_on_past_its_cursor_on_disk():
    def story(world, ocean, air):
        put_steps(ocean, 20)
        result(air.get(*range(10)))
        assert abort(world, "b4").active
        assert result(air.get(*range(10, 20))) == [*range(10, 20)]

    play(story)


def test_a_reader_whose_machine_crashed_has_its_repeated_reads_marked():
    def story(world, ocean, air):
        put_steps(ocean, 12)
        result(air.get(*range(10)))
        assert abort(world, "b4", crashed=["near"]).active
        expect(lambda: world.ranks[AIR] is not air and world.ranks[AIR].link)

        def read_on(link):
            return {t: link.get(INPUT, t).repeated for t in range(link.next_time(INPUT), 12)}

        assert result(world.ranks[AIR].begin(read_on)) == {9: True, 10: False, 11: False}

    play(story)


def test_a_guest_that_attached_since_the_last_sync_misses_no_step():
    def story(world, ocean, _):
        put_steps(ocean, 2)
        guest = joined(world, GUEST)
        put_steps(ocean, 4, 2)
        assert abort(world).active
        assert result(guest.get(2, 3)) == [2, 3]

    play(story, guest=component(1, "ocean", False))


def lose_a_middle_record(disks):
    for disk in disks:
        first = min(disk.puts.content)
        disk.puts.content[first] = disk.puts.content[first][:1]


def lose_horizons(disks):
    for disk in disks:
        disk.horizons.content.clear()


@pytest.mark.parametrize(
    "fault",
    [{"crashed": ["near", "far"]}, {"spoil": lose_a_middle_record}, {"spoil": lose_horizons}],
    ids=["both crash", "both logs have a hole", "no horizons"],
)
def test_a_shard_that_may_lack_something_is_lost(fault):
    def story(world, ocean, _):
        put_steps(ocean, 7)
        world.beyond, world.start_rank = True, lambda *_: None
        assert "lost their copies" in abort(world, **fault).lost

    play(story)


def test_a_shard_in_memory_is_lost_though_both_kernels_live(monkeypatch):
    monkeypatch.setattr(Placer, "_is_in_job", False)

    def story(world, ocean, _):
        world.referee._copies = lambda *_: 2
        put_steps(ocean, 3)
        assert far_holder(world) and "lost their copies" in abort(world).lost

    play(story)


@pytest.mark.parametrize("seed", range(6))
def test_random_aborts(seed):
    aborted.simulate(seed)
