"""The policy's rows on machines that are silent or dead, and on a job's time limit."""

from random import Random

import pytest

from gridlink.client import admin
from gridlink.cluster.missing_machines import MissingMachines
from gridlink.cluster.policy import machines
from gridlink.wire.job import Exit
from tests.simulator import faults
from tests.simulator.clock import Breach, sleep
from tests.simulator.launching import crash, once
from tests.simulator.nodes import LOST, OTHER, cut_off, job, lose
from tests.simulator.scripting import OCEAN, after, expect

OTHER_AIR = "air", 1


def restarted(world):
    return {name for (name, _), count in world.launcher.starts.items() if count > 1}


def worked_for(world, seconds):
    """Since the checkpoint. The run then waits for the air, which is given."""
    air = after(world, OTHER_AIR, "get", 5, pause=True)
    sleep(seconds)
    expect(world.whole)
    return air


def seconds_until_restart(world, key=OTHER):
    began, starts = world.clock.now, world.launcher.starts[key]
    expect(lambda: world.launcher.starts[key] > starts, 3 * LOST)
    return world.clock.now - began


def holders(world):
    """Two machines that hold one shard, and are no seeds."""
    pairs = ([h.machine for h in each.holders] for each in world.placements().values())
    return next(pair for pair in pairs if min(pair) >= "m3")


@pytest.mark.parametrize(
    ("work", "known", "least", "most"),
    [
        (8, {"is_dead": True}, 0, 3),
        (8, {"is_unlocked": True}, LOST / 10, 7),
        (8, {}, 8, 13),
        (LOST - 2, {}, 0.6 * LOST, 0.6 * LOST + 5),
    ],
)
def test_a_machine_is_waited_for_as_long_as_its_restart_would_cost(work, known, least, most):
    """The seconds are simulated, and include the one or two in which a silence is noticed."""

    def story(world):
        air = worked_for(world, work)
        lose(world, "m4", **known)
        air.resume()
        assert least <= seconds_until_restart(world) <= most

    world = job(story)
    assert (world.launcher.status, restarted(world)) == (0, {"ocean"})
    assert world.ranks[OTHER].machine == world.brokers["b4"].machine == "m5"


@pytest.mark.parametrize("cut", [["m4"], ["m3", "m4", "m5"]])
def test_a_silence_that_is_shorter_than_that_costs_no_restart(cut):
    def story(world):
        air = worked_for(world, 15)
        cut_off(world, cut, 8)
        air.resume()

    world = job(story, recover_together=True)
    assert (world.launcher.status, restarted(world)) == (0, set())


def freeze_the_broker(world):
    """Only ranks that make a step within the shortest wait show that their machine lives."""
    after(world, OTHER, "put", 1)
    faults.pause(world, world.brokers["b4"], LOST / 2)


def test_a_frozen_machine_is_replaced_though_its_connections_stay_open():
    def story(world):
        air = worked_for(world, 1)
        world.struck.add("ocean")
        world.trouble("freeze")
        world.brokers["b4"].pause(), world.ranks[OTHER].pause(), air.resume()
        assert seconds_until_restart(world) < LOST / 2

    assert job(story).launcher.status == 0


def test_ranks_that_go_on_without_their_broker_are_not_replaced():
    world = job(freeze_the_broker, pace=0.25, steps=60)
    assert (world.launcher.status, restarted(world)) == (0, set())


def test_they_would_be_if_only_brokers_were_heard(monkeypatch):
    real = MissingMachines._hosts_at_work
    monkeypatch.setattr(MissingMachines, "_hosts_at_work", lambda *given: real(*given) & set())
    with pytest.raises(Breach, match=r"is (being )?restarted"):
        job(freeze_the_broker, pace=0.25, steps=60)


