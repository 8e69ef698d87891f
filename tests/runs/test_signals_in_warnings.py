"""A model's alarm that goes off while a rank writes a warning still reaches the model."""

import logging
import signal

import pytest

from gridlink.util.signals import warn


def test_an_alarm_is_not_swallowed_with_the_warning():
    written = []

    class Stream:
        def write(self, text):
            signal.raise_signal(signal.SIGUSR2)
            written.append(text)

    def alarm(*_):
        raise TimeoutError

    log, handler = logging.getLogger("gridlink"), logging.StreamHandler(Stream())
    usual = signal.signal(signal.SIGUSR2, alarm)
    log.addHandler(handler)
    try:
        with pytest.raises(TimeoutError):
            warn("waiting for %s", "the ocean")
    finally:
        log.removeHandler(handler)
        signal.signal(signal.SIGUSR2, usual)
    assert written == ["waiting for the ocean\n"]
    assert signal.SIGUSR2 not in signal.pthread_sigmask(signal.SIG_BLOCK, ())
