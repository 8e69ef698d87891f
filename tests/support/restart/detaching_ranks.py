"""A chain of jobs in which single ranks detach."""

import pytest

from tests.support.launch.scripts import write
from tests.support.stories import NORTH, SOUTH, model, put, read

RECOVERIES = pytest.mark.parametrize("recover", ["alone", "together"])


def logged(recover, ocean=None, **log):
    return (
        f'timeouts.lost = 6\nstorage = {{ recover = "{recover}", keep_checkpoints = 9 }}\n'
        + model("ocean", puts=True, checkpoint_every=10, **ocean or {})
        + model("log", 2, reads={"ocean": {}}, checkpoint_every=10, **log)
    )


def ranks(run, brokers=("b0", "b1")):
    shares = enumerate(zip((SOUTH, NORTH), brokers, strict=True))
    return [run.link("log", rank, cells=cells, broker=broker) for rank, (cells, broker) in shares]


def steps(ocean, stays, start, end):
    for t in range(start, end, 10):
        put(ocean, t), read(stays, t, cells=SOUTH)
        ocean.checkpoint(t + 10), stays.checkpoint(t + 10)


def leave_at_10(run, brokers=("b0", "b1")):
    """Both ranks read at 0, and the first goes on to 60. The run is then stopped."""
    ocean, (stays, leaves) = run.link("ocean"), ranks(run, brokers)
    steps(ocean, stays, 0, 10)
    read(leaves, 0, cells=NORTH), leaves.detach(), leaves.checkpoint(10), leaves.close()
    steps(ocean, stays, 10, 60)
    ocean.close(), stays.close(), run.down()


OCEAN = """
with join() as link:
    for t in link.times(10):
        link.put("out", t, {"x": [float(t)]})
        link.checkpoint(t + 10)
"""


def chain(start_run, recover, end, log):
    text = logged(recover, {"command": "python ocean.py"}, command="python log.py")
    write(run := start_run(f"run.end = {end}\n" + text, up=False), ocean=OCEAN, log=log)
    return run
