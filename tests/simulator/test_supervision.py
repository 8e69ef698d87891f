"""The coordinator's policy, one row at a time, with a launcher that only obeys."""

import logging
from functools import partial
from math import inf
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from gridlink.client import admin
from gridlink.cluster import hangs
from gridlink.cluster.diagnosis.collector import WaitCollector
from gridlink.cluster.diagnosis.root_cause import Findings, Root, Waiter
from gridlink.cluster.policy import exits, failures
from gridlink.config.spec import RunSpec
from gridlink.launch.supervision import loop
from gridlink.wire.job import Exit
from tests.simulator import faults, launching, together
from tests.simulator.clock import Breach, sleep, until
from tests.simulator.launching import crash, hang, hide_a_crash, once, sicken
from tests.simulator.scenario import Scenario, component
from tests.simulator.scripting import AIR, ARCHIVE, OCEAN, after, expect

OTHER = "ocean", 1
STALLED, LOST = 30.0, 20.0


def job(story, *, recover_together=False, limits=None, one_machine=False, **options):
    """The ocean's second rank is alone on m3. The spare is m4."""
    components = {
        "ocean": component(2, "air", checkpoint_every=4, lag=1),
        "air": component(1, "ocean", checkpoint_every=4),
        "archive": component(1, "ocean", produces=False, max_behind=2),
    }
    for name, limit in (limits or {}).items():
        components[name] = replace(components[name], stalled=limit)
    homes = {OCEAN: "b0", OTHER: "b3", AIR: "b1", ARCHIVE: "b2"}
    run = RunSpec(components=components, stalled=STALLED, lost=LOST)
    scenario = Scenario(run, homes, steps=14, pace=0.02, one_machine=one_machine)
    if recover_together:
        scenario = together.recovering_together(scenario, launching.Random(0))

    def script(world):
        world.start()
        story(world)
        world.finish()

    return launching.launched(scenario, **options).play(script)


def restarted(world):
    return {name for (name, _), count in world.launcher.starts.items() if count > 1}


def bug(world, key, time):
    world.is_doomed = True
    world.ailments.append(lambda rank, now: (rank.key, now) == (key, time) and crash(rank))


def busy(world, key, seconds, since=6):
    once(world, key, lambda _: sleep(seconds), since)


def coordinator(world):
    return next(b.name for b in admin.status(world.folder).brokers if b.coordinator)


@pytest.mark.parametrize("whole", [(), ("ocean",)])
@pytest.mark.parametrize("ailment", [crash, hide_a_crash])
def test_a_crash_restarts_its_component_alone(ailment, whole):
    world = job(lambda world: once(world, OTHER, ailment, since=6), whole=whole)
    assert (world.launcher.status, restarted(world)) == (0, {"ocean"})


def test_a_command_that_gives_0_without_joining_starts_again():
    def story(world):
        rank = world.ranks[ARCHIVE]
        rank.exit = Exit(status=0, is_ok=True)
        rank.kill()

    world = job(story)
    assert (world.launcher.status, restarted(world)) == (0, {"archive"})


def test_only_the_hung_model_restarts_and_its_partners_get_no_error(caplog):
    world = job(lambda world: hang(world, OTHER, since=6))
    assert (world.launcher.status, restarted(world)) == (0, {"ocean"})
    assert not any(life.last_error for life in world.rank_lives if life.key[0] != "ocean")
    assert "ocean rank 1 has made no call for 3" in caplog.text


@pytest.mark.parametrize("whole", [(), ("ocean",)])
def test_a_rank_that_never_joins_is_restarted_in_place_of_its_partners(whole):
    def story(world):
        world.struck.add("ocean")
        world.ranks[OTHER].pause()

    world = job(story, whole=whole)
    assert (world.launcher.status, restarted(world)) == (0, {"ocean"})
    assert not any(life.last_error for life in world.rank_lives if life.key[0] != "ocean")


