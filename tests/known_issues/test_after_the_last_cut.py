"""Open bugs of what a rewind, or a raised end, cannot take back."""

import pytest

import gridlink
from gridlink.client import admin
from gridlink.config.runfile import load
from gridlink.launch.rewind import rewind
from tests.harness import gridlink_command, wait_until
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


@open_bug("cuts21/07")
def test_a_guest_archiver_that_has_finished_keeps_no_abandoned_day(story):
    run = story(RUN.format(end=3, cuts="2d", output='every = "1d"'))
    ocean = run.link("ocean")
    words = "--from", "ocean.out", "--every", "1d", "--reduce", "instant", "--out", "archive"
    guest = run.start(gridlink_command("archive", "--dir", run.dir, *words))
    wait_until(lambda: any(rank.state == "waiting" for rank in run.status().ranks))
    for day in range(3):
        ocean.put("out", day * DAY, {"x": values(day)})
    ocean.checkpoint(2 * DAY)
    assert guest.wait() == 0, guest.output
    ocean.abort()
    assert admin.rewind(run.folder, None)[0] == 2 * DAY
    promised(len(files := [*run.path.glob("archive/*.nc")]) == 2, files)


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
