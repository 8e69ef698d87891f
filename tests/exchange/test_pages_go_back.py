"""Memory that no step needs any more goes back to the kernel, once it passes the budget."""

import gc
import os
import threading
import weakref
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import gridlink
from tests.harness import wait_until
from tests.support.exchange.limits import confine  # noqa: F401
from tests.support.stories import GRID, globe, model, pair, put, read, table

LARGE = globe(512, 256)
CELLS = np.asarray(LARGE.index)
TIMES = range(0, 700, 10)
"""Each step is a mebibyte."""


def shared_mebibytes(process):
    sizes = {}
    for file in Path(f"/proc/{process.pid}/fd").iterdir():
        with suppress(OSError):
            if "memfd:" in os.readlink(file):
                sizes[file.stat().st_ino] = 512 * file.stat().st_blocks
    return sum(sizes.values()) >> 20


@pytest.mark.parametrize("closes", [False, True])
def test_backlogs_of_several_ranks_in_turn_do_not_add_up(story, closes):
    text = table("storage", memory="100MiB", durability="memory")
    for k in range(3):
        text += model(f"sea{k}", puts=True)
        text += model(f"air{k}", reads={"ocean": {"source": f"sea{k}", "max_behind": 100}})
    run = story(text)
    for k in range(3):
        sea = run.link(f"sea{k}", broker="b0", grid=LARGE)
        air = run.link(f"air{k}", broker="b2", grid=LARGE)
        put(sea, *TIMES, cells=CELLS)
        if closes:
            sea.close()
        read(air, *TIMES[:-5], cells=CELLS)
        wait_until(lambda: shared_mebibytes(run.broker_processes()["b0"]) <= 100)
        read(air, *TIMES[-5:], cells=CELLS)


def test_a_spill_makes_room_for_a_model_that_grows_later(confine, story):  # noqa: F811
    """A lower limit stands for the model."""
    run = story(table("storage", durability="memory") + pair(max_behind=1000))
    ocean, air = (
        run.link("ocean", broker="b0", grid=LARGE),
        run.link("air", broker="b2", grid=LARGE),
    )
    put(ocean, 0, cells=CELLS), read(air, 0, cells=CELLS)
    near, far = (run.broker_processes()[name] for name in run.holders("ocean"))
    confine([near, far], 2 << 30)
    put(ocean, *range(10, 3000, 10), cells=CELLS)
    full = far.memory_info().rss
    assert shared_mebibytes(near) >= 299
    confine([], 400 << 20)
    wait_until(lambda: far.memory_info().rss < full - (150 << 20))
    read(air, *range(10, 3000, 10), cells=CELLS)


def test_closed_links_do_not_pile_up(story):
    run, links = story(model("ocean", puts=True)), []
    put(run.link("ocean"), 0)
    threads = set(threading.enumerate())
    for _ in range(6):
        wait_until(lambda: threads.issuperset(threading.enumerate()))
        with gridlink.attach("guest", {"sea": "ocean.out"}, run=run.dir, grid=GRID) as link:
            gc.collect(1)  # It is now among the old objects, as after any real work.
            links.append(weakref.ref(link._session))
        assert sum(ref() is not None for ref in links) <= 3
