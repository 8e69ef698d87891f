"""The rules of a step: the sequence that each one closes, and the breach without it."""

import numpy as np
import pytest

from gridlink.client import admin
from gridlink.wire import messages as m
from tests.simulator import faults, mutations
from tests.simulator import step_mutations as without
from tests.simulator.clock import Breach, Thread, sleep
from tests.simulator.preemption import BUILD, COMMIT, freeze_at
from tests.simulator.rank import Rank
from tests.simulator.scenario import FIELD, INPUT, OUTPUT, UNREAD, component
from tests.simulator.scripting import (
    AIR,
    HOME,
    OCEAN,
    Cases,
    after,
    after_each,
    expect,
    far_holder,
    holding,
    one_way,
    waiting_in_mpi,
)
from tests.simulator.world import World

GUEST = "guest", 0
_REPLAYING = one_way(ocean={"checkpoint_every": 8})
case = Cases()


def _from(rank):
    return lambda end, _: end.process is rank


def _to(rank):
    return lambda end, _: end.other.process is rank


def _lose_near_and_read_from_far(world, time):
    after(world, OCEAN, "put", time, pause=True)
    faults.destroy_broker(world, HOME)
    world.ranks[OCEAN].resume()
    world.finish()


@case(_REPLAYING, without.far_answers_repeats_directly, "^replaced")
def a_second_life_replays_other_bytes(world):
    world.start()
    after(world, OCEAN, "put", 3)
    faults.crash_rank(world, OCEAN, 0, differs=True)
    world.finish()


@case(_REPLAYING, mutations.no_fence, "^(wrong|replaced)")
def a_put_of_the_last_life_reaches_far_just_before_that_of_the_next(world):
    world.start()
    old = after(world, OCEAN, "put", 3)
    with holding(world, m.Put, lambda end, put: end.process.key == OCEAN and put.time == 4) as puts:
        expect(lambda: puts)
        faults.zombie(world, OCEAN, 3, differs=True)
        expect(lambda: puts[-1].process is not old)
        puts[0].release()
        sleep(0.1)
    _lose_near_and_read_from_far(world, 4)


@case(one_way(), without.packets_go_before_the_commit, "^unsaved")
def a_consumer_waits_on_its_route_for_a_piece_that_only_far_has(world):
    world.start()
    ocean = after(world, OCEAN, "put", 8)  # Its credit shows that the lane has been dialled.
    with holding(world, m.Stored, _to(ocean)) as answers:
        expect(lambda: answers)
        sleep(1)
    world.finish()


_SYNCED = one_way(air={"delivery": "bundled", "produces": False}, run={"durability": "disk"})


@case(_SYNCED, without.show_what_is_not_on_disk, "^(wrong|replaced)")
def a_read_is_pulled_while_its_piece_waits_for_the_disks(world):
    world.start()
    after_each(world, (OCEAN, "put", 1), (AIR, "get", 0), pause=True)
    for name in (HOME, far_holder(world)):
        world.disks[name].stuck = True
    world.ranks[OCEAN].resume()
    sleep(0.5)
    for end in [end for end in world.brokers["b4"].ends if end.other.process.name == HOME]:
        faults.reset(world, end)
    world.ranks[AIR].resume()
    sleep(0.5)
    faults.crash_rank(world, OCEAN, 1.5, differs=True)
    for name in (HOME, far_holder(world)):
        disk = world.disks[name]
        disk.full = True  # or the write that is under way might land as its broker dies
        faults.crash_broker(world, name, 1.2)
        disk.full = disk.stuck = False
    world.beyond = False  # A synced shard is to outlast this.
    world.finish()


@case(_REPLAYING, without.far_pins_nothing, "^(wrong|replaced|mismatch)")
def a_rank_dies_between_the_answer_and_its_commit(world):
    world.start()
    ocean = after(world, OCEAN, "put", 3)
    with holding(world, m.Stored, _to(ocean)) as answers:
        expect(lambda: answers)
        faults.crash_rank(world, OCEAN, 0, differs=True)
    _lose_near_and_read_from_far(world, 4)


_CHECKPOINTING = one_way(ocean={"checkpoint_every": 4}, air={"checkpoint_every": 4})


