"""Whatever ends a call, the link knows afterwards what was saved and what was read."""

import errno
import os
import resource
import signal
import socket
import sys
from concurrent.futures import wait
from functools import partial

import numpy as np
import psutil
import pytest
from msgspec.structs import replace

import gridlink
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.channel import Channel
from gridlink.wire.report import Failure
from gridlink.wire.shared_memory import SharedMemory
from tests.harness import wait_until
from tests.support.interrupts import (
    after_the_read_is_noted,
    call_in_python,
    raising,
    signalling,
    striking,
)
from tests.support.stories import (
    GRID,
    INDEX,
    Pending,
    exchange,
    globe,
    model,
    pair,
    put,
    read,
    table,
    values,
)

SOON_LOST = table("timeouts", lost=3)


@pytest.fixture
def linked(story):
    run = story(SOON_LOST + pair())
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0, 10)
    yield run, ocean, air
    sys.setprofile(None)


def test_a_close_that_could_not_save_its_put_may_be_made_again(linked):
    run, ocean, air = linked
    for name in (holders := run.holders("ocean")):
        run.pause_broker(name)
    ocean.put("out", 20, {"x": values(20)}, wait=False)
    with pytest.raises(gridlink.NotSaved):
        ocean.close()
    run.kill_broker(holders[1]), run.resume_broker(holders[0]), run.up()
    wait_until(lambda: Pending(ocean.close).exception() is None)
    read(air, 20)
    with pytest.raises(gridlink.EndOfStream):
        air.get("ocean", 30)


def test_a_close_that_is_broken_off_once_it_is_sent_allows_only_another_close(linked):
    run, ocean, air = linked
    put(ocean, 20)
    signalling(lambda name, *_: name == "Session.wait", raising(KeyboardInterrupt))
    with pytest.raises(KeyboardInterrupt):
        air.close()
    with pytest.raises(gridlink.UsageError, match="closed"):
        air.get("ocean", 20)
    air.close()
    assert [rank.state for rank in run.status().ranks if rank.component == "air"] == ["closed"]


def test_next_time_tells_that_a_put_was_saved_although_it_was_broken_off(linked):
    _, ocean, air = linked
    signalling(lambda name, *_: name == "Session._commit", raising(KeyboardInterrupt))
    with pytest.raises(KeyboardInterrupt):
        put(ocean, 20)
    assert ocean.next_time("out") == 30
    put(ocean, 30), read(air, 20, 30)


@pytest.mark.parametrize("kind", [gridlink.Timeout, gridlink.PeerLost, TimeoutError])
def test_a_get_is_unread_whatever_kind_of_error_a_handler_raises(linked, kind):
    _, ocean, air = linked
    put(ocean, 20)
    signalling(after_the_read_is_noted, raising(kind))
    with pytest.raises(kind, match=r"^the watchdog"):
        air.get("ocean", 20)
    read(air, 20)


@pytest.mark.parametrize("place", ["flush", "receive"])
@pytest.mark.parametrize("kind", [TimeoutError, partial(TimeoutError, errno.ETIMEDOUT)])
def test_a_handler_s_timeout_error_is_not_taken_for_the_network_s(linked, place, kind):
    _, ocean, air = linked

    def in_the_channel(name, event, _):
        return event == "call" and name.endswith(f"Channel.{place}")

    with ocean._lock:
        signalling(in_the_channel, raising(kind))
        with pytest.raises(TimeoutError, match="the watchdog"):
            put(ocean, 20)
    exchange(ocean, air, 20)


def test_a_handler_s_timeout_error_comes_out_of_a_put_wherever_it_is_raised(story):
    large = globe(1440, 720)
    ocean = story(model("ocean", puts=True)).link("ocean", grid=large)
    fields, struck, swallowed = {"x": np.ones((720, 1440))}, set(), []
    signal.signal(signal.SIGUSR2, lambda *_: raising(partial(TimeoutError, errno.ETIMEDOUT))())

    def at_a_new_place(frame, event, argument):
        place = (frame.f_code.co_qualname, frame.f_lineno)
        is_inside = frame.f_globals is not globals()
        if event in ("call", "c_return") and is_inside and place not in struck:
            struck.add(place), swallowed.append(place)
            sys.setprofile(None), signal.raise_signal(signal.SIGUSR2)

    for t in range(0, 3000, 10):
        try:
            sys.setprofile(at_a_new_place)
            ocean.put("out", t, fields)
        except TimeoutError:
            swallowed.pop()
            ocean.put("out", t, fields)
        finally:
            sys.setprofile(None)
    assert not swallowed


