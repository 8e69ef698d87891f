"""Each test tries to break one promise, at the moments where the protocol is most delicate."""

import time
from itertools import product

import pytest

import gridlink
from tests.support.ambush import HOMES, READERS, Ambush
from tests.support.mishaps import cut_power
from tests.support.stories import Pending, blames

ways = pytest.mark.parametrize("answers", [False, True], ids=["one way", "with puts"])


@pytest.mark.parametrize("victim", ["near", "far"])
def test_puts_that_a_frozen_near_holder_has_not_seen_are_saved(story, victim):
    it = Ambush(story)
    for rank_dies in (False, True):
        near, far = it.holders()
        it.run.pause_broker(near)
        it.put(2)
        if rank_dies:
            it.crash("ocean")
        it.run.kill_broker({"near": near, "far": far}[victim])
        it.wake(near)
        it.catch_up()
        if rank_dies:
            it.join("ocean")
            assert it.links["ocean"].next_time("out") == it.now
            it.refuses(it.now - 10, attempt=1)
        it.settle()


@pytest.mark.parametrize("victim", ["nobody", "near", "far"])
def test_a_put_whose_rank_dies_before_the_answer_has_one_version(story, victim):
    it = Ambush(story)
    for _ in range(2):  # at two places in the mean's window
        (near, far), t = it.holders(), it.now
        it.run.pause_broker(far)
        it.offer(t, attempt=1, wait=False)
        it.crash("ocean")
        it.wake(far)
        time.sleep(0.2)
        seen = set()
        for name in ("direct", "bundled"):
            try:
                it.saved[t] = 1
                it.read(name, timeout=0.1)
                seen.add(name)
            except gridlink.Timeout:
                del it.saved[t]
        if victim != "nobody":
            it.run.kill_broker({"near": near, "far": far}[victim])
        it.join("ocean")
        if it.links["ocean"].next_time("out") > t:
            it.saved[t] = 1
            it.refuses(t, attempt=2)
        else:
            assert not seen
            it.put(attempt=2)
        it.run.up()
        it.run.kill_broker(it.holders()[victim == "near"])
        it.settle()


def test_a_replaced_producer_beside_a_frozen_holder_changes_no_step(story):
    it = Ambush(story)
    for frozen in (0, 1):
        holder, zombie, t = it.holders()[frozen], it.links["ocean"], it.now
        it.run.pause_broker(holder)
        joining = Pending(it.join, "ocean", broker="b0" if holder != "b0" else "b2")
        time.sleep(0.1)
        late = Pending(it.offer, t, 1, link=zombie)
        time.sleep(0.1)
        it.wake(holder)
        joining.result()
        taken = it.links["ocean"].next_time("out") > t
        assert taken or isinstance(late.exception(60), gridlink.UsageError)
        if taken:
            it.saved[t] = 1
        it.put(attempt=2)
        with pytest.raises(gridlink.UsageError):
            it.offer(t if late.exception(60) else t + 10, 1, link=zombie)
        it.join("ocean")
        it.settle()


@pytest.mark.parametrize("storage", [{}, {"memory": "2MiB"}, {"durability": "disk"}], ids=str)
def test_unread_pieces_outlive_their_slots_their_rank_and_each_holder(story, storage):
    it = Ambush(story, behind=40, columns=256, **storage)
    for victim in (1, 0):
        for _ in range(3):
            receipts = [it.offer(it.now + 10 * k, wait=False) for k in range(6)]
            receipts[-1].wait()
            it.saved |= {it.now + 10 * k: 0 for k in range(6)}
            it.read("bundled")
            it.crash("ocean")
            it.join("ocean")
        it.run.kill_broker(it.holders()[victim])
        it.settle()


@ways
def test_a_consumer_that_dies_with_a_holder_skips_no_read_and_loses_none(story, answers):
    it = Ambush(story, answers, behind=2)
    for name, victim in product(("direct", "bundled"), (0, 1)):
        holder = it.holders(name)[victim]
        it.put(2)
        it.run.pause_broker(holder)
        it.read(name)
        it.crash(name)
        it.run.kill_broker(holder)
        it.join(name)
        link, unread = it.links[name], it.unread[name]
        assert link.next_time("ocean") in (unread - 10, unread)
        with pytest.raises(gridlink.UsageError, match="skip"):
            link.get("ocean", link.next_time("ocean") + 10)
        it.read(name, min(unread - 10 * victim, link.next_time("ocean")))
        it.settle()


