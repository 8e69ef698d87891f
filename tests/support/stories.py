"""What the stories share: small run files, a field that tells its own time, and calls that wait.

Every producer has one output, "out", with one field, "x", every 10 s. An input is named after its
producer.
"""

import json
import threading
from concurrent.futures import Future, wait
from contextlib import contextmanager

import numpy as np
import pytest

import gridlink
from tests.harness import PATIENCE, cli, wait_until


def globe(columns, rows, mask=None, west=0.0):
    lon, lat = np.linspace(west, west + 360, columns + 1), np.linspace(-90, 90, rows + 1)
    return gridlink.Grid.rectilinear(lon, lat, mask)


GRID = globe(6, 4)
INDEX = np.asarray(GRID.index)
SOUTH, NORTH = INDEX[:2], INDEX[2:]


def table(name, **settings):
    return f"[{name}]\n" + "".join(f"{key} = {json.dumps(v)}\n" for key, v in settings.items())


def model(name, ranks=1, *, puts=False, reads=None, **settings):
    """`reads` gives each input's settings. It reads the component of its name unless `source`."""
    text = table(f"components.{name}", ranks=ranks, **settings)
    if puts:
        text += table(f"components.{name}.outputs.out", every=10) + 'fields.x = { units = "1" }\n'
    for input, given in (reads or {}).items():
        keys = {"from": f"{given.get('source', input)}.out", **given}
        keys.pop("source", None)
        text += table(f"components.{name}.inputs.{input}", **keys)
    return text


def pair(ocean=None, air=None, **input):
    """An ocean that puts, and an air that reads it."""
    producer = model("ocean", puts=True, **ocean or {})
    return producer + model("air", reads={"ocean": input}, **air or {})


def values(t, cells=INDEX):
    return t + np.asarray(cells) / 64


def put(link, *times, cells=INDEX):
    for t in times:
        link.put("out", t, {"x": values(t, cells)})


def check(frame, t, cells=INDEX):
    """The frame holds the field of time `t`, whole."""
    assert not np.ma.is_masked(frame["x"])
    np.testing.assert_allclose(frame["x"].data, values(t, cells), rtol=1e-14)


def read(link, *times, input="ocean", cells=INDEX):
    for t in times:
        frame = link.get(input, t, timeout=PATIENCE)
        assert frame.window == (t, t)
        check(frame, t, cells)


def exchange(ocean, air, *times, cells=INDEX):
    for t in times:
        put(ocean, t, cells=cells)
        read(air, t, cells=cells)


def keep_old_grid(run):
    """Start the run's brokers, unless they run, and accept a grid that an earlier release made."""
    done = cli("up", run.file, "--dir", run.dir, "--keep-old-grid")
    assert done.returncode == 0, done.stderr


class Pending(Future):
    """A call on a thread of its own."""

    def __init__(self, function, *arguments, **keywords):
        super().__init__()

        def call():
            try:
                self.set_result(function(*arguments, **keywords))
            except BaseException as error:
                self.set_exception(error)

        threading.Thread(target=call, daemon=True).start()

    def result(self, timeout=PATIENCE):
        return super().result(timeout)

    def still_waits(self, seconds=1.0):
        wait([self], seconds)
        assert not self.done(), f"it ended with {self.exception() or self.result()!r}"
        return self


@contextmanager
def blames(kind, component, rank=0, t=None):
    """The block raises this error, whose root cause is this rank."""
    with pytest.raises(kind) as caught:
        yield caught
    error = caught.value
    assert (error.component, error.rank) == (component, rank), error
    assert t is None or error.time == t, error
    assert f"{component} rank {rank}" in str(error)


def cause(run, kind):
    """The first root cause of this kind that status shows, once there is one."""
    return wait_until(lambda: next((c for c in run.status().causes if c.kind == kind), None))
