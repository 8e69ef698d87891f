"""Nobody sees a step before a power cut would leave its digest, or show that it has not."""

import os
import shutil
import signal
import time
from itertools import count, islice

import pytest

import gridlink
from gridlink.broker.disk import FolderDisk
from gridlink.broker.storage.digest_log import DigestLog
from gridlink.client import admin
from gridlink.client.net.offers import Offers
from gridlink.wire.segment import RankSegment
from tests.harness import PATIENCE, cli, gridlink_command, wait_until
from tests.support.mishaps import cut_power, stored
from tests.support.restart import digests
from tests.support.restart.digests import (  # noqa: F401
    _FAULTS,
    EVERY_BROKER,
    assert_refused_until_excused,
    begin,
    mend,
    restart,
    spoil,
)
from tests.support.restart.replays import put_other_values
from tests.support.stories import Pending, exchange, model, pair, put, read, values
from tests.support.visible_writes import VISIBLE_WRITES


def placement(run):
    return admin.browse(run.folder, PATIENCE).placements["b1"]


def assert_compared(ocean):
    """A shard that leaves a bad disk writes the step itself."""
    put(ocean, 20)
    with pytest.raises(
        gridlink.ReplayMismatch, match=r"before a power cut|differ from those saved"
    ):
        put_other_values(ocean, 30)


@pytest.mark.parametrize("holder", [0, 1], ids=["near", "far"])
@pytest.mark.parametrize("by_the_log", [False, True])
def test_a_put_returns_only_once_each_disk_has_its_digest(begin, monkeypatch, by_the_log, holder):  # noqa: F811
    if by_the_log:
        monkeypatch.setattr(RankSegment, "take_slot", lambda *_: -1)
    run, ocean, _ = begin()
    name, generation = run.holders("ocean")[holder], run.status().generation
    spoil(run, "slow", name)
    log = DigestLog(None, FolderDisk(run.folder.data_dir(name), ".digests"), "b1")
    began, was_slow = time.monotonic(), False
    for t in range(30, 60, 10):
        put(ocean, t)
        was_slow |= time.monotonic() - began >= 1
        assert t in log.read(generation, 0).puts.get("ocean 0 out", ()) or was_slow
        began = time.monotonic()


@pytest.mark.parametrize("network", ["", "network.tls = true\n"], ids=["plain", "TLS"])
def test_native_threads_answer_usual_puts_and_again_after_a_failover(story, monkeypatch, network):
    """They go through several files, and both disks then have every digest."""
    native, real, times = [], Offers.stored, count(0, 10)

    def stored(offers, put, answer):
        native.append(not answer.traced)
        real(offers, put, answer)

    monkeypatch.setattr(Offers, "stored", stored)
    run = story(network + pair(), brokers=4)
    ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b2")
    for kills in (True, False):
        native.clear()
        wait_until(lambda: exchange(ocean, air, *islice(times, 20)) or sum(native) > 150)
        if kills:
            run.kill_broker(run.holders("ocean")[1])
    made, holders = set(range(0, next(times), 10)), run.holders("ocean")
    cut_power(run, [ocean, air])
    for name in holders:
        log = DigestLog(None, FolderDisk(run.folder.data_dir(name), ".digests"), "b1")
        assert set(log.read(0, 0).puts["ocean 0 out"]) == made


@pytest.mark.parametrize("holder", [0, 1], ids=["near", "far"])
@pytest.mark.parametrize("fault", ["full", "stuck", "broken", "lost"])
def test_beside_one_bad_disk_the_last_step_is_compared(begin, fault, holder):  # noqa: F811
    run, ocean, air = begin()
    holders = run.holders("ocean")
    spoil(run, fault, holders[holder]), spoil(run, "slow", holders[1 - holder])
    exchange(ocean, air, 30)
    assert_compared(restart(run, [ocean, air], [holders[holder]] * (fault == "lost")))


@pytest.mark.parametrize("holder", [0, 1], ids=["near", "far"])
def test_a_stuck_disk_beside_a_full_one_does_not_pass_for_whole(begin, holder):  # noqa: F811
    run, ocean, air = begin()
    holders = run.holders("ocean")
    spoil(run, "stuck", *set(EVERY_BROKER) - {holders[1 - holder]})
    exchange(ocean, air, 30)
    cut_power(run, [ocean, air]), mend(run)
    for file in run.folder.data_dir(holders[1 - holder]).glob("*.digests"):
        file.unlink()
    with pytest.raises(gridlink.ReplayMismatch):
        put(ocean := run.up().link("ocean", broker="b1"), 20), put_other_values(ocean, 30)