@ways
@pytest.mark.parametrize("behind", [1, 2])
def test_no_failover_gives_credit_or_withholds_it(story, answers, behind):
    """The slow consumer reads once, and then makes no call, as if it waited in MPI."""
    it = Ambush(story, answers, behind)
    for slow, (shard, victim) in zip(
        ("direct", "bundled") * 2, product(("ocean", None), (0, 1)), strict=True
    ):
        others = [name for name in READERS if name != slow]
        holder = it.holders(shard or slow)[victim]
        for _ in range(behind):
            it.put()
            it.catch_up(*others)
        it.read(slow)
        it.run.kill_broker(holder)
        it.put()
        it.catch_up(*others)
        held = Pending(it.put).still_waits(0.5)
        it.run.up()
        it.holders(shard or slow)
        held.still_waits(0.5)
        it.read(slow)
        held.result()
        it.settle()


def test_a_read_that_timed_out_gives_no_credit_and_cannot_be_skipped(story):
    it = Ambush(story, answers=True, behind=1)
    for name, rejoins in product(("direct", "bundled"), (False, True)):
        t = it.now
        with pytest.raises(gridlink.Timeout):
            it.read(name, timeout=0.1)
        if rejoins:
            it.crash(name)
            it.join(name)
        it.put()
        it.catch_up(*(other for other in READERS if other != name))
        held = Pending(it.put).still_waits(0.5)
        assert it.links[name].next_time("ocean") == t
        it.read(name)
        held.result()
        it.settle()


@pytest.mark.parametrize("victim", [0, 1], ids=["near", "far"])
def test_a_producer_that_dies_with_a_holder_is_named_by_every_kind_of_read(story, victim):
    it = Ambush(story, lost=4)
    holder = it.holders()[victim]
    it.put(2)
    it.crash("ocean")
    it.run.kill_broker(holder)
    it.catch_up()
    for name in READERS:
        with blames(gridlink.PeerLost, "ocean"):
            it.read(name)
    it.join("ocean")
    it.settle()


@pytest.mark.parametrize("victim", [0, 1], ids=["near", "far"])
@pytest.mark.parametrize("stop", ["down", "power cut"])
def test_one_sound_disk_has_every_acknowledged_put(story, stop, victim):
    it = Ambush(story, behind=8, durability="disk" if stop == "power cut" else "memory")
    for how in ("old", "empty", "short", "hollow", "rotten"):
        holder = it.holders()[victim]
        it.copy_disk(holder)
        it.exchange(2)
        it.put(4)
        it.run.down() if stop == "down" else cut_power(it.run, [])
        it.spoil_disk(holder, how)
        it.new_job()
        assert it.links["ocean"].next_time("out") == it.now, how
        it.settle()


@pytest.mark.parametrize("victim", [0, 1], ids=["near", "far"])
def test_down_keeps_the_puts_that_a_frozen_holder_has_not_seen(story, victim):
    it = Ambush(story)
    holders = it.holders()
    it.run.pause_broker(holders[0])
    it.put(3)
    down = Pending(it.run.down)
    time.sleep(0.3)
    it.wake(holders[0])
    down.result()
    for name in ("direct", "bundled"):
        with pytest.raises(gridlink.RunStopped):
            it.read(name)
    it.spoil_disk(holders[victim], "empty")
    it.new_job()
    assert it.links["ocean"].next_time("out") == it.now
    it.settle()


@pytest.mark.parametrize("other", ["old", "empty"])
@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_an_old_disk_never_passes_for_the_one_that_down_wrote(story, durability, other):
    it = Ambush(story, durability=durability)
    near, far = it.holders()
    it.links["ocean"].checkpoint(it.now)  # The old disks then lack no entry of the log.
    it.copy_disk(near), it.copy_disk(far)
    it.put(3)
    it.run.down()
    it.spoil_disk(near, "old"), it.spoil_disk(far, other)
    it.crash(*HOMES)
    it.run.up()
    with pytest.raises(gridlink.DataLost):
        it.join("ocean")
        it.put()
