"""Open bugs of what a rewind, or a raised end, cannot take back."""

import pytest

import gridlink
from gridlink.config.runfile import load
from gridlink.launch.rewind import rewind
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.runs.stories import values

DAY = 86400
RUN = """
run = {{ start = "2030-01-01", end = "{end}d" }}
storage.recover = "together"

[components.ocean]
ranks = 1
checkpoint_every = "{cuts}"
outputs.out = {{ fields = ["x"], {output} }}
"""


@open_bug("cuts21/03")
def test_a_run_whose_closing_put_was_a_guess_can_go_back_to_before_it(story):
    settings = {"cuts": "1d", "output": 'every = "1month", ahead = true'}
    run = story(RUN.format(end=40, **settings))
    with run.link("ocean") as ocean:
        for day in range(40):
            if ocean.due("out", day * DAY):
                ocean.put("out", day * DAY, {"x": values(day)})
            ocean.checkpoint((day + 1) * DAY)
        ocean.put("out", 59 * DAY, {"x": values(40)})
    run.down()
    run.file.write_text(RUN.format(end=90, **settings))
    run.spec = load(run.file)
    with run.up().link("ocean") as ocean, pytest.raises(gridlink.UsageError, match="rewind --to"):
        ocean.put("out", 59 * DAY, {"x": values(59)})
    promised(not isinstance(done := outcome(rewind, run.folder, 31 * DAY), Exception), done)