@case(_CHECKPOINTING, without.entries_overtake_commits, "^lost")
def a_checkpoint_reaches_near_before_the_last_doorbell_and_only_that_disk_is_left(world):
    world.start()
    ocean = after(world, OCEAN, "put", 2)
    with holding(world, m.Committed, _from(ocean)) as bells:
        faults.on_message(world, lambda _, sent: isinstance(sent, m.Synced) and sent.shard == HOME)
        sleep(0.1)
        assert bells
    after(world, OCEAN, "checkpoint", 4)
    faults.power_cut(world, 1, bad_disk=(far_holder(world), "empty"))
    world.finish()


_VISITED = one_way(guest=component(1, "ocean", produces=False, delivery="bundled"), steps=20)


@case(_VISITED, without.guest_begins_where_each_holder_is, "StepReleased")
def a_guest_comes_while_only_far_has_a_step_and_then_near_is_lost(world):
    world.start()
    ocean = after(world, OCEAN, "put", 3)
    with holding(world, m.Stored, _to(ocean)) as answers:
        expect(lambda: answers)
        world.start_rank(GUEST)
        faults.on_message(world, lambda end, sent: sent.__class__ is m.OldestRead)
        sleep(0.1)
        faults.destroy_broker(world, HOME)
        sleep(1)
    world.finish()
    assert 19 in world.referee.made[*GUEST, INPUT]


@case(one_way(), without.seal_takes_commits_and_then_closes, "^unsaved|DataLost")
def a_rank_commits_while_near_is_sealing(world):
    """Here two processes run at once: the rank goes on just before the broker closes its word."""
    world.start()
    ocean = after(world, OCEAN, "put", 3)
    probe = freeze_at(ocean, COMMIT, 0)
    expect(lambda: probe.place)
    segment = world.brokers[HOME].node.replicas[HOME].sessions.by_rank[OCEAN].segment
    close = segment.close

    def commit_and_close():
        go_on = ocean.overdue.pop(0)
        ocean.resume()
        go_on()
        close()

    segment.close = commit_and_close
    faults.destroy_broker(world, far_holder(world))
    expect(lambda: ocean.running)
    world.finish()


@case(_REPLAYING, without.newcomer_merges, "^(wrong|replaced|mismatch)")
def far_is_seeded_from_near_while_it_has_a_piece_that_is_not_committed(world):
    world.start()
    ocean, before = after(world, OCEAN, "put", 3), world.placements()[HOME]
    with holding(world, m.Stored, _to(ocean)) as answers:
        expect(lambda: answers)
        ocean.pause()
        far, world.rotted = world.brokers[far_holder(world)], True
        far.later(0, lambda: far.node.replicas[HOME].role.epoch.broken("rot", damaged=True))
        expect(lambda: world.placements()[HOME].epoch > before.epoch and world.whole())
        now = world.placements()[HOME]
        assert (now.source, now.far) == (before.near, before.far)
        faults.crash_rank(world, OCEAN, 0, differs=True)
    _lose_near_and_read_from_far(world, 4)


def _reader(**settings):
    return {"produces": False, "delivery": "bundled"} | settings


@case(one_way(air=_reader()), without.get_does_not_wait_for_the_last_cursor, "^repeats")
def a_consumer_whose_cursors_are_late_dies_with_its_broker(world):
    world.start()
    air = after(world, AIR, "get", 2, pause=True)
    sleep(2)
    with holding(world, m.Noted | m.ConfirmLife, _from(air)), holding(world, m.Receipts):
        air.resume()
        sleep(0.2)
        faults.destroy_broker(world, "b4")
        faults.crash_rank(world, AIR, 0)
        sleep(1)
    world.finish()


@case(one_way(air=_reader(), resumes=("last",)), without.release_takes_the_last_read, "Released")
def a_new_life_repeats_the_last_read(world):
    world.start()
    after(world, AIR, "get", 2, pause=True)
    sleep(2)
    faults.crash_rank(world, AIR, 0)
    world.finish()


_ON_DISK = {"durability": "disk"}
"""Only there does a confirmation not move the cursor."""
_ANXIOUS = one_way(air={"delivery": "bundled", "max_behind": 2}, resumes=("last",), run=_ON_DISK)