def test_a_disk_that_has_caught_up_is_trusted_again(begin):  # noqa: F811
    run, ocean, air = begin()
    spoil(run, "stuck", run.holders("ocean")[1])
    exchange(ocean, air, 30)
    mend(run)
    times = count(40, 10)
    wait_until(lambda: exchange(ocean, air, next(times)) or not placement(run).lagging)
    assert_compared(restart(run, [ocean, air], run.holders("ocean")[:1]))


@pytest.mark.parametrize("fault", ["stuck", "broken"])
def test_puts_go_on_elsewhere_when_neither_holder_s_disk_answers(begin, fault):  # noqa: F811
    run, ocean, air = begin()
    spoil(run, fault, *run.holders("ocean"))
    exchange(ocean, air, 30)
    assert_compared(restart(run, [ocean, air]))


def test_after_a_power_cut_a_shard_gets_off_a_failing_disk_that_has_its_only_copy(begin):  # noqa: F811
    run, ocean, air = begin()
    exchange(ocean, air, 30)
    near, far = run.holders("ocean")
    cut_power(run, [ocean, air])
    spoil(run, "broken", near), shutil.rmtree(run.folder.data_dir(far))
    assert_compared(run.up().link("ocean", broker="b1"))


@pytest.mark.parametrize("holders", [[0], [1], [0, 1]], ids=["near", "far", "both"])
def test_a_long_run_goes_on_beside_stuck_disks(begin, holders):  # noqa: F811
    run, ocean, air = begin()
    names = run.holders("ocean")
    spoil(run, "stuck", *(names[each] for each in holders))
    exchange(ocean, air, *range(30, 2000, 10))


