"""A rank trusts shared memory only while the broker that owns it vouches for it."""

import resource
import time
from pathlib import Path

import numpy as np
import pytest

import gridlink
from gridlink.client.getting import ahead
from gridlink.client.getting.assembler import FrameAssembler
from gridlink.client.getting.bundled import BoardSource
from gridlink.wire import messages as m
from gridlink.wire.segment import RankSegment
from gridlink.wire.shared_memory import SharedMemory
from tests.harness import wait_until
from tests.support.stories import INDEX, check, model, pair, put, read, values

OFFSETS = {"ocean": 1000, "ice": 2000, "land": 3000, "lake": 4000}
ACCEPTS = {"lost_reads": "accept"}
"""So that its gets are usual ones."""
BUNDLED = {"delivery": "bundled"}


@pytest.fixture
def four_inputs(story, monkeypatch):
    """The air has read each input from its board, up to t=20."""
    monkeypatch.setattr(ahead, "pays", lambda _: True)
    text = "".join(model(name, puts=True) for name in OFFSETS)
    run = story(text + model("air", reads=dict.fromkeys(OFFSETS, BUNDLED), **ACCEPTS), brokers=4)
    producers = {name: run.link(name, broker="b0") for name in OFFSETS}
    air = run.link("air", broker="b3")

    def step(t, names=OFFSETS):
        for name in names:
            producers[name].put("out", t, {"x": values(t + OFFSETS[name])})

    for t in (0, 10, 20):
        step(t)
        for name, offset in OFFSETS.items():
            check(air.get(name, t), t + offset)
    return run, air, step


def move_the_boards(run, air, t, count):
    """Until so many inputs find a board of the next epoch, ready, in the place of their own."""
    near, far = run.holders("air")
    assert near == "b3"
    run.kill_broker(far)

    def is_ready(flow):
        words, board = flow.source.words, flow.source.place
        line = t // 10 % board.lines * board.width
        return words[line] == t and words[line + board.tag] & 3 == 2

    wait_until(lambda: far not in run.holders("air"))
    wait_until(lambda: sum(map(is_ready, air._inputs.values())) >= count)


def test_a_frame_is_not_built_ahead_from_the_board_of_another_input(four_inputs):
    run, air, step = four_inputs
    with air._lock:  # Its thread is kept from the news, as by compiled code.
        step(30)
        move_the_boards(run, air, 30, 2)
        air._build_ahead()
    wait_until(lambda: air._session.attachment > 1 and air._session.attached)
    for name, offset in OFFSETS.items():
        check(air.get(name, 30), 30 + offset)


def test_a_get_that_times_out_leaves_its_array_as_it_was(four_inputs):
    run, air, step = four_inputs
    with air._lock:
        air._poller.wait(0)
        step(30, ["ocean", "ice"])
        move_the_boards(run, air, 30, 1)
        stale = [air._inputs[name].source for name in ("land", "lake")]
        assert not any(source.await_rows(30, 0) for source in stale)
        for name in ("lake", "land"):
            array = np.zeros(INDEX.shape)
            with pytest.raises(gridlink.Timeout):
                air.get(name, 30, timeout=0.3, out={"x": array})
            assert not array.any()


@pytest.mark.parametrize("delivery", ["bundled", "direct"])
def test_a_get_that_fails_after_its_frame_is_built_leaves_its_array(story, delivery, monkeypatch):
    monkeypatch.setattr(FrameAssembler, "only_group", None)  # So C calls `frame`.
    run = story(pair(air=ACCEPTS, delivery=delivery))
    ocean, air = run.link("ocean"), run.link("air")
    for t in (0, 10, 20, 30):
        put(ocean, t)
        read(air, *[t] * (t < 30))
    flow, array = air._inputs["ocean"], np.zeros((*INDEX.shape, 2))[..., 0]  # It takes a copy.
    build = flow.assembler.frame

    def build_and_be_replaced(*arguments):
        frame = build(*arguments)
        run.link("air")
        return frame

    with air._lock:
        wait_until(lambda: not air._poller.wait(0) and flow.cursor.is_saved())
        wait_until(lambda: flow.source.await_rows(30, 0))
        monkeypatch.setattr(flow.assembler, "frame", build_and_be_replaced)
        with pytest.raises(gridlink.UsageError, match="has taken its place"):
            air.get("ocean", 30, out={"x": array})
    assert not array.any()