@pytest.mark.parametrize(("key", "seconds"), [(OTHER, STALLED - 2), (ARCHIVE, 4 * STALLED)])
def test_a_slow_model_and_a_very_slow_reader_are_waited_for(key, seconds):
    world = job(lambda world: busy(world, key, seconds))
    assert (world.launcher.status, restarted(world)) == (0, set())


@pytest.mark.parametrize("step", [6, 13], ids=["puts wait", "nobody waits"])
def test_a_reader_with_a_limit_of_its_own_restarts_when_it_hangs(step):
    world = job(lambda world: hang(world, ARCHIVE, since=step), limits={"archive": 10})
    assert (world.launcher.status, restarted(world)) == (0, {"archive"})


def test_a_reader_that_is_always_behind_but_within_its_limit_does_not():
    def story(world):
        world.ailments.append(lambda rank, _: rank.key == ARCHIVE and sleep(7))

    assert not restarted(job(story, limits={"archive": 10}))


def test_a_debugger_on_one_rank_stops_the_whole_components_clock(monkeypatch):
    """Its peer waits for it in MPI, and is the one that the air waits for."""
    real = hangs.Hangs.mind

    def mind(self, roots, findings, task_of, now):
        if now < 3 * STALLED and OCEAN in findings.ranks:
            findings.ranks[OCEAN].reason = hangs.SUSPENDED
        yield from real(self, roots, findings, task_of, now)

    monkeypatch.setattr(hangs.Hangs, "mind", mind)
    world = job(lambda world: busy(world, OTHER, 3.5 * STALLED))
    assert (world.launcher.status, restarted(world)) == (0, set())


@pytest.mark.parametrize(("limit", "seconds"), [(4 * STALLED, 3 * STALLED), (5, STALLED - 5)])
def test_a_start_may_take_the_longer_of_the_two_limits(limit, seconds):
    def story(world):
        world.ranks[OTHER].pause()
        sleep(seconds)
        world.ranks[OTHER].resume()

    world = job(story, limits={"ocean": limit})
    assert (world.launcher.status, restarted(world)) == (0, set())


def wait_in_mpi(world, has_air_woken):
    """The ocean's second rank waits for its first, and so holds up the archive."""
    once(world, OTHER, lambda _: until(has_air_woken, 10 * STALLED, 0.1), since=6)


def test_a_model_that_waits_in_mpi_for_a_slow_partner_is_not_hung():
    def story(world):
        busy(world, AIR, 3 * STALLED, since=5)
        wait_in_mpi(world, lambda: world.clock.now > 3 * STALLED + 10)

    world = job(story, limits={"air": 4 * STALLED})
    assert (world.launcher.status, restarted(world)) == (0, set())


def test_nor_is_one_that_waits_so_for_a_hung_partner():
    def story(world):
        hang(world, AIR, since=5)
        wait_in_mpi(world, lambda: world.launcher.starts[AIR] > 1)

    world = job(story)
    assert (world.launcher.status, restarted(world)) == (0, {"air"})


def test_a_rank_that_stays_hung_after_its_peers_wait_is_restarted():
    def story(world):
        busy(world, AIR, 3 * STALLED, since=5)
        hang(world, OTHER, since=6)

    world = job(story, limits={"air": 4 * STALLED})
    assert (world.launcher.status, restarted(world)) == (0, {"ocean"})


@pytest.mark.parametrize(
    ("waits", "limits", "held_up"),
    [
        (["ab", "bc"], {}, "ab"),
        (["ab", "ba"], {}, ""),
        (["ab", "ba"], {"b": inf}, "a"),
        (["ab", "bc", "cb"], {}, "a"),
        (["ab", "bc", "ca"], {"c": 20}, "ab"),
    ],
)
def test_waits_that_go_round_never_excuse_all_the_models(waits, limits, held_up):
    """In "ab", the first rank of a waits for the second of b."""
    ranks = {(name, 0): Mock(wait=Mock(seconds=100)) for name in "abc"}
    roots = [Root("computing", b, 1, 0, "", waiters=[Waiter((a, 0))]) for a, b in waits]
    limits = dict.fromkeys("abc", 10) | limits
    walk = hangs._held_up(roots, Findings(ranks, [], {}), limits)
    with pytest.raises(StopIteration) as end:
        while True:
            next(walk)
    assert end.value.value == set(held_up)


