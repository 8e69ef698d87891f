"""A consumer begins to take checkpoints, in an edit that follows another with no job between."""

import pytest

from tests.harness import cli
from tests.support.stories import check, pair, put

OCEAN = {"checkpoint_every": 40}


def edit(run, text):
    run.file.write_text(text)
    outcome = cli("up", run.file, "--dir", run.dir)
    assert outcome.returncode == 0, outcome.stderr


@pytest.mark.parametrize("lag", [0, 20])
@pytest.mark.parametrize("before", ["nothing", "edit", "edit and rewind"])
def test_it_restarts_at_its_first_unread_read(story, before, lag):
    run = story(pair(OCEAN, lag=lag))
    with run.link("ocean") as ocean, run.link("air") as air:
        for t in range(0, 120, 10):
            if t and t % 40 == 0:
                ocean.checkpoint(t)
            put(ocean, t)
            air.get("ocean", t + lag)
        ocean.checkpoint(120)
    run.down()
    if "edit" in before:
        edit(run, pair(OCEAN, lag=lag, delivery="bundled")), run.down()
    if "rewind" in before:
        assert cli("rewind", "--dir", run.dir, "--to", 80).returncode == 0
    edit(run, pair(OCEAN, {"checkpoint_every": 40}, lag=lag, delivery="bundled"))
    ocean, air = run.link("ocean"), run.link("air")
    first = 80 if "rewind" in before else 120
    assert air.restart_time == first + lag
    for t in range(first, 140, 10):
        put(ocean, t)
        check(air.get("ocean", t + lag), t)
