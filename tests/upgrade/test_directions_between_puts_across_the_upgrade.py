"""0.6.0 drew a plain line between directions in radians, and one from 0 to 360 in degrees.

Never write the archive anew to make this pass. It is what `store` wrote under 0.6.0.
"""

import sys
import tempfile

import numpy as np

from tests.harness import Run
from tests.support import stored
from tests.support.meanings import band, row

TEXT = """
[components.air]
ranks = 1
checkpoint_every = 8
outputs.out = { every = 2, fields.d = { units = "degree", standard_name = "wind_from_direction" } }
[components.sea]
ranks = 1
checkpoint_every = 8
inputs.wind.from = "air.out"
inputs.wind.every = 1
inputs.wind.between = "linear"
inputs.wind.fields = { d = {}, r = { from = "d", units = "rad" } }
outputs.out = { every = 1, fields = ["d", "r"] }
"""
PUTS = row(350, -10), row(20, -30)
OLD, NEW = [5, 340, 185, -20], [5, -20, 5, -20]


def job(run, end):
    """The sea puts what it gets, so a repeated read must have its first bits."""
    halfway, grid = [], band(0, 1, 2)
    with run.up().join("air", grid=grid) as air, run.join("sea", grid=grid) as sea:
        air.put("out", sea.restart_time, {"d": PUTS[0]})
        for t in range(sea.restart_time, end):
            if t % 2 == 0:
                air.put("out", t + 2, {"d": PUTS[(t // 2 + 1) % 2]})
            frame = sea.get("wind", t)
            sea.put("out", t, {"d": frame["d"], "r": frame["r"]})
            if t % 2:
                halfway.append(np.append(frame["d"], np.degrees(frame["r"])).round().tolist())
            if t % 8 == 7:
                air.checkpoint(t + 1), sea.checkpoint(t + 1)
    run.down()
    return halfway


def store(archive):
    with tempfile.TemporaryDirectory() as scratch:
        run = Run(scratch, TEXT)
        assert job(run, 12) == [OLD] * 6
        stored.pack(run.dir, archive)


def test_repeated_gets_keep_their_bits_and_later_ones_turn_the_short_way(start_run):
    stored.unpack("directions_between_0.6.0.tar.gz", (run := start_run(TEXT, up=False)).dir)
    assert job(run, 14) == [OLD, OLD, NEW]
    assert job(run, 16) == [OLD, OLD, NEW, NEW]


if __name__ == "__main__":
    store(sys.argv[1])