def test_partners_get_their_error_if_the_launcher_is_gone():
    def story(world):
        hang(world, OTHER, since=6)
        after(world, OTHER, "put", 5)
        world.launcher.process.pause()
        world.foreseen = Exception
        expect(lambda: world.ranks[AIR].last_error, 2 * STALLED)
        assert "PeerStalled" in repr(world.ranks[AIR].last_error)
        world.launcher.process.resume()

    assert job(story).launcher.status == 0


def test_ranks_leave_a_sick_machine_for_the_spare():
    world = job(lambda world: sicken(world, "m3"))
    assert (world.launcher.status, restarted(world)) == (0, {"ocean"})
    assert (world.ranks[OCEAN].machine, world.ranks[OTHER].machine) == ("m0", "m4")


@pytest.mark.parametrize("spares", [0, 1])
def test_a_spell_of_file_errors_is_outwaited(spares):
    def story(world):
        after(world, OTHER, "checkpoint", 4)
        sicken(world, "m3", LOST / 2 - 2)
        sicken(world, "m4", LOST / 2 - 2)

    assert job(story, spares=spares).launcher.status == 0


def test_a_share_outwaits_such_a_spell_though_it_knows_only_its_own_machine(monkeypatch):
    def story(world):
        after(world, OTHER, "checkpoint", 4)
        sicken(world, world.ranks[OTHER].machine, LOST / 2 - 2)

    monkeypatch.setattr(launching, "JobTerms", partial(launching.JobTerms, share="0/1"))
    assert job(story, one_machine=True).launcher.status == 0


@pytest.mark.parametrize(("one_machine", "tries"), [(False, 3), (True, 2)])
def test_a_bug_ends_the_job_after_a_pause_and_a_move_if_there_are_machines(one_machine, tries):
    world = job(lambda world: bug(world, OTHER, 6), one_machine=one_machine)
    outcome = world.launcher.outcome
    assert (outcome.status, outcome.crash.task) == (1, OTHER)
    assert "at the same step in the same way" in outcome.reason
    assert (world.launcher.starts[OTHER], restarted(world)) == (tries, {"ocean"})


@pytest.mark.parametrize("delay", [0, 0.05, 0.15, 0.3, 0.6])
def test_a_new_coordinator_restarts_nobody_twice(delay):
    def story(world):
        name = coordinator(world)
        once(world, OTHER, crash, since=6)
        until(lambda: world.ranks[OTHER].exit, 20, 0.001)
        sleep(delay)
        faults.crash_broker(world, name, 5)

    world = job(story)
    assert (world.launcher.status, world.launcher.starts[OTHER]) == (0, 2)
    assert restarted(world) == {"ocean"}


@pytest.mark.parametrize("fault", ["cut", "broker", "store"])
def test_a_fault_that_can_be_outwaited_costs_no_restart(fault):
    def story(world):
        after(world, OTHER, "put", 5)
        if fault == "cut":
            faults.partition(world, ["m3"], ["m0", "m1", "m2", "m4"], 8)
        elif fault == "broker":
            faults.pause(world, world.brokers["b3"], 4 * LOST)
        else:
            faults.store_outage(world, LOST - 5)
        expect(lambda: not world.troubled(), 5 * LOST)

    world = job(story)
    assert (world.launcher.status, restarted(world)) == (0, set())


