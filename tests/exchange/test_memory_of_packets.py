"""A piece that is kept for a checkpoint does not keep the packets that were made of it."""

import os

import numpy as np

from tests.support.stories import globe, model, put, read

GRID = globe(600, 300)
CELLS = np.asarray(GRID.index)
PIECE = 8 * CELLS.size
READERS, STEPS = ("air", "ice", "wave"), 60


def shared_bytes():
    """What each of this process's shared files holds, by its inode."""
    files = {}
    for number in os.listdir(folder := "/proc/self/fd"):
        if os.path.realpath(path := f"{folder}/{number}").startswith("/memfd:gridlink"):
            files[os.stat(path).st_ino] = 512 * os.stat(path).st_blocks
    return files


def test_a_backlog_takes_about_the_memory_of_its_pieces(story):
    reads = {"ocean": {"delivery": "direct"}}
    readers = (model(name, ranks=2, reads=reads, checkpoint_every=1000) for name in READERS)
    run, before = story(model("ocean", puts=True) + "".join(readers)), shared_bytes()
    ocean = run.link("ocean", grid=GRID, cells=CELLS)
    halves = list(enumerate(np.hsplit(CELLS, 2)))
    links = [(run.link(n, r, grid=GRID, cells=own), own) for n in READERS for r, own in halves]
    for t in range(0, 10 * STEPS, 10):
        put(ocean, t, cells=CELLS)
        for link, cells in links:
            read(link, t, cells=cells)
    taken = sum(size for file, size in shared_bytes().items() if file not in before)
    assert STEPS * PIECE < taken < 1.5 * STEPS * PIECE
