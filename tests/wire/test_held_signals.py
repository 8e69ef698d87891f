"""Handlers are held back in a call, and the process's signals are otherwise left as they were."""

import ctypes
import faulthandler
import logging
import os
import signal
import socket
import threading
import time
from signal import SIGUSR1, SIGUSR2, raise_signal

import pytest

from gridlink.util import signals

libc = ctypes.CDLL(None)


@pytest.fixture(autouse=True)
def usual_handlers():
    usual = {number: signal.getsignal(number) for number in (SIGUSR1, SIGUSR2)}
    yield
    for number, handler in usual.items():
        signal.signal(number, handler)


def action_of(number):
    """Of `struct sigaction`: the handler, the kernel's part of the mask, and the flags."""
    action = ctypes.create_string_buffer(256)
    assert libc.sigaction(number, None, action) == 0
    return action.raw[:16], action.raw[136:140]


def alarm(*_):
    raise TimeoutError("the watchdog")


def test_a_handler_runs_once_where_the_call_says_and_finds_itself_installed():
    ran, (heard, rung) = [], socket.socketpair()

    def handler(number, _):
        ran.append(signal.getsignal(number))

    signal.signal(SIGUSR1, handler), rung.setblocking(False)
    with heard, rung:
        usual = signal.set_wakeup_fd(rung.fileno())
        with signals.held:
            raise_signal(SIGUSR1)
            assert not ran
            signals.run_handlers(), signals.run_handlers(), raise_signal(SIGUSR1)
            assert ran == [handler]
        signal.set_wakeup_fd(usual)
        assert ran == [handler] * 2 and heard.recv(9) == bytes([SIGUSR1] * 2)


def test_a_signal_ends_a_sleep_and_its_error_passes_the_calls_own_except():
    signal.signal(SIGUSR1, alarm)
    with pytest.raises(TimeoutError, match="watchdog"), signals.held:
        threading.Timer(0.05, signal.pthread_kill, [threading.get_ident(), SIGUSR1]).start()
        try:
            signals.wait(time.sleep, 1e6)
        except Exception:
            pytest.fail("it was taken for the call's own")


def test_an_alarm_is_not_swallowed_with_a_warning():
    class Stream:
        def write(self, _):
            raise_signal(SIGUSR1)

    signal.signal(SIGUSR1, alarm)
    with pytest.raises(TimeoutError), signals.held:
        logging.StreamHandler(Stream()).emit(logging.makeLogRecord({}))


def test_no_signal_is_lost_to_another_whose_handler_raises():
    ran = []
    signal.signal(SIGUSR1, alarm), signal.signal(SIGUSR2, lambda *_: ran.append(True))
    with pytest.raises(TimeoutError), signals.held:
        raise_signal(SIGUSR1), raise_signal(SIGUSR2)
    assert ran and signal.getsignal(SIGUSR1) is alarm


def test_a_handler_that_a_handler_sets_stays():
    signal.signal(SIGUSR1, lambda *_: signal.signal(SIGUSR1, alarm))
    with signals.held:
        raise_signal(SIGUSR1), signals.run_handlers()
    assert signal.getsignal(SIGUSR1) is alarm


def test_flags_and_the_handlers_of_compiled_code_are_left_as_they_are():
    signal.signal(SIGUSR1, alarm), signal.siginterrupt(SIGUSR1, False)
    signal.signal(SIGUSR2, alarm), libc.signal(SIGUSR2, libc.getpid)
    before = action_of(SIGUSR1), action_of(SIGUSR2)
    with signals.held:
        assert (action_of(SIGUSR1), action_of(SIGUSR2)) == before
        raise_signal(SIGUSR2)
    assert (action_of(SIGUSR1), action_of(SIGUSR2)) == before
    relay = signal.getsignal(SIGUSR2)
    with signals.held:
        assert signal.getsignal(SIGUSR2) is relay  # A swap would displace the compiled handler.
    assert relay.__self__ is alarm


def test_a_handler_that_compiled_code_passes_the_signal_on_to_is_held_back_too(request):
    ran = []
    signal.signal(SIGUSR1, lambda *_: ran.append(True))
    faulthandler.register(SIGUSR1, 2, all_threads=False, chain=True)
    request.addfinalizer(lambda: faulthandler.unregister(SIGUSR1))
    for _ in range(3):
        ran.clear()
        with signals.held:
            raise_signal(SIGUSR1)
            assert not ran
            signals.wait(time.sleep, 600)
            raise_signal(SIGUSR1)
            assert len(ran) == 1
        assert len(ran) == 2
        raise_signal(SIGUSR1)
        assert len(ran) == 3


def test_another_threads_call_holds_nothing_back():
    signal.signal(SIGUSR1, alarm)
    meeting = threading.Barrier(2)

    def call():
        with signals.held:
            meeting.wait(), signals.wait(meeting.wait)

    threading.Thread(target=call).start(), meeting.wait()
    with pytest.raises(TimeoutError):
        raise_signal(SIGUSR1)
    meeting.wait()


def test_a_child_that_is_forked_during_a_call_has_its_handlers():
    signal.signal(SIGUSR1, alarm)
    with signals.held:
        if not (child := os.fork()):
            os._exit(signal.getsignal(SIGUSR1) is not alarm)
    assert os.waitpid(child, 0)[1] == 0
