"""Frames that are built before their get, from packets that were made in a shared file."""

import numpy as np
import pytest

from gridlink.client.getting import ahead
from tests.harness import wait_until
from tests.support.stories import check, globe, model, put, read

GRID = globe(1200, 600)
CELLS = np.asarray(GRID.index)
HALVES = CELLS[:, :600], CELLS[:, 600:]


@pytest.fixture(params=["direct", "bundled"])
def links(request, story, monkeypatch):
    monkeypatch.setattr("os.sched_getaffinity", lambda _: {0, 1})
    reads = {"ocean": {"delivery": request.param}}
    run = story(model("ocean", puts=True) + model("air", ranks=2, reads=reads))
    ocean = run.link("ocean", grid=GRID, cells=CELLS)
    airs = [run.link("air", rank, grid=GRID, cells=cells) for rank, cells in enumerate(HALVES)]
    for t in (0, 10, 20):
        put(ocean, t, cells=CELLS)
        for air, cells in zip(airs, HALVES, strict=True):
            read(air, t, cells=cells)
        if request.param == "direct":
            wait_until(lambda: ocean._outputs["out"]._sender.lanes == 2)
    return run, ocean, airs


def test_frames_that_were_built_ahead_are_right_and_stay_so(links, monkeypatch):
    _, ocean, airs = links
    built, build = [], ahead.build

    def watched(*arguments):
        if (frame := build(*arguments)) is not None:
            built.append(frame)
        return frame

    monkeypatch.setattr(ahead, "build", watched)
    kept = []
    for t in range(30, 130, 10):
        put(ocean, t, cells=CELLS)
        wait_until(lambda: len(built) == len(kept) + 2)
        for air, cells in zip(airs, HALVES, strict=True):
            kept.append((air.get("ocean", t), t, cells))
    assert {id(frame) for frame, *_ in kept} == set(map(id, built))
    for each in kept:
        check(*each)


def test_a_get_fills_out_though_its_frame_was_built_ahead(links):
    _, ocean, (air, _) = links
    put(ocean, 30, 40, 50, cells=CELLS)
    read(air, 30, cells=HALVES[0])
    out = {"x": np.zeros(HALVES[0].shape)}
    frame = air.get("ocean", 40, out=out)
    check(frame, 40, HALVES[0])
    assert np.array_equal(frame["x"], out["x"], equal_nan=True)
    assert not np.shares_memory(frame["x"], out["x"])
    read(air, 50, cells=HALVES[0])


def test_a_consumer_that_lags_reads_each_step_through_a_failover(links):
    run, ocean, airs = links
    for first in (30, 60, 90):
        times = range(first, first + 30, 10)
        put(ocean, *times, cells=CELLS)
        if first == 60:
            run.kill_broker(run.holders("ocean")[0])
        for air, cells in zip(airs, HALVES, strict=True):
            read(air, *times, cells=cells)