@case(_ANXIOUS, without.release_follows_the_notes, "StepReleased")
def a_zombie_reads_at_a_replaced_near_while_its_successor_repeats_the_last_read(world, last=2):
    world.start()
    zombie, near = after(world, AIR, "put", 3, pause=True), world.brokers["b4"]
    sleep(2)
    probe = freeze_at(zombie, BUILD, 0)
    zombie.resume()
    expect(lambda: probe.place)
    assert zombie._getting == (INPUT, 3)
    world.referee.asked[*AIR, INPUT] = last  # The last read that its successor can know of.
    with (
        holding(world, m.Message, lambda end, _: end.other.process in (near, zombie)),
        holding(world, m.SubscribeCursors, lambda end, sent: sent.origin == "b4"),
    ):
        near.pause()
        expect(lambda: near.card.holder not in world.placements()["b4"].holders)
        world.scenario.homes[AIR] = "b2"
        world.start_rank(AIR)
        successor = after(world, AIR, "resumes", 3, pause=True)
        near.resume()
        zombie.resume()
        after(world, AIR, "get", 3)
        sleep(0.5)
    successor.resume()
    world.finish()


def test_in_memory_that_successor_can_repeat_the_read_that_far_has_confirmed():
    script = a_zombie_reads_at_a_replaced_near_while_its_successor_repeats_the_last_read
    scenario = one_way(air={"delivery": "bundled", "max_behind": 2}, resumes=("last",))
    World(scenario, 0).play(lambda world: script(world, last=3))


_TIGHT = one_way(air={"delivery": "bundled", "max_behind": 1})


def _late_cursor(world, read):
    """The cursors that tell of this read are held up on their way to the first far holder."""

    def tells(_, sent):
        if isinstance(sent, m.Noted):
            return (sent.time, sent.epoch) == (read, 1)
        return sent.epoch == 1 and any(unread == read + 1 for unread, _ in sent.unread.values())

    return holding(world, m.Noted | m.Receipts, tells)


@case(_TIGHT, without.credit_ignores_the_notes, "^hang")
def a_consumer_waits_in_mpi_for_its_producer_s_next_put(world):
    with waiting_in_mpi(world, AIR, "get", 3), _late_cursor(world, 3):
        world.start()
        after(world, OCEAN, "put", 4)
    world.finish()


@case(_TIGHT, without.a_failover_forgets_the_note, "^hang")
def a_consumer_waits_in_mpi_while_its_shard_fails_over(world):
    with waiting_in_mpi(world, AIR, "get", 3) as waiting, _late_cursor(world, 3):
        world.start()
        ocean = after(world, OCEAN, "put", 3, pause=True)
        expect(lambda: waiting)
        faults.destroy_broker(world, "b4")
        sleep(3)
        ocean.resume()
        after(world, OCEAN, "put", 4)
    world.finish()


def _freeze_and_fail_over(world, holder):
    """The air's own threads cannot run, as in compiled code that keeps Python's lock."""
    world.start()
    with holding(world, m.Receipts, lambda _, receipts: receipts.unread[0][0] == 4):
        ocean, air = after_each(world, (OCEAN, "put", 3), (AIR, "get", 3), pause=True)
        sleep(0.01)
        faults.destroy_broker(world, getattr(world.placements()["b4"], holder).name)
        sleep(3)
    faults.destroy_broker(world, far_holder(world))  # Its credit is worked out anew.
    sleep(3)
    ocean.resume()
    after(world, OCEAN, "put", 4)
    return air


_PATIENT = one_way(air={"delivery": "bundled", "max_behind": 1}, brokers=7, timeouts=(None,))


@case(_PATIENT, without.a_seal_drops_the_notes, "^hang")
def a_frozen_consumer_s_far_holder_is_lost_before_it_has_the_cursor(world):
    with _late_cursor(world, 3):
        air = _freeze_and_fail_over(world, "far")
    air.resume()
    world.finish()


@case(_PATIENT, without.a_cursor_waits_for_the_next_call, "^hang")
def a_frozen_consumer_s_near_holder_is_lost(world):
    _freeze_and_fail_over(world, "near").resume()
    world.finish()


@case(one_way(resumes=("told",)), without.a_seal_drops_the_notes, "^repeats")
def the_run_is_stopped_before_far_has_a_cursor(world):
    with _late_cursor(world, 3):
        world.start()
        after(world, AIR, "get", 3, pause=True)
        for rank in world.ranks.values():
            rank.pause()
        sleep(1)
        admin.stop(world.folder, timeout=30)
        expect(lambda: not any(broker.alive for broker in world.brokers.values()))
        for rank in world.ranks.values():
            rank.kill()
    told = []
    world.watchers.append(lambda rank, *call: rank.key == AIR and told.append(call))
    world.start()
    world.finish()
    if ("resumes", 4) not in told:
        raise Breach("repeats", f"after a stop in good order: {told[:2]}")


_BACKLOG = one_way(air=_reader(max_behind=8), run={"durability": "disk"})


