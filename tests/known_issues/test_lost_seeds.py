"""What nobody can know, once all the seeds have lost their disks."""

import shutil

from gridlink import GridlinkError
from tests.support.launch.jobs_apart import Job, stopped
from tests.support.verdict import open_bug, outcome, promised


@open_bug("failures/07")
def test_no_rank_begins_a_new_run_before_the_machine_with_the_old_one_has_come(start_run):
    run = stopped(start_run)
    for seed in range(3):
        shutil.rmtree(run.path / f"disk{seed}")
    job = Job(run, machines=3)
    found = outcome(lambda: job.join("ocean").close())
    promised(isinstance(found, GridlinkError), "it has joined a new run")