def test_a_handler_that_closes_the_link_leaves_its_get_unread(linked):
    run, ocean, air = linked
    put(ocean, 20)
    signalling(after_the_read_is_noted, lambda: (air.close(), sys.exit(0)))
    with pytest.raises(SystemExit):
        air.get("ocean", 20)
    assert run.link("air").next_time("ocean") == 20


def test_a_handler_that_closes_the_link_does_not_wait_for_an_answer_that_it_holds_up(linked):
    _, ocean, air = linked
    signalling(lambda name, *_: name == "Session._commit", lambda: (ocean.close(), sys.exit(0)))
    with pytest.raises(SystemExit):
        put(ocean, 20)
    read(air, 20)
    with pytest.raises(gridlink.EndOfStream):
        air.get("ocean", 30)


def test_a_timed_get_that_is_broken_off_as_its_turn_comes_lets_others_have_theirs(linked):
    _, ocean, air = linked
    put(ocean, 20)

    def has_the_lock(name, event, _):
        return event in ("call", "c_return") and air._lock._is_owned()

    signalling(has_the_lock, raising(KeyboardInterrupt))
    with pytest.raises(KeyboardInterrupt):
        air.get("ocean", 20, timeout=60)
    assert not air._lock._is_owned()
    Pending(read, air, 20).result()


def puts_under_a_timer(steps):
    grid = globe(720, 360)
    signal.signal(signal.SIGALRM, lambda *_: None)
    with gridlink.join("ocean", rank=0, grid=grid) as link:
        signal.setitimer(signal.ITIMER_REAL, 1e-4, 1e-4)
        for t in range(0, 10 * steps, 10):
            link.put("out", t, {"x": np.zeros(grid.shape)})
        signal.setitimer(signal.ITIMER_REAL, 0)
        return link.next_time("out")


def test_a_signal_whose_handler_returns_breaks_no_put(story):
    run = story(table("timeouts", lost=20) + pair().partition("[components.air]")[0])
    assert run.spawn(puts_under_a_timer, 300).result() == 3000


def sends_a_file_to_nobody():
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    memory, (ours, theirs) = SharedMemory.create(), socket.socketpair()
    memory.grow(1 << 20)
    channel, body = Channel(ours), Body(memory.view(0, 1 << 20))
    body.source = memory.file, 0
    channel.queue(m.Ping(), body)
    del channel.unsent[0]
    theirs.close()
    with pytest.raises(BrokenPipeError):
        channel.flush()
    return signal.pthread_sigmask(signal.SIG_BLOCK, ())


def test_sending_from_a_file_raises_no_sigpipe(story):
    assert story(pair(), up=False).spawn(sends_a_file_to_nobody).result() == set()


def grows_past_the_limit_on_files():
    signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 22, 1 << 22))
    with pytest.raises(OSError) as caught:
        SharedMemory.create().grow(1 << 23)
    return caught.value.strerror


def test_shared_memory_past_the_limit_on_files_raises_no_sigxfsz(story):
    assert story(pair(), up=False).spawn(grows_past_the_limit_on_files).result() == "File too large"


def stops_within(function):
    link = gridlink.join("air", rank=0, grid=GRID)
    read(link, 0, 10, 20)
    striking(lambda name, *_: name == function, lambda: os.kill(os.getpid(), signal.SIGSTOP))
    link.get("ocean", 30, out={"x": np.zeros(GRID.shape)})


@pytest.mark.parametrize("then", ["its successor joins", "far is lost", "near is lost"])
@pytest.mark.parametrize("merged", [False, True])
def test_a_get_that_is_paused_before_its_end_and_then_killed_is_unread(story, then, merged):
    merge = """inputs.ocean.max_behind = 8
inputs.ocean.merge = { a = { from = "ocean.out" }, b = { from = "ocean.out", rest = true } }
"""
    run = story(model("ocean", puts=True) + model("air") + merge if merged else pair(max_behind=8))
    put(run.link("ocean"), 0, 10, 20, 30, 40)
    air = run.spawn(stops_within, "Merger.merge" if merged else "OutArrays.check", broker="b1")
    wait_until(lambda: psutil.Process(air.pid).status() == psutil.STATUS_STOPPED)
    if then != "its successor joins":
        run.kill_broker(lost := run.holders("air")[then == "far is lost"])
        wait_until(lambda: lost not in run.holders("air"))
        air.kill()
    assert run.link("air").next_time("ocean") == 30