def test_a_hang_is_mended_though_each_survey_outlasts_the_launchers_glance(monkeypatch):
    monkeypatch.setattr(loop, "_GLANCE", 0.3)
    monkeypatch.setattr(WaitCollector, "collect", slowly(WaitCollector.collect, 0.5))
    world = job(lambda world: hang(world, OTHER, since=6))
    assert (world.launcher.status, restarted(world)) == (0, {"ocean"})


def slowly(collect, seconds):
    def late(collector, broker, answer):
        collector._brokers._records._env.later(seconds, lambda: collect(collector, broker, answer))

    return late


def crash_after_the_close(world):
    """The archive has by then taken that close for the end, and has left."""
    expect(lambda: world.ranks[OTHER].is_closing)
    world.launcher.process.pause()
    expect(lambda: all(rank.finished for rank in world.ranks.values()))
    rank = world.ranks[OTHER]
    rank.finished, rank.exit = False, Exit(status=1, what="exited with status 1")
    world.launcher.process.resume()


def test_a_reader_that_a_close_has_misled_starts_again():
    assert restarted(job(crash_after_the_close)) >= {"ocean", "archive"}


def test_a_run_that_recovers_together_is_rewound_once(caplog):
    world = job(lambda world: once(world, OTHER, crash, since=6), recover_together=True)
    assert (world.launcher.status, world.records("run").run.rewinds) == (0, (4,))
    assert set(world.launcher.starts.values()) == {2}
    assert caplog.text.count("The run recovers together. Rewound to t=4.") == 1


@pytest.mark.parametrize("recover_together", [False, True])
def test_after_a_power_cut_even_the_ranks_that_had_finished_start_again(recover_together):
    def story(world):
        once(world, AIR, lambda _: sleep(launching.FOR_EVER), since=world.scenario.steps - 1)
        after(world, OTHER, "put", world.scenario.steps - 1)
        sleep(1)
        faults.power_cut(world, 1, spare_ranks=True)

    world = job(story, recover_together=recover_together)
    assert (world.launcher.status, restarted(world)) == (0, {"ocean", "air", "archive"})


def test_after_a_power_cut_the_launcher_says_once_where_the_outputs_go_on(caplog):
    def story(world):
        after(world, OTHER, "put", 6)
        faults.power_cut(world, 1, spare_ranks=True)

    assert job(story).launcher.status == 0
    (line,) = (r.message for r in caplog.records if "go on with" in r.message and "loop" in r.name)
    assert "ocean.out at t=" in line and "air.out at t=" in line


@pytest.mark.parametrize("first", range(0, 30, 10))
def test_random_faults_break_no_promise(first):
    """See one with: python -m tests.simulator --first SEED --trace --launched"""
    logging.disable()
    try:
        for seed in range(first, first + 10):
            launching.simulate(seed)
    finally:
        logging.disable(logging.NOTSET)


def trusts_every_0(patch):
    patch.setattr(exits, "_faults", lambda *_: {})
    return lambda world: once(world, ARCHIVE, hide_a_crash, since=12)


def has_no_use_for_spares(patch):
    patch.setattr(failures.Turn, "spare_for", lambda *_: None)
    return lambda world: sicken(world, "m3")


def takes_any_wait_for_a_hang(patch):
    real = hangs.Hangs.mind

    def mind(self, *arguments):
        yield from real(self, *arguments)
        self.found = dict.fromkeys(self._stood_since, hangs.Hang(1, "is slow"))

    patch.setattr(hangs.Hangs, "mind", mind)
    return lambda world: busy(world, OTHER, 10)


@pytest.mark.parametrize(
    ("mutation", "kind"),
    [
        (trusts_every_0, "unfinished"),
        (has_no_use_for_spares, "gave up"),
        (takes_any_wait_for_a_hang, "needless"),
    ],
)
def test_each_promise_would_be_seen_to_break(mutation, kind, monkeypatch):
    with pytest.raises(Breach) as breach:
        job(mutation(monkeypatch))
    assert breach.value.kind == kind
