"""Schedules as bytes, and what may go wrong while they are read."""

import numpy as np
import pytest

from gridlink.plan import codec


def test_bad_bytes_are_named():
    with pytest.raises(ValueError, match="not a valid ndarray"):
        codec.decode(codec.encode(("<f8", (2,), bytes(8))), np.ndarray)


def test_only_what_shrinks_is_deflated_for_a_link():
    uneven, regular = np.random.default_rng(0).random(50_000), np.tile([0.25, 0.5, 0.125], 20_000)
    assert codec.encode_for_link(uneven) == codec.encode(uneven)
    assert len(codec.encode_for_link(regular)) < regular.nbytes / 20
    for array in uneven, regular, np.arange(50_000), uneven.reshape(100, -1).T:
        assert np.array_equal(codec.decode(codec.encode_for_link(array), np.ndarray), array)