def test_a_get_whose_rows_come_with_the_end_of_its_attachment_is_on_record(story):
    run = story(pair())
    put(run.link("ocean"), 0, 10)
    air = run.link("air", broker="b1")
    striking(
        lambda *call: call[:2] == ("Input._await_delivery", "return"), air._session.end_attachment
    )
    read(air, 0)
    air.abort()
    assert run.link("air", broker="b1").next_time("ocean") == 10


def test_a_get_that_is_interrupted_at_its_end_lets_no_held_put_through(story):
    run = story(pair(max_behind=2))
    ocean, air = run.link("ocean"), run.link("air", broker="b1")
    exchange(ocean, air, 0)
    put(ocean, 10, 20)
    held = Pending(put, ocean, 30).still_waits()

    def interrupt():
        wait([held], 1)
        raise KeyboardInterrupt

    signalling(after_the_read_is_noted, interrupt)
    with pytest.raises(KeyboardInterrupt):
        air.get("ocean", 10)
    assert air.next_time("ocean") == 10
    held.still_waits()
    read(air, 10)
    held.result()


def stops_at_the_end_of_a_get():
    link = gridlink.join("air", rank=0, grid=GRID)
    read(link, 0)
    striking(after_the_read_is_noted, lambda: os.kill(os.getpid(), signal.SIGSTOP))
    link.get("ocean", 10)


@pytest.mark.parametrize("broker", ["b1", "elsewhere"])
def test_a_life_that_is_replaced_at_the_end_of_a_get_holds_no_producer(story, broker):
    run = story(pair(max_behind=1))
    putting = Pending(put, run.link("ocean"), *range(0, 60, 10))
    old = run.spawn(stops_at_the_end_of_a_get, broker="b1")
    wait_until(lambda: psutil.Process(old.pid).status() == psutil.STATUS_STOPPED)
    air = run.link("air", broker=broker)
    Pending(read, air, *range(air.next_time("ocean"), 60, 10)).result(), putting.result()


def test_two_threads_gets_may_return_out_of_order(story):
    run = story(pair(max_behind=2))
    ocean, air = run.link("ocean"), run.link("air", broker="b1")
    exchange(ocean, air, 0)
    put(ocean, 10, 20)

    def has_let_go(name, event, _):
        is_noted = air._inputs["ocean"].cursor.next == 20
        return is_noted and event == "return" and name == "Turn.__exit__"

    striking(has_let_go, lambda: Pending(read, air, 20).result())
    read(air, 10)
    air.abort()
    wait_until(lambda: [r.state for r in run.status().ranks if r.component == "air"] == ["lost"])
    assert run.link("air", broker="b1").next_time("ocean") == 30


def await_cursor(run, unread):
    wait_until(lambda: [r.inputs for r in run.status().ranks if r.inputs] == [{"ocean": unread}])


def test_an_interrupted_get_is_unread_though_its_rank_lives_on_before_it_crashes(story):
    run = story(pair(max_behind=8))
    put(run.link("ocean"), 0, 10, 20, 30, 40)
    air = run.link("air", broker="b1")
    read(air, 0, 10, 20)
    signalling(after_the_read_is_noted, raising(KeyboardInterrupt))
    with pytest.raises(KeyboardInterrupt):
        air.get("ocean", 30)
    air.coverage("ocean")  # Any call attaches anew.
    await_cursor(run, 30)
    air.abort()
    assert run.link("air", broker="b1").next_time("ocean") == 30


def dies_at_the_end_of_a_get():
    link = gridlink.join("air", rank=0, grid=GRID)
    read(link, 0, 10, 20)
    striking(after_the_read_is_noted, lambda: os.kill(os.getpid(), signal.SIGKILL))
    link.get("ocean", 30)


