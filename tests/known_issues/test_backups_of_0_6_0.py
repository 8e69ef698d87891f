"""A backup that was made while 0.6.0 ran, with the records of one job and the steps of a later."""

from gridlink.launch.rewind import rewind
from tests.support.copies.across_jobs import copy_over_many_jobs, read_disks_as_of_0_6_0
from tests.support.copies.backups import CUTS, restore
from tests.support.stories import pair
from tests.support.verdict import open_bug, outcome, promised


@open_bug("links43/02")
def test_it_is_rewound_to_the_cut_that_its_steps_reach(story, monkeypatch):
    copy_over_many_jobs(run := story(pair(CUTS, CUTS)))
    read_disks_as_of_0_6_0(monkeypatch)
    answer = outcome(rewind, restore(run).folder, 160)
    assert not isinstance(answer, Exception) or "older" in str(answer)
    promised(not isinstance(answer, Exception), answer)
    with run.up().link("ocean") as ocean:
        assert ocean.restart_time == 160