@case(_BACKLOG, without.cursors_are_answered_before_the_sync, "^repeats")
def the_power_fails_while_a_backlog_is_read_from_slow_disks(world):
    world.start()
    air = after(world, AIR, "get", 0, pause=True)
    sleep(3)
    disks = world.disks.values()  # The ocean's too, or its releases would tell of the reads.
    for disk in disks:
        disk.stuck = True
    air.resume()
    sleep(1)
    for disk in disks:
        disk.full = True  # or the write that is under way might land as its broker dies
    faults.power_cut(world, 1)
    for disk in disks:
        disk.full = disk.stuck = False
    world.finish()


def _is_home(_, message):
    return message.shard == HOME


@case(one_way(air=_reader(max_behind=2)), without.credit_overtakes_its_release, "^unbounded")
def far_hears_late_of_a_release(world):
    world.start()
    after(world, AIR, "get", 1)
    with holding(world, m.Release, _is_home) as releases:
        sleep(3)
        assert releases
    world.finish()


@case(one_way(air=_reader()), without.first_credit_goes_by_the_near_floor, "^unbounded")
def far_hears_late_of_the_first_release_of_an_epoch(world):
    def is_served_anew(end, _):
        placement = world.placements().get(HOME)
        return end.other.process.name == HOME and placement.epoch == 2 and placement.active

    with holding(world, m.Release, lambda _, sent: (sent.shard, sent.epoch) == (HOME, 2)) as late:
        with waiting_in_mpi(world, OCEAN, "put", 5) as waiting:
            world.start()
            air = after(world, AIR, "get", 1, pause=True)
            expect(lambda: waiting)
            with holding(world, m.Update, is_served_anew) as news:  # Its cursors are there first.
                with holding(world, m.Cursors, _is_home):
                    air.resume()
                    after(world, AIR, "get", 5)
                    faults.destroy_broker(world, far_holder(world))
                    expect(lambda: news)
                sleep(0.1)
            sleep(2)
            assert late
        sleep(3)
    world.finish()


@case(
    one_way(ocean={"checkpoint_every": 4}), without.halting_leaves_the_log_index, "DataLost|^lost"
)
def after_down_a_disk_comes_back_as_it_was_at_the_last_checkpoint(world):
    world.start()
    after(world, OCEAN, "checkpoint", 4)
    old = dict(world.disks[HOME].content)
    after(world, OCEAN, "put", 6)
    for rank in world.ranks.values():
        rank.kill()
    sleep(1)
    admin.stop(world.folder, timeout=30)
    expect(lambda: not any(broker.alive for broker in world.brokers.values()))
    world.disks[HOME].content = old
    world.start()
    world.finish()


@case(_REPLAYING, without.any_close_ends_the_present_attachment, "KeyE")
def a_close_reaches_near_after_the_next_life_has_attached(world):
    def is_close(_, entry):
        return entry.component == "ocean" and isinstance(entry.write, m.Close)

    world.start()
    with holding(world, m.LogEntry, is_close) as closes:
        expect(lambda: closes)
        faults.crash_rank(world, OCEAN, 0)
        sleep(0.5)
    world.finish()


class _Replayer(Rank):
    """While its puts go on, the ocean has a put of another output under way. It is a replay in any
    life but the first."""

    _replay = None

    def _first_put(self):
        return self.link.next_time(OUTPUT)

    def _put_unread(self, _):
        blank = {FIELD: np.zeros(self.link.cell_shapes[""])}
        self._replay = self._replay or self.link.put(UNREAD, 0, blank, wait=False)


def _with_a_second_output():
    scenario = one_way(air=_reader(max_behind=20), archive={"every": 1, "max_behind": 20})
    outputs = scenario.run.components["ocean"].outputs
    outputs[UNREAD] = outputs[OUTPUT]
    scenario.resumes = ("told",)
    return scenario


@case(_with_a_second_output(), without.unanswered_slots_are_reused, "^damaged", _Replayer)
def a_put_by_the_log_is_sent_again_after_later_puts_have_taken_slots(world):
    world.start()
    after(world, OCEAN, "put", 1)
    faults.crash_rank(world, OCEAN, 0)
    ocean = after(world, OCEAN, "join", 0)
    with holding(world, m.PutAck, _to(ocean)) as answers:
        after(world, OCEAN, "put", 8)
        faults.reset(world, answers[0].other)
    world.finish()


