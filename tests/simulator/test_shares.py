"""The policy's rows for jobs of `--share` commands. A usual step takes half a second."""

import pytest

from gridlink.client import admin
from gridlink.cluster import share_facts
from gridlink.cluster.diagnosis import stragglers
from gridlink.cluster.policy import shares
from gridlink.config.spec import RunSpec
from gridlink.wire import messages as m
from tests.simulator import faults, sharing, together
from tests.simulator.clock import Breach, sleep
from tests.simulator.launching import Random, crash
from tests.simulator.scenario import Scenario, component
from tests.simulator.scripting import expect, holding
from tests.simulator.sharing import cut_off, lose, sicken

LOST, STEP = 60.0, 0.5
RANK, MACHINE, BROKER = ("air", 1), "m4", "b4"
"""That machine has the archive's rank too."""


def job(story, *, steps=30, checkpoint_every=100, recover_together=False, extra=None, **options):
    """m0 has no ranks. `extra` gives the further seconds that a rank computes in a step."""
    components = {
        "ocean": component(2, "air", checkpoint_every=checkpoint_every, lag=1),
        "air": component(2, "ocean", checkpoint_every=checkpoint_every),
        "archive": component(1, "ocean", produces=False, max_behind=2),
    }
    run = RunSpec(components=components, lost=LOST, stalled=300.0)
    scenario = Scenario(run, {}, brokers=5, steps=steps, pace=0.0)
    if recover_together:
        scenario = together.recovering_together(scenario, Random(0))

    def script(world):
        done = set()

        def compute(rank, time):
            if rank.key[0] == "air" and (rank, time) not in done:
                done.add((rank, time))
                sleep(STEP + (extra(rank, time) if extra else 0))

        world.ailments.append(compute)
        world.start()
        story(world)
        world.finish(600)

    return sharing.shared(scenario, **options).play(script)


def reach(world, step):
    expect(lambda: world.launcher.reached[RANK] >= step, 10 * step + 20)


def seconds_until_replaced(world):
    began = world.clock.now
    expect(lambda: world.launcher.vacancies, 2 * LOST)
    return world.launcher.vacancies[0][0] - began


def is_untouched(world):
    job = world.launcher
    return job.status == 0 and not job.vacancies and {*job.starts.values()} == {1}


def test_the_run_is_over_once_every_share_has_finished():
    assert is_untouched(job(lambda world: None))


def test_the_referee_sees_an_end_that_comes_sooner(monkeypatch):
    monkeypatch.setattr(shares, "_are_ranks_done", lambda *_: True)
    with pytest.raises(Breach, match="unfinished"):
        job(lambda world: None)


@pytest.mark.parametrize("machine", ["m0", "m1", "m2", MACHINE])
def test_a_link_that_is_down_for_less_than_a_restart_would_cost_is_waited_for(machine):
    """One of the first three has the coordinator, whose successor must know that cost too."""

    def story(world):
        reach(world, 60)
        cut_off(world, machine, 18 if machine != "m0" else 4)

    assert is_untouched(job(story, steps=70))


@pytest.mark.parametrize(("step", "wait"), [(2, 0.1 * LOST), (40, 40 * STEP), (90, 0.6 * LOST)])
def test_a_silent_machine_is_replaced_once_the_wait_has_cost_as_much_as_a_restart(step, wait):
    def story(world):
        reach(world, step)
        lose(world, MACHINE)
        assert wait <= seconds_until_replaced(world) < wait + 5

    world = job(story, steps=step + 6)
    assert (world.launcher.status, world.ranks[RANK].machine) == (0, "s0")
    assert world.launcher.starts["ocean", 0] == 1


def test_one_survey_is_enough_if_none_of_its_ranks_is_connected(monkeypatch):
    """A large run's surveys take seconds each."""

    def story(world):
        reach(world, 2)
        lose(world, MACHINE)
        assert seconds_until_replaced(world) < 0.3 * LOST

    monkeypatch.setattr(share_facts, "_FIRST_SURVEY", 0.2)
    monkeypatch.setattr(share_facts, "_SURVEYS", 0.15)
    monkeypatch.setattr(stragglers, "_WINDOWS", 0.1)
    assert job(story, steps=8).launcher.status == 0


def test_one_whose_processes_have_ended_is_waited_for_only_until_they_could_be_back():
    def story(world):
        reach(world, 60)
        lose(world, MACHINE, is_silent=False)
        assert 0.1 * LOST <= seconds_until_replaced(world) < 0.1 * LOST + 2

    assert job(story, steps=64).launcher.status == 0


def test_one_that_is_given_up_is_replaced_at_once():
    def story(world):
        reach(world, 60)
        lose(world, MACHINE)
        sleep(6)
        admin.drain(world.folder, BROKER, lost=True)
        assert seconds_until_replaced(world) < 1

    assert job(story, steps=64).launcher.status == 0


def test_ranks_that_go_on_beside_a_frozen_broker_are_never_replaced():
    def story(world):
        reach(world, 2)
        faults.pause(world, world.brokers[BROKER], 1.2 * LOST)

    assert is_untouched(job(story, steps=180, checkpoint_every=4))


