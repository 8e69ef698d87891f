"""In a job, one machine's crash takes no acknowledged put, though every process is then killed."""

import pytest

from gridlink.broker.replication.put_writes import STEPS_A_BASE, PutWrites
from gridlink.broker.storage.file_ring import FileRing
from gridlink.broker.storage.put_log import PutLog
from gridlink.client.net.session import Session
from gridlink.config.spec import RunSpec
from gridlink.wire import messages as m
from gridlink.wire.lines import Line
from tests.simulator import audit, faults, scripting, unclean
from tests.simulator.broker import Broker
from tests.simulator.clock import Breach, sleep
from tests.simulator.puppet import Puppet, joined, result
from tests.simulator.scenario import OUTPUT, Scenario, component
from tests.simulator.scripting import AIR, HOME, OCEAN, expect, far_holder, holding
from tests.simulator.world import World

HOLDERS = {"near": lambda _: HOME, "far": far_holder}


def play(story):
    """The air reads means of 100 steps, so the first is never whole."""
    air = component(1, "ocean", False, every=100, reduce="mean")
    run = RunSpec(components={"ocean": component(1), "air": air})
    scenario = Scenario(run, {OCEAN: HOME, AIR: "b1"}, brokers=5, traces=True, in_job=True)

    def script(world):
        ocean, _ = joined(world, OCEAN), joined(world, AIR)
        story(world, ocean)

    World(scenario, 0, model=Puppet).play(script)


def attachment_of(rank):
    return rank.link._session.attachment


def put_steps(ocean, count, first=0):
    for time in range(first, count):
        result(ocean.put(time, varying=True))
        sleep(0.1)


def first_unsaved_after_a_crash(world, name):
    """That machine's kernel had written none of its puts back."""
    world.disks[name].puts.content.clear()
    faults.end_uncleanly(world, [name], 0)
    expect(lambda: world.ranks[OCEAN].link, 60)
    return result(world.ranks[OCEAN].begin(lambda link: link.next_time(OUTPUT)))


@pytest.mark.parametrize("steps", [5, STEPS_A_BASE + 1, 3 * STEPS_A_BASE + 5])
@pytest.mark.parametrize("crashed", HOLDERS)
def test_the_other_machine_has_every_put(crashed, steps):
    def story(world, ocean):
        put_steps(ocean, steps)
        assert first_unsaved_after_a_crash(world, HOLDERS[crashed](world)) == steps

    play(story)


@pytest.mark.parametrize("before", [0, 1, 5], ids=["first", "second", "native"])
@pytest.mark.parametrize("holder", HOLDERS)
def test_a_put_waits_for_each_holders_write(holder, before):
    def story(world, ocean):
        put_steps(ocean, before)
        files, attachment = world.disks[HOLDERS[holder](world)].puts, attachment_of(ocean)
        files.stuck, put = True, ocean.put(before)
        sleep(0.5)
        assert not put.done()
        files.stuck = False
        result(put)
        assert attachment_of(ocean) == attachment

    play(story)


def test_usual_puts_need_neither_holders_python():
    def story(world, ocean):
        lines = [world.brokers[name(world)].lines for name in HOLDERS.values()]
        put_steps(ocean, 10)
        assert all(each.granted >= 8 for each in lines)

    play(story)


def test_a_put_outwaits_a_file_system_that_stalls_for_all():
    def story(world, ocean):
        put_steps(ocean, 5)
        for disk in world.disks.values():
            disk.stuck = True
        put = ocean.put(5)
        sleep(2 * world.scenario.run.lost)
        assert not put.done()
        for disk in world.disks.values():
            disk.stuck = False
        result(put)

    play(story)


def test_puts_wait_for_the_disks_once_those_are_far_behind():
    def story(world, ocean):
        with holding(world, m.WriteBase):
            put_steps(ocean, 80)
            for name in HOLDERS.values():
                replica = world.brokers[name(world)].node.replicas[HOME]
                assert replica.store.load().members["ocean"][0].streams[OUTPUT].next == 80
                assert len(world.disks[name(world)].puts.files()[HOME]) <= 12
        put_steps(ocean, 80 + 3 * STEPS_A_BASE, 80)
        assert not world.brokers[far_holder(world)].node.replicas[HOME].writes.writers.is_full

    play(story)


def test_the_retry_of_a_synced_put_waits_for_that_sync(monkeypatch):
    """The first try is in no log of puts, and the disks have caught up before the second."""

    def story(world, ocean):
        put_steps(ocean, 1)
        far, held = world.brokers[far_holder(world)], []
        session = far.node.replicas[HOME].sessions.by_rank[OCEAN]
        with monkeypatch.context() as patch:
            patch.setattr(Broker, "_on_disk", lambda broker, run: held.append((broker, run)))
            with monkeypatch.context() as behind:
                behind.setattr(FileRing, "is_full", True)
                far.turn(session.line.revoke)
                put = ocean.put(1)
                sleep(0.1)
            far.turn(session.peer.close)
            sleep(2)
            assert not put.done()
        for broker, run in held:
            broker.later(0, run)
        result(put)

    play(story)