_OWN_FILES = {"resumes": ("next",), "own_records": True, "timeouts": (None,)}
_RARELY = {"checkpoint_every": 100}
"""Only a rank with checkpoints may begin past a read that is in doubt."""
_KNOWING = one_way(air=_RARELY, **_OWN_FILES)
_KNOWING_SYNCED = one_way(air=_RARELY, run=_ON_DISK, **_OWN_FILES)


@case(_KNOWING_SYNCED, without.a_new_life_s_word_vouches_for_old_reads, "would skip")
def a_note_is_lost_with_its_broker_and_the_next_life_dies_before_it_reads(world):
    world.start()
    with holding(world, m.ReadDone, lambda _, cursor: cursor.unread == 4), _late_cursor(world, 3):
        after(world, AIR, "get", 3)
        faults.crash_broker(world, "b4", 0.1)
        faults.crash_rank(world, AIR, 2)
        after(world, AIR, "resumes", 3, pause=True)
    sleep(0.5)
    faults.crash_rank(world, AIR, 0)
    world.finish()


@pytest.mark.parametrize(
    ("air", "run"), [(_RARELY, {}), ({}, {}), ({}, _ON_DISK)], ids=["own file", "memory", "disk"]
)
def test_that_lost_note_skips_no_read_in_other_runs_either(air, run):
    scenario = one_way(air=air, run=run, **_OWN_FILES)
    World(scenario, 0).play(a_note_is_lost_with_its_broker_and_the_next_life_dies_before_it_reads)


@case(_KNOWING, without.a_read_is_noted_in_any_word, "would skip")
def a_rank_attaches_anew_while_it_waits_for_a_packet_and_dies_after_that_get(world):
    world.start()
    ocean = after(world, OCEAN, "put", 5, pause=True)
    air = after(world, AIR, "put", 6)
    flow = air.link._inputs[INPUT]
    expect(lambda: air._getting == (INPUT, 6) and flow.cursor.is_saved())
    with holding(world, m.ReadDone, _from(air)):
        faults.reset(world, next(end for end in air.ends if end.local))
        sleep(0.01)
        Thread(air, air.link._session.tend)
        sleep(0.01)
        ocean.resume()
        sleep(0.45)
        faults.crash_rank(world, AIR, 0)
        sleep(1)
    world.finish()


def _waiting_for_each_other(checkpoint_every=100):
    """They restart from their own files, since a checkpoint would tell the holders of the reads."""
    read = {"lag": 1, "max_behind": 2, "checkpoint_every": checkpoint_every}
    return one_way(ocean={"source": "air", **read}, air=read, **_OWN_FILES)


@case(_waiting_for_each_other(), without.a_held_put_vouches_for_nothing, "Deadlock")
def two_models_lose_their_notes_and_restart_with_puts_that_need_them(world):
    with (
        waiting_in_mpi(world, OCEAN, "get", 3) as ocean,
        waiting_in_mpi(world, AIR, "get", 3) as air,
        _late_cursor(world, 3),
    ):
        world.start()
        expect(lambda: ocean and air)
        for key, shard in ((OCEAN, HOME), (AIR, "b4")):
            faults.crash_rank(world, key, 3)
            faults.crash_broker(world, shard, 0.1)
        sleep(2)
    sleep(1)
    world.finish()


def test_without_checkpoints_those_models_make_their_last_reads_again():
    script = two_models_lose_their_notes_and_restart_with_puts_that_need_them
    World(_waiting_for_each_other(checkpoint_every=0), 0).play(script)


_FEW_SLOTS = one_way(air=_reader(max_behind=10), steps=40, as_if_large=True)


@case(_FEW_SLOTS, without.slots_are_freed_only_by_commits, "^hang")
def a_consumer_lags_until_every_slot_is_in_use_and_then_catches_up(world):
    world.start()
    air = after(world, AIR, "get", 0, pause=True)
    assert faults.on_message(world, lambda _, sent: isinstance(sent, m.Put) and sent.slot < 0)
    air.resume()
    after(world, OCEAN, "put", 30)
    if not faults.on_message(world, lambda _, sent: isinstance(sent, m.Stored)):
        raise Breach("hang", "the slots have not come back")
    world.finish()


@pytest.mark.parametrize("case", case, ids=str)
def test_the_promises_hold_when(case):
    case.play()


@pytest.mark.parametrize("case", case, ids=str)
def test_without_its_rule_a_breach_is_found_when(case, monkeypatch):
    case.mutation(monkeypatch)
    with pytest.raises(Breach, match=case.breach):
        case.play()