@pytest.mark.parametrize("meanwhile", ["successor", "failover"])
def test_a_frame_that_is_built_in_place_keeps_its_rows(story, meanwhile, monkeypatch):
    monkeypatch.setattr(FrameAssembler, "only_group", None)  # So C calls `frame`.
    monkeypatch.setattr(BoardSource, "patience", 60)
    run = story(pair(air=ACCEPTS, **BUNDLED), brokers=4)
    ocean, air = run.link("ocean", broker="b0"), run.link("air", broker="b3")
    put(ocean, 0, 10, 20, 30), read(air, 0, 10, 20)
    flow, array = air._inputs["ocean"], np.zeros(INDEX.shape)
    build, targets = flow.assembler.frame, []

    def be_replaced_and_build(t, layout, rows, into):
        if meanwhile == "failover":
            run.kill_broker(far := run.holders("air")[1])
            wait_until(lambda: far not in run.holders("air"))
        successor = run.link("air", broker="b3")
        assert successor.next_time("ocean") == 30  # That get has not returned.
        read(successor, 30)
        for later in range(40, 200, 10):
            put(ocean, later), read(successor, later)
        targets.append(into["x"])
        return build(t, layout, rows, into)

    monkeypatch.setattr(flow.assembler, "frame", be_replaced_and_build)
    wait_until(lambda: flow.source.await_rows(30, 0))
    check(air.get("ocean", 30, out={"x": array}), 30)
    assert np.shares_memory(targets[0], array)


def replace_and_read_to_30(run):
    """Only the lost broker could see that the get at t=20 returned, so that read may come again."""
    successor = run.link("air", broker="b1")
    first = successor.next_time("ocean")
    assert first in (20, 30)
    read(successor, *range(first, 40, 10))


@pytest.mark.parametrize("fault", ["kill_broker", "pause_broker"])
def test_a_replaced_rank_reads_nothing_from_the_board_of_a_lost_broker(story, fault):
    run = story(pair(air=ACCEPTS, **BUNDLED), brokers=4)
    ocean, old = run.link("ocean", broker="b0"), run.link("air", broker="b3")
    put(ocean, 0, 10, 20, 30), read(old, 0, 10, 20)
    flow = old._inputs["ocean"]
    with old._lock:  # It is frozen.
        wait_until(lambda: not old._poller.wait(0) and flow.cursor.is_saved())
        wait_until(lambda: flow.source.await_rows(30, 0))
        getattr(run, fault)("b3")
        replace_and_read_to_30(run)
        with pytest.raises(gridlink.UsageError, match="has taken its place"):
            old.get("ocean", 30)


def test_a_replaced_rank_that_is_cut_off_reads_nothing_from_its_frozen_broker(story, monkeypatch):
    run = story(pair(air=ACCEPTS, **BUNDLED), brokers=4)
    ocean, old = run.link("ocean", broker="b0"), run.link("air", broker="b3")
    put(ocean, 0, 10, 20, 30), read(old, 0, 10, 20)
    flow = old._inputs["ocean"]
    with old._lock, monkeypatch.context() as cut_off:
        wait_until(lambda: not old._poller.wait(0) and flow.cursor.is_saved())
        wait_until(lambda: flow.source.await_rows(30, 0))
        run.pause_broker("b3")
        replace_and_read_to_30(run)
        cut_off.setattr(old._poller, "wait", lambda *_: time.sleep(0.001))
        with pytest.raises(gridlink.Timeout):
            old.get("ocean", 30, timeout=1)


def test_a_broker_that_has_no_descriptor_for_a_rank_s_segment_still_gets_its_puts(story):
    run = story(pair(air=ACCEPTS, max_behind=8), brokers=4)
    ocean = run.link("ocean", broker="b3")
    put(ocean, 0)
    broker = run.broker_processes()["b3"]
    limits = broker.rlimit(resource.RLIMIT_NOFILE)
    session = ocean._session

    def attaches_without_its_segment():
        """There is one descriptor free, for the connection."""
        used = {int(path.name) for path in Path(f"/proc/{broker.pid}/fd").iterdir()}
        free = [number for number in range(max(used) + 3) if number not in used]
        broker.rlimit(resource.RLIMIT_NOFILE, (free[1], limits[1]))
        session.attach()
        for _ in range(20):  # The broker may have used that descriptor for something else.
            session.attached or session.poller.wait(0.05)
        broker.rlimit(resource.RLIMIT_NOFILE, limits)
        wait_until(is_attached)
        return session.inbox is None

    def is_attached():
        session.poller.wait(0)
        session.tend()
        return session.attached

    with ocean._turns:
        wait_until(attaches_without_its_segment)
        put(ocean, 10, 20)
    ocean.close()
    read(run.link("air", broker="b0"), 0, 10, 20)


def test_a_commit_s_record_is_never_written_past_its_slot():
    segment = RankSegment(SharedMemory.create())
    first, second = segment.take_slot(128, ()), segment.take_slot(128, ())
    segment.memory.write(second, b"\1" * 128)
    assert not segment.commit(m.Put("o" * 200, 0, slot=first, extent=64))
    assert bytes(segment.memory.read(second, 128)) == b"\1" * 128


def test_no_rank_of_an_earlier_job_is_dialled(story):
    run = story(pair(air=ACCEPTS, delivery="direct"))
    old = run.link("ocean")
    put(old, 0, 10)
    run.down(), run.up()
    air = run.link("air")
    read(air, 0, 10)
    assert [route.life for route in air._inputs["ocean"]._direct._routes.values()] == [0]