def test_a_stop_leaves_no_files_of_puts():
    def story(world, ocean):
        put_steps(ocean, 5)
        replica, is_saved = world.brokers[HOME].node.replicas[HOME], []
        world.brokers[HOME].turn(lambda: replica.halt(lambda: is_saved.append(True)))
        expect(lambda: is_saved)
        assert HOME not in world.disks[HOME].puts.files()
        assert replica.store.load().members["ocean"][0].streams[OUTPUT].next == 5

    play(story)


def test_no_put_waits_for_the_base_that_frees_old_files():
    def story(world, ocean):
        with holding(world, m.WriteBase) as requests:
            put_steps(ocean, STEPS_A_BASE + 3)
            assert requests

    play(story)


def test_spent_files_are_written_over():
    def story(world, ocean):
        put_steps(ocean, 8 * STEPS_A_BASE)
        for name in HOLDERS.values():
            files = world.disks[name(world)].puts
            assert len(files.files()[HOME]) <= 6
            assert files.reused

    play(story)


@pytest.mark.parametrize("before", [0, 5], ids=["first", "native"])
@pytest.mark.parametrize("more", [1, 3])
@pytest.mark.parametrize(("fails", "crashes"), [("near", "far"), ("far", "near")])
def test_a_holder_whose_write_fails_syncs_instead(fails, crashes, before, more):
    def story(world, ocean):
        put_steps(ocean, before)
        world.disks[HOLDERS[fails](world)].puts.room = 0
        put_steps(ocean, before + more, before)
        assert first_unsaved_after_a_crash(world, HOLDERS[crashes](world)) == before + more

    play(story)


def test_a_holder_that_could_not_write_the_snapshot_answers_no_retry():
    """Its disk is full, so it is the source of an epoch only until the shard can leave it."""

    def story(world, ocean):
        put_steps(ocean, 2)
        disk, far = world.disks[HOME], far_holder(world)
        disk.full, put = True, ocean.put(2)
        sleep(0.2)
        faults.destroy_broker(world, far)
        result(put)
        assert audit.written([each for each in world.lives if each.alive], *OCEAN, 2) >= 2

    play(story)


def commits_at_once(session, call):
    session._commit(call.message.ticket)


def answers_at_once(_, peer, session, put, piece):
    peer.send(m.Stored(put.ticket))


@pytest.mark.parametrize(
    "mutation",
    [
        (Session, "_stored", commits_at_once),
        (PutWrites, "answer_once_written", answers_at_once),
        (Line, "write_with", lambda *_: None),
    ],
    ids=["near is not asked", "Python does not write", "threads do not write"],
)
def test_the_referee_notices_a_put_that_is_not_written(monkeypatch, mutation):
    def run():
        scripting.play(scripting.one_way(traces=True, in_job=True), lambda _: None)

    run()
    monkeypatch.setattr(*mutation)
    with pytest.raises(Breach, match=r"^unsaved"):
        run()


def test_a_file_that_is_freed_too_early_loses_puts(monkeypatch):
    def story(world, ocean):
        with holding(world, m.WriteBase):
            put_steps(ocean, steps := 3 * STEPS_A_BASE - 2)
        assert first_unsaved_after_a_crash(world, HOME) < steps

    def tick(ring, real=FileRing.tick):
        ring.free({}, m.ANY)
        real(ring)

    monkeypatch.setattr(FileRing, "tick", tick)
    play(story)


def test_the_next_job_waits_for_the_holder_that_did_not_crash(monkeypatch):
    """The scheduler says that it has ended, so a shard in memory would go on without it."""

    def ended(broker, cards):
        return [each.card for each in broker._world.lives if each.card in cards and not each.alive]

    monkeypatch.setattr(Broker, "ended", ended)

    def story(world, ocean):
        put_steps(ocean, 5)
        far, start = far_holder(world), world.start_broker
        world.start_broker = lambda name, *more: name == far or start(name, *more)
        world.start_rank = lambda *_: None
        world.disks[HOME].puts.content.clear()
        faults.end_uncleanly(world, [HOME], 0)
        sleep(3 * world.scenario.run.lost)
        assert world.placements()[HOME].awaits == (far,)
        start(far)
        expect(lambda: world.placements()[HOME].active)
        assert world.brokers[HOME].node.replicas[HOME].state.unsaved()["ocean.out"] == 5

    play(story)


def test_unclean_ends_notice_if_the_logs_are_not_read(monkeypatch):
    monkeypatch.setattr(PutLog, "read", lambda *_: ())
    with pytest.raises(Breach, match=r"^(lost|replaced|wrong|refused)"):
        for seed in range(1, 200, 2):
            unclean.simulate(seed)
