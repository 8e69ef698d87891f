"""A backup may have files from several moments: it was refreshed, or made as the run went on."""

import subprocess

import pytest

from gridlink import DataLost
from gridlink.edits import handover
from gridlink.errors import NotSaved
from gridlink.launch.rewind import rewind
from tests.support.copies.backups import (
    CUTS,
    ON_ONE_MACHINE,
    RECORDS,
    STEPS,
    copy,
    copy_around_a_checkpoint,
    goes_on_from,
    restore,
)
from tests.support.edits.map_files import job
from tests.support.edits.owed_reads import edit
from tests.support.stories import pair


def test_one_that_was_refreshed_over_edits_goes_on(story, monkeypatch):
    def copy_first(folder, complete=handover.complete):
        copy(run)
        complete(folder)

    run = story(pair(CUTS, CUTS), **ON_ONE_MACHINE)
    for end in 40, 80:
        job(run.up(), end, 0)
        copy(run)
    with monkeypatch.context() as patch:
        patch.setattr(handover, "complete", copy_first)
        edit(run, pair(CUTS, CUTS, delivery="bundled"))
    run.down(), copy(run)
    job(run.up(), 120, 0)
    edit(run, pair(CUTS, CUTS, delivery="direct"))
    job(run, 160, 0)
    copy(run)
    assert {"handover", "inheritance"} <= {each.name for each in restore(run).dir.iterdir()}
    assert run.up().link("ocean").restart_time == 160
    job(run, 200, 0)


@pytest.mark.parametrize("before, after, time", [(RECORDS, STEPS, 80), (STEPS, RECORDS, 40)])
@pytest.mark.parametrize("how", ["rm -r run && mv backup run", "rm -r run/* && cp -a backup/* run"])
def test_a_copy_of_a_live_run_goes_on_from_the_steps_that_it_has(story, before, after, time, how):
    copy_around_a_checkpoint(run := story(pair(CUTS, CUTS), **ON_ONE_MACHINE), before, after)
    subprocess.run(how, shell=True, cwd=run.path, check=True)
    assert goes_on_from(run) == time


def test_in_the_runs_own_folder_only_a_rewind_gives_up_the_later_checkpoint(story):
    copy_around_a_checkpoint(run := story(pair(CUTS, CUTS), **ON_ONE_MACHINE), STEPS, RECORDS)
    subprocess.run(
        "rm -r run/data run/cluster.* && cp -r backup/data backup/cluster.* run",
        shell=True,
        cwd=run.path,
        check=True,
    )
    with pytest.raises(DataLost, match="gridlink rewind"):
        run.up().link("ocean")
    with pytest.raises(NotSaved):
        run.down()
    assert rewind(run.folder, None)[0] == 40
    assert goes_on_from(run) == 40
