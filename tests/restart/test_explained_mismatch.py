"""A replay that differs is explained from its piece, after the put has been answered."""

import numpy as np
import pytest

import gridlink
from tests.harness import wait_until
from tests.support.stories import globe, pair


def test_the_piece_outlasts_the_release_of_its_slots_pages(story):
    run, grid = story(pair()), globe(120, 60)
    run.link("ocean", grid=grid).put("out", 0, {"x": np.ones(grid.shape)})
    ocean = run.link("ocean", grid=grid)
    receipt = ocean.put("out", 0, {"x": np.full(grid.shape, 2.0)}, wait=False)
    call = ocean._outputs["out"].pending
    wait_until(lambda: call.body is None)
    with ocean._turns:
        ocean._session.segment.memory.view(call.message.slot, call.message.size)[:] = 0
    with pytest.raises(gridlink.ReplayMismatch, match="These differ: x"):
        receipt.wait()
