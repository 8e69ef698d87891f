"""Closes from an earlier job, and calls by a timer's handler."""

from concurrent.futures import wait

from tests.harness import gridlink_command
from tests.support.mishaps import cut_power
from tests.support.restart.supervised import TEXT, begin_supervised_job
from tests.support.stories import Pending, exchange, put, table
from tests.support.verdict import promised

SOON_LOST = table("timeouts", lost=4)


def test_brokers_that_are_started_one_by_one_end_a_supervised_jobs_closes(story):
    run = story(SOON_LOST + TEXT, simulate_machines=False)
    begin_supervised_job(run)
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0, 10)
    air.close()
    cut_power(run, [ocean])
    for name in run.folder.manifest().local:
        run.start(gridlink_command("broker", run.file, "--dir", run.dir, "--name", name))
    run.status()
    wait([Pending(put, run.link("ocean"), 20, 30, 40)], 15)
    promised(run.link("air").next_time("ocean") == 20, "the reader's steps were dropped")
