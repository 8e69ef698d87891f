"""A recording by each release, which every later release must replay.

Never write an archive anew to make this pass. For a new release, add an archive beside it:

    python -m tests.upgrade.test_stored_recording tests/stored/recording_0.3.0.tar.gz
"""

import os
import sys
import tempfile
from pathlib import Path

import numpy as np
import pytest

import gridlink
from tests.harness import Run
from tests.support import stored
from tests.support.stories import GRID, INDEX, NORTH, SOUTH, pair, values

TIMES = 0, 10, 20
INVALID = INDEX % 5 == 0
WITHOUT_SENT = "recording_0.1.0.tar.gz", "recording_0.2.0.tar.gz"


def store(archive):
    with tempfile.TemporaryDirectory() as scratch:
        run = Run(scratch, pair(air={"ranks": 2}, budget=True)).up()
        with run.join("ocean", grid=GRID) as ocean:
            for t in TIMES:
                ocean.put("out", t, {"x": np.ma.masked_array(values(t), INVALID)})
        os.environ["GRIDLINK_RECORD"] = folder = f"{scratch}/recording"
        air = [run.join("air", r, grid=GRID, cells=c) for r, c in enumerate((SOUTH, NORTH))]
        for link in air:
            for t in TIMES:
                link.get("ocean", t)
            link.close()
        run.down()
        stored.pack(Path(folder), archive, ["*"])


@pytest.mark.parametrize(
    "archive", [*WITHOUT_SENT, *(f"recording_0.{n}.0.tar.gz" for n in (3, 5, 6, 7))]
)
def test_a_stored_recording_replays_with_its_masks_and_budgets(archive, tmp_path, monkeypatch):
    stored.unpack(archive, tmp_path)
    monkeypatch.setenv("GRIDLINK_REPLAY", str(tmp_path))
    with gridlink.join("air", rank=0, grid=GRID) as air:
        for t in TIMES:
            frame, expected = air.get("ocean", t), np.ma.masked_array(values(t), INVALID)
            assert frame["x"].tolist() == expected.tolist()
            assert np.array_equal(frame.fraction("x"), ~INVALID)
            integral = (expected * GRID.area).sum()
            sent = np.nan if archive in WITHOUT_SENT else integral
            np.testing.assert_allclose(frame.budget("x"), (sent, integral), rtol=1e-14)
        with pytest.raises(gridlink.EndOfStream):
            air.get("ocean", 30)


if __name__ == "__main__":
    store(sys.argv[1])
