"""One link to the coordinator is down, and every machine is sound."""

from gridlink.cluster.membership import TICK
from gridlink.wire.sockets import SILENCE
from tests.simulator import faults
from tests.simulator.scripting import OCEAN, after, one_way
from tests.simulator.world import World
from tests.support.etcd.coordinator import Cluster
from tests.support.simulator.coordinator import SEEDS, leader
from tests.support.simulator.spares import _machines_have_shares, stand_by  # noqa: F401
from tests.support.verdict import open_bug, promised


@open_bug("links41/04")
def test_no_spare_comes_before_the_tunnel_though_machines_are_soon_taken_for_lost():
    """It is a race, which about half of the seeds lose."""
    replaced = []

    def story(world):
        world.start()
        after(world, OCEAN, "put", 3)
        boss = leader(world)
        pairs = ({h.name for h in each.holders} for each in world.placements().values())
        (name,) = next(pair - {boss} for pair in pairs if boss in pair and pair - {*SEEDS})
        faults.partition(world, [world.machine(name)], [world.machine(boss)], 12)
        replaced.extend(stand_by(world, 1, SILENCE + 5))
        world.finish()

    for seed in range(16):
        World(one_way(steps=150, pace=0.3, run={"lost": 30.0, "stalled": 600.0}), seed).play(story)
        promised(not replaced, f"a spare has replaced {replaced}")


@open_bug("links41/03")
def test_a_stop_succeeds_though_the_cut_has_left_the_coordinators_own_member_without_a_vote():
    """The other two have the records. If the far member is the one, the stop succeeds at once."""
    cluster = Cluster("abc", stopping=True)
    cluster.mute = {"m0"}
    cluster.enlist(0), cluster.enlist(1, tunnelled=True)
    waited = next(n * TICK for n in range(round(120 / TICK)) if cluster.stop_is_over(TICK))
    failure = cluster.stopping.failure
    assert not failure or "m0 has not rejoined" in failure.text
    promised(waited < 30 and not failure, (waited, failure))
