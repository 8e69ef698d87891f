"""Schedules as bytes, and what may go wrong while they are read."""

import sys

import numpy as np
import pytest

from gridlink.plan import codec


def test_bad_bytes_are_named():
    with pytest.raises(ValueError, match="not a valid ndarray"):
        codec.decode(codec.encode(("<f8", (2,), bytes(8))), np.ndarray)


@pytest.mark.parametrize("kind", [ValueError, TypeError])
def test_a_watchdogs_error_is_not_taken_for_bad_bytes(kind):
    alarm = kind("the watchdog")

    def strike(frame, event, _):
        if frame.f_code.co_name == "_to_array":
            raise alarm

    sys.setprofile(strike)
    try:
        with pytest.raises(kind) as raised:
            codec.decode(codec.encode(np.arange(3.0)), np.ndarray)
    finally:
        sys.setprofile(None)
    assert raised.value is alarm
