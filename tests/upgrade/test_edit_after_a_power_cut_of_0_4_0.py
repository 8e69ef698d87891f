"""A power cut under 0.4.0 took steps that were read, and that release kept no list of them.

Never write the archive anew to make this pass. It is what `store` wrote under 0.4.0.
"""

import sys
import tempfile

import pytest

from gridlink import ConfigError
from gridlink.launch import local
from tests.harness import Run, cli
from tests.support import stored
from tests.support.edits.editing import edit
from tests.support.mishaps import cut_power
from tests.support.stories import GRID, exchange
from tests.support.upgrade.power_cut import DOUBLED, TEXT, job, unpacked


def store(archive):
    with tempfile.TemporaryDirectory() as scratch:
        run = Run(scratch, TEXT).up()
        ocean, air = run.join("ocean", grid=GRID), run.join("air", grid=GRID)
        exchange(ocean, air, 0, 10)
        ocean.checkpoint(20), air.checkpoint(20)
        exchange(ocean, air, 20, 30)
        cut_power(run, [ocean, air]), run.up().down()
        stored.pack(run.dir, archive)


@pytest.fixture
def refused(start_run):
    with pytest.raises(ConfigError, match="may have taken puts of ocean"):
        job(run := unpacked(start_run), DOUBLED, 50)
    return run


def checkpointing_job(run, end):
    ocean, air = (run.join(name, grid=GRID) for name in ("ocean", "air"))
    for t in range(air.restart_time, end, 20):
        exchange(ocean, air, t, t + 10)
        ocean.checkpoint(t + 20), air.checkpoint(t + 20)
    return ocean, air


def assert_refused(run):
    with pytest.raises(ConfigError, match=r"may have taken puts of ocean|restart_time"):
        edit(run, DOUBLED).up()


def test_an_edit_waits_for_the_replay(refused):
    """With the air's checkpoint at t=20, the lost job may have put up to t=80."""
    assert job(refused, TEXT, 40) == [20, 30]
    assert_refused(refused)
    for link in checkpointing_job(edit(refused, TEXT).up(), 80):
        link.close()
    refused.down(), assert_refused(refused)
    for link in checkpointing_job(edit(refused, TEXT).up(), 100):
        link.close()
    refused.down()
    assert job(refused, DOUBLED, 110) == [200]


def test_a_later_power_cut_whose_loss_is_known_does_not_end_that(refused):
    ocean, air = checkpointing_job(edit(refused, TEXT).up(), 20)
    exchange(ocean, air, 20)
    cut_power(refused, [ocean, air]), refused.up().down()
    assert_refused(refused)


def test_the_user_may_vouch_for_the_replay(refused):
    assert job(refused, TEXT, 40) == [20, 30]
    vouched = DOUBLED.replace("ranks = 1", 'ranks = 1\nreplay = "keep-first"')
    assert job(refused, vouched, 50) == [20, 30, 80]
    assert job(refused, DOUBLED, 60) == [20, 30, 80, 100]


@pytest.mark.parametrize("first", [False, True], ids=["synced first", "synced last"])
def test_a_power_cut_of_synced_copies_bars_no_edit(story, first):
    run = story(TEXT, simulate_machines=first)
    for end in (20, 40):
        cut_power(run, checkpointing_job(run, end))
        local.up(run.spec, run.folder, simulate_machines=not first)
    run.down()
    assert job(run, DOUBLED, 50) == [80]


def test_or_for_a_rewind(refused):
    assert cli("rewind", "--dir", refused.dir).returncode == 0
    assert job(refused, DOUBLED, 50) == [40, 60, 80]


if __name__ == "__main__":
    store(sys.argv[1])