@pytest.mark.parametrize(("memory", "status"), [((1, 2), 0), ((2, 3), 75), (None, 75)])
def test_without_a_spare_ranks_double_up_where_the_memory_allows(memory, status):
    def story(world):
        air, world.is_doomed = worked_for(world, 1), bool(status)
        lose(world, "m4")
        air.resume()
        began = world.clock.now
        expect(lambda: world.launcher.outcome or restarted(world) >= {"ocean"}, 2 * LOST)
        assert world.clock.now - began >= LOST

    world = job(story, spares=0, memory=memory)
    assert world.launcher.status == status
    assert not status or "no other node has room" in world.launcher.outcome.reason


def test_ranks_leave_the_machine_on_which_the_scheduler_cannot_start_them():
    def story(world):
        def fail(rank, _):
            if rank.key == OCEAN and world.ranks[OTHER].machine == "m4":
                rank.end_with(Exit(status=1, is_unlaunched=True, unreached=["m4"]))

        world.ailments.append(fail)

    world = job(story)
    assert world.launcher.status == 0
    assert (world.ranks[OCEAN].machine, world.ranks[OTHER].machine) == ("m3", "m5")


def test_a_model_that_cannot_restart_leaves_the_run_to_the_next_job():
    def story(world):
        after(world, OTHER, "put", 2)
        world.is_doomed = True
        lose(world, "m4", is_dead=True)

    outcome = job(story, checkpoint_every=0).launcher.outcome
    assert outcome.status == 75 and "ocean has no checkpoint_every" in outcome.reason


def test_a_crash_counts_only_once_no_missing_machine_could_explain_it():
    """Without the wait, the air would start at once, and wait for an ocean that never returns."""

    def story(world):
        air, world.is_doomed = worked_for(world, 1), True
        lose(world, "m4")
        sleep(4)
        once(world, OTHER_AIR, crash)
        air.resume()

    world = job(story, spares=0)
    assert (world.launcher.status, restarted(world)) == (75, set())


@pytest.mark.parametrize(
    ("durability", "dead", "rewinds", "status"),
    [
        ("disk", 0, False, 75),
        ("disk", 0, True, 0),
        ("disk", 1, False, 0),
        ("auto", 1, False, 75),
        ("auto", 1, True, 0),
        ("auto", 2, False, 0),
    ],
)
def test_a_silent_holders_disk_is_given_away_only_with_a_rewind_or_every_put(
    durability, dead, rewinds, status
):
    def story(world):
        air, world.is_doomed = worked_for(world, 1), bool(status)
        pair = holders(world)
        world.beyond = durability == "auto"
        lose(world, *pair, is_unlocked=True)
        world.launcher.dead.update(pair[:dead])
        air.resume()
        expect(lambda: world.launcher.status is not None, 4 * LOST)
        assert (world.machine(f"b{pair[1][1:]}") != pair[1]) == (not status)

    world = job(story, spares=3, recover_together=rewinds, durability=durability)
    assert world.launcher.status == status
    assert len(world.records("run").run.rewinds) == rewinds
    assert not status or "may only be cut off" in world.launcher.outcome.reason


def test_of_two_absent_holders_only_the_one_that_is_known_to_be_dead_is_replaced():
    """The frozen one has the only copy, in its memory. It wakes, and no step is lost."""

    def story(world):
        air = worked_for(world, 1)
        dead, frozen = pair = holders(world)
        old = [world.brokers[f"b{machine[1:]}"] for machine in pair]
        faults.pause(world, old[1], 0.8 * LOST)
        lose(world, dead, is_dead=True)
        expect(lambda: world.brokers[old[0].name] is not old[0], LOST / 2)
        sleep(6)
        [absence] = admin.losses(world.folder, 5).absent
        assert absence.card.machine == frozen and absence.needed and 5 < absence.seconds < LOST
        air.resume()
        expect(lambda: world.launcher.status is not None, 4 * LOST)
        assert world.brokers[old[1].name] is old[1]

    world = job(story, spares=3)
    assert (world.launcher.status, restarted(world), world.beyond) == (0, {"ocean"}, False)


