"""Closes from an earlier job, and calls by a timer's handler."""

import sys
from concurrent.futures import wait
from contextlib import suppress

import gridlink
from tests.harness import gridlink_command
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.runs.mishaps import cut_power
from tests.runs.stories import Pending, exchange, model, pair, put, table
from tests.runs.test_closes_before_a_power_cut import TEXT, begin_supervised_job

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


@open_bug("core14/08")
def test_a_put_learns_of_its_dead_reader_though_a_timer_polls_at_every_tick(story):
    reader = model("plot", reads={"air": {"max_behind": 1}})
    run = story(SOON_LOST + pair(air={"puts": True}) + reader)
    ocean, air, plot = run.link("ocean"), run.link("air"), run.link("plot")
    exchange(ocean, air, 0), put(air, 0), plot.abort()

    def timer(frame, event, _):
        if (frame.f_code.co_qualname, event) == ("Session._confirmed", "return"):
            with suppress(gridlink.Timeout):
                air.get("ocean", 10, timeout=0.1)

    def first(frame, event, _):
        if frame.f_code.co_qualname == "Session.tend":
            outcome(air.get, "ocean", 10, timeout=0.1)
            sys.setprofile(timer)

    held = Pending(lambda: (sys.setprofile(first), put(air, 10)))
    wait([held], 20)
    promised(held.done() and held.exception().component == "plot", "the put names no cause")
