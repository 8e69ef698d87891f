"""A reader gains checkpoints while it is ahead of the cut, on the steps of a stand-in."""

import pytest

from tests.harness import cli
from tests.known_issues.verdict import open_bug, promised
from tests.runs.stories import model, put
from tests.runs.test_checkpoints_added_by_an_edit import LAGGED, gets, rewind
from tests.runs.test_edits import edit


def forced(**log):
    text = 'storage.recover = "together"\n'
    text += model("air", puts=True, reads={"ocean": {"max_behind": 9}}, checkpoint_every=20)
    text += model("ocean", puts=True, command="gridlink stand-in ocean ocean.nc")
    reads = {"ocean": LAGGED | {"max_behind": 9}}
    return text + model("log", reads=reads, command="gridlink archive", **log)


def advance(air, start):
    put(air, *gets(air, start, start + 20)), air.checkpoint(start + 20)


@pytest.mark.parametrize("last_put", [30, pytest.param(50, marks=open_bug("cuts41-03-rest"))])
def test_the_time_to_which_a_rewind_takes_it_can_become_a_cut(story, last_put):
    run = story(forced())
    with run.link("air") as air, run.link("ocean") as ocean, run.link("log") as log:
        put(ocean, 0, 10), advance(air, 0), put(ocean, 20, 30), advance(air, 20)
        put(ocean, *range(40, last_put + 10, 10)), gets(log, 0, last_put + 30)
    run.down(), edit(run, forced(checkpoint_every=20)).up()
    rewind(run, 40)
    with run.link("air") as air, run.link("ocean") as ocean, run.link("log") as log:
        assert log.restart_time == 60
        put(ocean, 40, 50), advance(air, 40)
    done = cli("rewind", "--dir", run.dir, "--to", "60")
    promised("cannot go back to t=60" not in done.stderr, done.stderr)
    assert not done.returncode, done.stderr
    with run.link("ocean") as ocean, run.link("log") as log:
        put(ocean, 60)
        assert gets(log, log.restart_time, 90) == [60, 70, 80]
