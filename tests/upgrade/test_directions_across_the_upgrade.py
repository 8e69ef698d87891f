"""A job of 0.6.0, which blended directions as numbers, has ended between checkpoints.

Never write the archive anew to make this pass. It is what `store` wrote under 0.6.0.
"""

import sys
import tempfile

import pytest

from tests.harness import Run, cli
from tests.support import stored
from tests.support.edits.editing import edit
from tests.support.meanings import band, row

TEXT = """
[components.air]
ranks = 1
checkpoint_every = 4
outputs.out = { every = 1, fields.d = { units = "degree", standard_name = "wind_from_direction" } }
[components.sea]
ranks = 1
checkpoint_every = 4
inputs.now = "air.out"
inputs.mean = { from = "air.out", every = 2, reduce = "mean", lag = 1 }
outputs.out = { every = 1, fields = ["d"] }
"""


def job(run, end):
    """The sea puts what it gets, so a repeated read must have its first bits."""
    now, means = [], []
    with run.up().join("air", grid=band(0, 1, 2)) as air, run.join("sea", grid=band(0, 2)) as sea:
        for t in range(sea.restart_time, end):
            air.put("out", t, {"d": row(350, 20)})
            sea.put("out", t, {"d": (d := sea.get("now", t)["d"])})
            now.append(round(d.item()))
            if sea.due("mean", t):
                means.append(round(sea.get("mean", t)["d"].item()))
            if t % 4 == 3:
                air.checkpoint(t + 1), sea.checkpoint(t + 1)
    run.down()
    return now, means


def store(archive):
    with tempfile.TemporaryDirectory() as scratch:
        run = Run(scratch, TEXT)
        assert job(run, 7) == ([185] * 7, [185] * 3)
        stored.pack(run.dir, archive)


@pytest.fixture
def run(start_run):
    stored.unpack("directions_0.6.0.tar.gz", (run := start_run(TEXT, up=False)).dir)
    return run


def test_repeated_reads_and_begun_means_stay_plain_and_later_ones_are_right(run):
    assert job(run, 7) == ([185] * 3, [185] * 2)
    assert job(run, 11) == ([185] * 3 + [5] * 4, [185, 185, 185, 5])


def test_after_a_rewind_all_new_puts_are_blended_rightly(run):
    assert cli("rewind", "--dir", run.dir).returncode == 0
    assert job(run, 9) == ([5] * 5, [185, 5, 5])


def test_an_edit_may_come_first(run):
    assert cli("rewind", "--dir", run.dir).returncode == 0
    edit(run, TEXT.replace('"air.out"\n', '{ from = "air.out", delivery = "bundled" }\n'))
    assert job(run, 9) == ([5] * 5, [185, 5, 5])


if __name__ == "__main__":
    store(sys.argv[1])
