"""A model's floating-point mode changes no bit of a frame, and is as the model left it."""

import platform

import numpy as np
import pytest

from tests.support.stories import GRID, globe, pair
from tests.support.values.floating_point import FLUSH_TO_ZERO, ROUND_UP, TINY, mode

FINE = globe(12, 8)


@pytest.mark.skipif(platform.machine() != "x86_64", reason="it sets the mode in x86's way")
@pytest.mark.parametrize(("bits", "scale"), [(FLUSH_TO_ZERO, TINY), (ROUND_UP, 1.0)])
def test_a_frame_has_the_same_bits_in_any_mode(story, bits, scale):
    run = story(pair(delivery="direct"))
    ocean, air = run.link("ocean", grid=FINE), run.link("air", grid=GRID)
    fields = {"x": scale * np.random.default_rng(0).uniform(1, 2, FINE.shape)}

    def exchange(t):
        ocean.put("out", t, fields)
        return air.get("ocean", t)["x"].data.tobytes()

    usual = {exchange(t) for t in range(0, 50, 10)}
    with mode(bits):
        changed = {exchange(t) for t in range(50, 100, 10)}
    assert len(usual) == 1 and changed == usual
