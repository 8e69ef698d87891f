"""A backup that was made while 0.6.0 ran, with the steps of one job and the records of another."""

import pytest
from msgspec.structs import replace

from gridlink.launch.edits.stored_run import StoredRun
from gridlink.launch.rewind import rewind
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.runs.stories import pair
from tests.runs.test_backups_of_many_moments import CUTS, restore
from tests.runs.test_copies_across_jobs import copy_over_many_jobs, steps_before_many_jobs

disk_states = StoredRun.disk_states


def disk_states_of_0_6_0(stored_run):
    """They do not say how often the run had been edited."""
    return [
        (path, shard, replace(disk, witnessed=replace(disk.witnessed, edits=None)))
        for path, shard, disk in disk_states(stored_run)
    ]


@open_bug("links43/02")
@pytest.mark.parametrize(
    ("back_up", "cut"), [(steps_before_many_jobs, 40), (copy_over_many_jobs, 160)]
)
def test_it_is_rewound_to_the_cut_that_its_steps_reach(story, monkeypatch, back_up, cut):
    back_up(run := story(pair(CUTS, CUTS)))
    monkeypatch.setattr(StoredRun, "disk_states", disk_states_of_0_6_0)
    answer = outcome(rewind, restore(run).folder, cut)
    assert not isinstance(answer, Exception) or "older" in str(answer) or "go back" in str(answer)
    promised(not isinstance(answer, Exception), answer)
    with run.up().link("ocean") as ocean:
        assert ocean.restart_time == cut