def test_a_put_that_waits_for_the_disks_is_no_part_of_a_deadlock(story, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(VISIBLE_WRITES + _FAULTS)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    text = model("ocean", puts=True, reads={"air": {}}) + model(
        "air", puts=True, reads={"ocean": {}}
    )
    run = story(text, brokers=4)
    ocean, air = run.link("ocean"), run.link("air")
    put(ocean, 0), put(air, 0), read(air, 0), read(ocean, 0, input="air")
    spoil(run, "stuck", *EVERY_BROKER)
    ocean.put("out", 10, {"x": values(10)}, wait=False)
    steps = Pending(ocean.get, "air", 10), Pending(lambda: (air.get("ocean", 10), put(air, 10)))
    wait_until(lambda: "cannot write to its disk" in cli("status", "--dir", run.dir).stdout)
    mend(run)
    for step in steps:
        step.result()


def test_puts_wait_while_every_disk_is_stuck(begin):  # noqa: F811
    run, ocean, air = begin()
    spoil(run, "stuck", *EVERY_BROKER)
    held = Pending(put, ocean, 30)
    wait_until(lambda: "cannot write to its disk" in cli("status", "--dir", run.dir).stdout)
    held.still_waits()
    mend(run)
    held.result()
    read(air, 30)


def test_a_put_that_a_move_lets_past_stuck_disks_is_not_replaced_in_silence(begin):  # noqa: F811
    run, ocean, air = begin()
    spoil(run, "stuck", *EVERY_BROKER)
    held = Pending(put, ocean, 30).still_waits()
    run.kill_broker("b1")  # So far is the source, and its piece stands.
    held.result()
    with pytest.raises(gridlink.ReplayMismatch):
        put(ocean := restart(run, [ocean, air]), 20), put_other_values(ocean, 30)


@pytest.mark.parametrize("fault", ["stuck", "full"])
def test_a_former_holder_s_disk_does_not_displace_the_one_with_the_digests(begin, fault):  # noqa: F811
    run, ocean, air = begin(checkpoint=False)
    former = run.holders("ocean")[1]
    os.kill(run.folder.card(former).pid, signal.SIGTERM)
    wait_until(lambda: stored(run, former) and former not in run.holders("ocean"))
    spoil(run, fault, "b1")
    exchange(ocean, air, 30)
    put(ocean := restart(run, [ocean, air]), 0, 10)
    assert_compared(ocean)


@pytest.mark.parametrize("stuck", [0, 1], ids=["near stuck", "far stuck"])
@pytest.mark.parametrize("leaver", [0, 1], ids=["near leaves", "far leaves"])
@pytest.mark.parametrize("checkpoint", [False, True])
def test_after_a_power_cut_inside_a_move_the_last_step_is_compared(
    begin,  # noqa: F811
    checkpoint,
    leaver,
    stuck,
):
    """The next holder's disk is stuck too, which keeps the move open for a second."""
    run, ocean, air = begin(checkpoint=checkpoint)
    holders, epoch = run.holders("ocean"), placement(run).epoch
    spoil(run, "stuck", *set(EVERY_BROKER) - {holders[1 - stuck]})
    exchange(ocean, air, 30)
    drain = run.start(gridlink_command("drain", holders[leaver], "--dir", run.dir))
    wait_until(lambda: placement(run).epoch > epoch)
    drain.kill()
    with pytest.raises(gridlink.ReplayMismatch):
        ocean = restart(run, [ocean, air])
        put(ocean, *range(ocean.restart_time, 30, 10)), put_other_values(ocean, 30)


@pytest.mark.parametrize("leaver", [0, 1], ids=["near leaves", "far leaves"])
@pytest.mark.parametrize("lost", [0, 1], ids=["near lost", "far lost"])
def test_so_it_is_if_the_next_holder_has_the_newest_copy_and_a_disk_is_lost(
    begin,  # noqa: F811
    monkeypatch,
    leaver,
    lost,
):
    """The move stays open, between the next holder's write of the shard and that of its digests."""
    patient = "from gridlink.broker.storage import digest_log; digest_log.PATIENCE = 1000"
    monkeypatch.setattr(digests, "_FAULTS", _FAULTS + patient)
    run, ocean, air = begin()
    exchange(ocean, air, 30)
    others = set(EVERY_BROKER) - set(holders := run.holders("ocean"))
    spoil(run, "stuck", *others)
    drain = run.start(gridlink_command("drain", holders[leaver], "--dir", run.dir))
    wait_until(lambda: [f for name in others for f in run.dir.glob(f"data/{name}/b1.*.digests")])
    drain.kill()
    assert_compared(restart(run, [ocean, air], [holders[lost]]))


def test_puts_go_on_when_every_disk_is_full(story, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(VISIBLE_WRITES + _FAULTS)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    spoil(run := story(pair(max_behind=20)), "full", *EVERY_BROKER)
    exchange(run.link("ocean"), run.link("air"), *range(0, 2000, 10))


@pytest.fixture
def untraced(begin):  # noqa: F811
    run, ocean, air = begin()
    spoil(run, "full", *EVERY_BROKER)
    exchange(ocean, air, 30)
    with pytest.raises(gridlink.ReplayMismatch, match="could not be compared"):
        restart(run, [ocean, air])
    return run


def test_a_replay_that_no_disk_can_check_is_refused_until_the_user_allows_it(untraced):
    with pytest.raises(gridlink.ReplayMismatch, match="could not be compared"):
        restart(untraced, [])
    untraced.down()
    assert_refused_until_excused(untraced, "ocean")
    put(untraced.up().link("ocean"), 20, 30, 40)


def test_each_producer_is_refused_whose_shard_lacks_its_digests(story):
    run = story(model("ocean", puts=True) + model("ice", puts=True))
    links = run.link("ocean", broker="b1"), run.link("ice", broker="b2")
    for link in links:
        put(link, 0)
    cut_power(run, links)
    for file in run.dir.glob("data/*/*.digests"):
        file.unlink()
    with pytest.raises(gridlink.ReplayMismatch, match="could not be compared"):
        run.up().link("ocean")
    down = cli("down", "--dir", run.dir)
    assert_refused_until_excused(run, "ocean", "ice")
    put(run.up().link("ocean"), 0), put(run.link("ice"), 0)
    assert down.returncode and "steps of ice" in down.stderr


def test_or_until_a_rewind(untraced):
    wait_until(lambda: cli("rewind", "--dir", untraced.dir).returncode == 0)
    put_other_values(ocean := untraced.link("ocean"), ocean.restart_time)


def test_down_tells_if_no_producer_was_told(begin):  # noqa: F811
    run, ocean, air = begin()
    cut_power(run, [ocean, air])
    for file in run.dir.glob("data/*/*.digests"):
        file.unlink()
    run.up().link("air")
    with pytest.raises(gridlink.NotSaved, match="cannot compare the replay"):
        run.down()
    assert_refused_until_excused(run, "ocean")
    put(run.up().link("ocean"), 20, 30)


def test_a_model_that_need_not_replay_exactly_is_not_refused(begin):  # noqa: F811
    run, ocean, air = begin(replay="keep-first")
    spoil(run, "full", *EVERY_BROKER)
    exchange(ocean, air, 30)
    put(restart(run, [ocean, air]), 20, 30, 40)


def test_disks_that_have_room_again_catch_up(begin):  # noqa: F811
    run, ocean, air = begin()
    spoil(run, "full", *EVERY_BROKER)
    exchange(ocean, air, 30)
    mend(run)
    log = DigestLog(None, FolderDisk(run.folder.data_dir("b1"), ".digests"), "b1")
    wait_until(lambda: log.read(0, 0).whole)
    assert_compared(restart(run, [ocean, air]))
