"""Run files and edits for an archiver with several ranks."""

from gridlink import Grid
from gridlink.config.runfile import load
from tests.support.archive.histories import DAILY, NO_LAND
from tests.support.archive.ocean import LAT, LON


def edit(run, text):
    run.file.write_text(text)
    run.spec = load(run.file)


ROOMY = 'inputs.sea = { from = "ocean.surface", max_behind = 9 }'
TWO_RANKS = DAILY.format(ranks=1, archiver=ROOMY).replace("r]\nranks = 1", "r]\nranks = 2")
COASTAL = Grid.rectilinear(LON, LAT, NO_LAND.index % 12 >= 4)
"""Each rank has land and sea. On `NORTHERN`, the first has only land."""
