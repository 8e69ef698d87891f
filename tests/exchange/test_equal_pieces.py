"""Fields that seldom change, as ice in summer. Equal pieces share a digest, and a place on disk."""

import random

import numpy as np
import pytest

import gridlink
from tests.support.mishaps import cut_power
from tests.support.stories import globe, model, pair, put, table, values


@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_equal_pieces_outlive_the_release_of_their_twins(story, durability):
    chance, grid, behind = random.Random(1), globe(256, 128), 24
    inputs = {"ocean": {"max_behind": behind}}
    inputs["mean"] = {"source": "ocean", "every": 30, "lag": 10, "reduce": "mean", "max_behind": 11}
    text = table("storage", durability=durability, memory="1MiB")
    run = story(text + model("ocean", 2, puts=True) + model("air", reads=inputs))
    halves, saved, unread = np.split(np.asarray(grid.index), 2), [], 0

    def join():
        oceans = [run.link("ocean", k, "b1", grid=grid, cells=c) for k, c in enumerate(halves)]
        return *oceans, run.link("air", broker="b2", grid=grid)

    def read(step):
        found = links[2].get("ocean", 10 * step)["x"].filled(np.nan).reshape(2, -1)
        np.testing.assert_allclose(found.T, np.broadcast_to(saved[step], found.T.shape))

    def read_mean(last):
        found = links[2].get("mean", 10 * last + 10)["x"].filled(np.nan).reshape(2, -1)
        mean = np.mean(saved[last - 2 : last + 1], axis=0)
        np.testing.assert_allclose(found.T, np.broadcast_to(mean, found.T.shape))

    links = join()
    for fault in ("near", "far", "stop") * 3:
        for _ in range(4):
            while len(saved) < unread + behind:
                saved.append([chance.randrange(len(saved) // 9, len(saved) // 9 + 3) for _ in "ns"])
                for link, value in zip(links, saved[-1], strict=False):
                    link.put(
                        "out", 10 * len(saved) - 10, {"x": np.full(halves[0].shape, 1.0 * value)}
                    )
            for step in range(unread, unread := unread + chance.randrange(1, behind)):
                read(step)
                if step % 3 == 2:
                    read_mean(step)
        if fault == "stop":
            run.down() if durability == "memory" else cut_power(run, links)
            run.up()
            links = join()
            # A power cut may forget the latest reads, for which this one thread's puts would wait.
            read(unread - 1)
            read_mean(unread // 3 * 3 - 1)
        else:
            run.kill_broker(run.holders("ocean")[fault == "near"])
            run.up()


def test_replays_are_told_apart_from_a_long_log(story):
    run = story(table("storage", durability="disk") + pair(every=10_000, lag=10))
    ocean = run.link("ocean")
    put(ocean, *range(0, 23_000, 10))
    cut_power(run, [ocean])
    ocean = run.up().link("ocean")
    for t in range(23_000 - 20_480, 23_000, 10):
        if t % 70:
            put(ocean, t)
        else:
            with pytest.raises(gridlink.ReplayMismatch):
                ocean.put("out", t, {"x": values(t + 1)})
    air = run.link("air")
    assert air.get("ocean", 10_000)["x"][0, 0] == pytest.approx(9990)