def test_with_no_spare_the_next_job_is_asked_for_after_lost():
    def story(world):
        reach(world, 4)
        world.is_doomed, began = True, world.clock.now
        world.trouble("no spare")
        lose(world, MACHINE)
        expect(lambda: world.launcher.outcome, 2 * LOST)
        assert LOST <= world.clock.now - began < 1.1 * LOST + 5

    outcome = job(story, spares=0).launcher.outcome
    assert (outcome.status, outcome.lost_machine) == (75, MACHINE)


def test_no_machine_is_given_up_while_the_records_take_no_writes():
    def story(world):
        reach(world, 4)
        world.is_doomed = True
        faults.store_outage(world, 1.5 * LOST)
        lose(world, MACHINE)
        sleep(1.5 * LOST - 1)
        assert world.launcher.outcome is None

    assert job(story, spares=0).launcher.outcome.lost_machine == MACHINE


def test_no_spare_is_blamed_for_what_could_not_be_recorded():
    """No outcome is told during the outage anyway, so only a spare shows that none was reached."""

    def story(world):
        reach(world, 4)
        world.is_doomed = True
        world.trouble("an outage that outlasts the ranks' waits")
        faults.store_outage(world, 1.5 * LOST)
        lose(world, MACHINE)
        expect(lambda: world.launcher.outcome or world.launcher.vacancies, 2 * LOST)
        assert world.launcher.outcome is None

    assert job(story).ranks[RANK].machine == "s0"


def test_a_share_stays_finished_when_its_broker_starts_again():
    def story(world):
        reach(world, 4)
        with holding(world, m.RegisterBroker) as held:
            faults.crash_broker(world, "b0", 0.1)
            expect(lambda: held)
        sleep(1)
        assert [
            each.name for each in admin.status(world.folder).brokers if not each.unfinished
        ] == ["b0"]

    assert is_untouched(job(story))


def test_a_spare_that_comes_late_is_in_time():
    def story(world):
        reach(world, 4)
        lose(world, MACHINE)
        sleep(0.9 * LOST)
        world.launcher.add_spare("s0")

    assert job(story, spares=0).launcher.status == 0


def test_a_machine_with_no_ranks_is_not_missed():
    def story(world):
        reach(world, 4)
        lose(world, "m0")

    assert is_untouched(job(story, steps=160, spares=0))


def sick_at_step_6(world):
    reach(world, 6)
    sicken(world, MACHINE)


@pytest.mark.parametrize("recover_together", [False, True])
def test_a_sick_machines_ranks_move_to_a_spare_and_its_broker_stays(recover_together):
    world = job(sick_at_step_6, checkpoint_every=4, recover_together=recover_together)
    assert (world.launcher.status, world.ranks[RANK].machine) == (0, "s0")
    assert world.brokers[BROKER].alive and world.brokers[BROKER].machine == MACHINE


def test_a_bug_is_tried_on_one_spare_only():
    def story(world):
        world.is_doomed = True
        world.struck.add("archive")
        world.ailments.append(lambda rank, time: (rank.key, time) == (RANK, 6) and crash(rank))

    launcher = job(story, checkpoint_every=4, spares=3).launcher
    assert (launcher.status, launcher.starts[RANK], len(launcher.vacancies)) == (1, 3, 1)


def test_they_start_again_in_place_if_the_spare_is_lost_first():
    def story(world):
        reach(world, 6)
        sicken(world, MACHINE, 10)
        expect(lambda: world.launcher.starts[RANK] == 2)
        world.launcher.commands["s0"].kill()

    world = job(story, checkpoint_every=4)
    assert (world.launcher.status, world.ranks[RANK].machine) == (0, MACHINE)


@pytest.mark.parametrize(("lost", "last"), [("s", {"s0", "s1"}), (MACHINE, None)])
def test_after_a_move_either_machine_may_be_lost(lost, last):
    def story(world):
        sick_at_step_6(world)
        reach(world, 12)
        homes.add(world.ranks[RANK].machine)
        lose(world, world.ranks[RANK].machine if lost == "s" else lost)

    homes = set()
    world = job(story, steps=150, checkpoint_every=4, spares=2)
    assert world.launcher.status == 0 and homes | {world.ranks[RANK].machine} == (last or homes)


def test_a_stragglers_ranks_move(caplog):
    def extra(rank, time):
        return 19 * STEP * (rank.machine == MACHINE and time >= 60)

    world = job(lambda world: world.struck.update(["air", "archive"]), steps=80, extra=extra)
    assert (world.launcher.status, world.ranks[RANK].machine) == (0, "s0")
    assert "m4 is slow: the steps of air rank 1" in caplog.text


def test_nothing_moves_if_all_of_a_models_machines_have_slowed():
    assert is_untouched(job(lambda _: None, steps=80, extra=lambda _, t: 19 * STEP * (t >= 60)))


@pytest.mark.parametrize("seed", range(24))
def test_one_fault_never_ends_a_job_that_has_a_spare(seed):
    world = sharing.simulate(seed)
    assert world.launcher.status == 0


@pytest.mark.parametrize("seed", range(8))
def test_nor_do_many_that_pass(seed):
    world = sharing.simulate(seed, harsh=True)
    assert world.launcher.status == 0 or world.beyond