def test_a_machine_whose_broker_has_moved_is_a_spare_once_it_starts_another():
    def story(world):
        air = worked_for(world, 1)
        lose(world, "m4", is_dead=True)
        seconds_until_restart(world)
        world.launcher.dead.clear()
        others = [f"m{number}" for number in range(6) if number != 4] + ["login"]
        world.network.mend([pair for each in others for pair in [(each, "m4"), ("m4", each)]])
        world.launcher.places["b6"] = "m4"
        world.start_broker("b6")
        sleep(5)
        expect(world.whole)
        lose(world, "m3", is_dead=True)
        seconds_until_restart(world, OCEAN)
        air.resume()

    world = job(story)
    assert world.launcher.status == 0
    assert (world.ranks[OCEAN].machine, world.ranks[OTHER].machine) == ("m4", "m5")


def test_a_machine_whose_broker_has_moved_is_still_lost_if_its_ranks_cannot(monkeypatch):
    def story(world):
        air, world.is_doomed = worked_for(world, 1), True
        pair = holders(world)
        lose(world, *pair, is_unlocked=True)
        air.resume()
        expect(lambda: any(world.machine(f"b{each[1:]}") != each for each in pair), LOST)

    monkeypatch.setattr(machines.Turn, "has_room", lambda *_: False)
    outcome = job(story, spares=3, recover_together=True, durability="disk").launcher.outcome
    assert outcome.status == 75 and "no other node has room for its ranks" in outcome.reason


def test_a_rewind_does_not_wait_for_a_task_on_another_missing_machine():
    def story(world):
        air = worked_for(world, 8)
        lose(world, "m1")
        sleep(3)
        expect(world.whole)
        lose(world, "m4", is_dead=True)
        air.resume()

    assert job(story, spares=2, recover_together=True).launcher.status == 0


def test_a_stall_of_the_records_convicts_no_machine():
    def story(world):
        air = worked_for(world, 1)
        faults.store_outage(world, 1.5 * LOST)
        lose(world, "m4")
        air.resume()

    assert job(story).launcher.status == 0


@pytest.mark.parametrize("seed", range(12))
def test_one_fault_of_a_machine_never_ends_a_job_with_a_spare(seed):
    random = Random(seed)

    def story(world):
        after(world, OTHER, "put", random.randrange(13))
        sleep(random.random() / 5)
        expect(world.whole)
        machine, seconds = random.choice(["m3", "m4", "m5"]), random.uniform(0, LOST)
        if (fault := random.choice(["lose", "lose", "cut"])) == "lose":
            lose(world, machine, is_dead=random.random() < 0.3, is_unlocked=random.random() < 0.5)
        elif fault == "cut":
            world.struck.update(["ocean"] * (seconds > LOST / 10))
            cut_off(world, [machine], seconds)

    world = job(story, seed=seed, pace=0.2, recover_together=random.random() < 0.4)
    assert world.launcher.status == 0


def test_it_would_if_no_spare_were_used(monkeypatch):
    monkeypatch.setattr(machines, "_find_heir", lambda *_, **__: False)
    with pytest.raises(Breach, match="no spare can replace"):
        job(lambda world: (after(world, OTHER, "put", 2), lose(world, "m4")))


@pytest.mark.parametrize(("seconds", "cut"), [(105, 8), (145, 12)])
def test_a_job_stops_at_the_last_cut_that_fits_its_time(seconds, cut):
    """A step takes 10 s, so there is a cut every 40 s."""

    def story(world):
        world.is_doomed, world.launcher.deadline = True, seconds
        world.ailments.append(lambda rank, time: sleep(max(0, 10 * time - world.clock.now)))

    world = job(story, steps=20)
    outcome = world.launcher.outcome
    assert outcome.status == 75 and f"Stopping at t={cut}," in outcome.reason
    assert world.clock.now < 10 * cut + 5


def test_a_job_that_fits_its_time_is_not_stopped():
    def story(world):
        world.launcher.deadline = 215
        world.ailments.append(lambda rank, time: sleep(max(0, 10 * time - world.clock.now)))

    assert job(story, steps=20).launcher.status == 0