@pytest.mark.parametrize("then", ["nothing", "down", "wait", "abort", "close", "failover"])
def test_a_get_in_which_its_rank_is_killed_is_unread(story, then):
    run = story(pair(max_behind=8))
    put(run.link("ocean"), 0, 10, 20, 30, 40)
    assert run.spawn(dies_at_the_end_of_a_get, broker="b1").wait() == -signal.SIGKILL
    wait_until(lambda: [r.state for r in run.status().ranks if r.component == "air"] == ["lost"])
    if then == "down":
        run.down(), run.up()
    elif then in ("abort", "close"):
        getattr(run.link("air", broker="b1"), then)()
    elif then == "failover":
        run.link("air", broker="b1").coverage("ocean")
        await_cursor(run, 30)
        run.kill_broker("b1")
    elif then == "wait":
        air = run.link("air", broker="b1")
        signalling(lambda name, *_: name == "Input._take_schedule", raising(KeyboardInterrupt))
        with pytest.raises(KeyboardInterrupt):
            air.get("ocean", 30)
        air.abort()
    assert run.link("air", broker="b1").next_time("ocean") == 30


@pytest.mark.parametrize("mask", [np.ma.nomask, INDEX == 3])
@pytest.mark.parametrize("error", [KeyboardInterrupt, gridlink.RunStopped])
def test_a_get_that_fails_with_its_frame_in_hand_has_not_touched_its_arrays(linked, error, mask):
    run, ocean, air = linked
    ocean.put("out", 20, {"x": np.ma.array(values(20), mask=INDEX == 0)})
    out = np.ma.array(values(10), mask=mask, copy=True)
    handler = raising(error) if error is KeyboardInterrupt else run.down
    signalling(lambda name, *_: name == "OutArrays.check", handler)
    with pytest.raises(error):
        air.get("ocean", 20, out={"x": out})
    np.testing.assert_array_equal(out.data, values(10))
    np.testing.assert_array_equal(out.mask, mask)


def test_a_handler_s_value_error_is_not_taken_for_torn_rows(story):
    run = story(pair(delivery="bundled"))
    ocean, air = run.link("ocean"), run.link("air")

    def building(name, event, _):
        return name.endswith("Assembler.frame") and event == "call"

    for t in range(0, 60, 10):
        exchange(ocean, air, 2 * t), put(ocean, 2 * t + 10)
        signalling(building, raising(ValueError))
        with pytest.raises(ValueError, match="watchdog"):
            air.get("ocean", 2 * t + 10)
        read(air, 2 * t + 10)


def test_a_refused_put_that_an_interrupt_has_sent_again_holds_no_other_up(linked):
    _, ocean, _ = linked
    call_in_python(ocean)
    with ocean._lock:
        ocean.put("out", 20, {"x": values(20)}, wait=False)
        ocean._outputs["out"].pending.failure = Failure("ConfigError", "as before the interrupt")
        Pending(ocean._session.await_puts).result(10)


def test_calls_that_a_short_watchdog_always_breaks_off_still_follow_a_failover(story):
    run = story(pair(), brokers=5)
    ocean, air = run.link("ocean", broker="b0"), run.link("air", broker="b4")
    exchange(ocean, air, 0), put(ocean, 10)
    session = air._session

    def before_any_tick(name, *_):
        return name == "Poller._sleep" and not session.attached

    def get():
        signalling(before_any_tick, raising(TimeoutError))
        try:
            return [air.get("ocean", 10)]
        except TimeoutError:
            return []
        finally:
            sys.setprofile(None)

    with air._lock:  # Calls that follow each other closely keep the progress thread out.
        session.placement = replace(session.placement, active=False)
        session.poller.hang_up()
        wait_until(get, 20)


def test_a_watchdogs_timeout_does_not_end_the_put_that_is_in_flight(linked):
    run, ocean, air = linked
    for name in (holders := run.holders("ocean")):
        run.pause_broker(name)
    ocean.put("out", 20, {"x": values(20)}, wait=False)
    signalling(lambda name, event, _: name == "Poller.wait", raising(gridlink.Timeout))
    with pytest.raises(gridlink.Timeout, match="the watchdog"):
        put(ocean, 30)
    for name in holders:
        run.resume_broker(name)
    put(ocean, 30)
    read(air, 20, 30)
