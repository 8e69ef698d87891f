"""An inexact ocean whose ranks crash at different steps."""

from tests.support.stories import NORTH, SOUTH, put

OCEAN = {"ranks": 2, "checkpoint_every": 100}
HALVES = SOUTH, NORTH


def ocean(run, rank):
    return run.link("ocean", rank, f"b{rank}", cells=HALVES[rank])


def crash_apart(run, whole=(0,), ragged=10):
    """Both ranks put the `whole` steps, and only the southern one the `ragged` one."""
    south, north = ocean(run, 0), ocean(run, 1)
    put(south, *whole, ragged, cells=SOUTH), put(north, *whole, cells=NORTH)
    south.abort(), north.abort()
