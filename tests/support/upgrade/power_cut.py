"""The run that a power cut ended under 0.4.0."""

from tests.support import stored
from tests.support.edits.editing import edit
from tests.support.stories import GRID, pair, put

CUTS = {"checkpoint_every": 20}
TEXT = pair(CUTS, CUTS, max_behind=20)
DOUBLED = TEXT + 'fields.x.expr = "2 * x"'


def unpacked(start_run):
    stored.unpack("power_cut_0.4.0.tar.gz", (run := start_run(TEXT, up=False)).dir)
    return run


def job(run, text, end):
    edit(run, text).up()
    got = []
    with run.join("ocean", grid=GRID) as ocean, run.join("air", grid=GRID) as air:
        for t in range(air.restart_time, end, 10):
            put(ocean, t)
            got.append(air.get("ocean", t)["x"][0, 0])
    run.down()
    return got
