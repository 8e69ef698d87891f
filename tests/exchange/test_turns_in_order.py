"""A link's threads, and the timeouts with which they wait."""

from datetime import timedelta
from threading import get_ident
from unittest.mock import Mock

import numpy as np
import pytest

from gridlink import OutOfRange, Timeout, UsageError
from gridlink.client.calls.turns import Turn
from gridlink.client.getting import ahead
from gridlink.util import signals
from tests.harness import wait_until
from tests.support.stories import Pending, pair, put


def test_a_thread_that_calls_again_at_once_goes_behind_those_that_wait(story, monkeypatch):
    ocean, queued, wait = story(pair()).link("ocean"), set(), signals.wait

    def noting(function, *arguments):
        """As on one core, no other thread runs until this one waits."""
        queued.add(get_ident())
        wait_until(lambda: this in queued)
        return wait(function, *arguments)

    this = get_ident()
    monkeypatch.setattr(signals, "wait", noting)
    with signals.held, Turn(ocean._turns, "get"):
        puts = []
        for time in (0, 10, 20):
            puts.append(Pending(put, ocean, time))
            wait_until(lambda: len(queued) == len(puts))
    assert ocean.next_time("out") == 30
    assert [each.result() for each in puts] == [None] * 3


def test_a_timeout_is_any_number_of_seconds(story):
    air = story(pair()).link("air")
    for timeout in (np.float32(0.1), timedelta(milliseconds=100)):
        with pytest.raises(Timeout):
            air.get("ocean", 0, timeout)
    for timeout in (np.nan, "1s", np.timedelta64(100, "ms")):
        with pytest.raises(UsageError, match="timeout is a number of seconds"):
            air.get("ocean", 0, timeout)


def test_a_frame_that_cannot_be_built_ahead_is_left_to_its_get():
    assembler = Mock(**{"frame.side_effect": OutOfRange("its integral is too near zero")})
    assert ahead.build(assembler, "bundles", Mock(), 0) is None
