"""Schedules as bytes, and what may go wrong while they are read."""

import numpy as np
import pytest

from gridlink.plan import codec


def test_bad_bytes_are_named():
    with pytest.raises(ValueError, match="not a valid ndarray"):
        codec.decode(codec.encode(("<f8", (2,), bytes(8))), np.ndarray)
