"""With or without a supervisor, a close counts only in the job in which it was made."""

import pytest

import gridlink
from gridlink.folder import locks
from tests.harness import wait_until
from tests.support.mishaps import cut_power
from tests.support.restart.supervised import TEXT, begin_supervised_job
from tests.support.stories import Pending, cause, exchange, put, read, table


@pytest.fixture(params=["by hand", "after a supervisor", "between supervisors"])
def resumed(story, request):
    run = story(TEXT, simulate_machines=False)
    if request.param != "by hand":
        with locks.sole_supervisor(run.folder):
            begin_supervised_job(run)
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0, 10)
    ocean.close(), air.close()
    cut_power(run, [])
    if request.param != "between supervisors":
        return run.up()
    with locks.sole_supervisor(run.folder):
        begin_supervised_job(run.up())
    return run


def test_a_producer_waits_for_its_consumer(resumed):
    putting = Pending(put, resumed.link("ocean"), 20, 30, 40)
    assert cause(resumed, "absent").component == "air"
    read(resumed.link("air"), 20, 30, 40)
    putting.result()


def test_a_consumer_waits_for_its_producer_until_that_closes_again(resumed):
    air = resumed.link("air")
    with pytest.raises(gridlink.Timeout):
        air.get("ocean", 20, timeout=3)
    wait_until(lambda: "closed" not in [rank.state for rank in resumed.status().ranks])
    exchange(ocean := resumed.link("ocean"), air, 20)
    ocean.close()
    with pytest.raises(gridlink.EndOfStream):
        read(air, 30)


def test_a_close_stands_while_its_supervised_job_goes_on(story):
    run = story(table("timeouts", lost=15) + TEXT, simulate_machines=False)
    with locks.sole_supervisor(run.folder):
        begin_supervised_job(run)
        ocean, air = run.link("ocean"), run.link("air")
        exchange(ocean, air, 0, 10)
        ocean.close()
        cut_power(run, [])
        run.up()
        with pytest.raises(gridlink.EndOfStream):
            read(air, 20)


def test_a_model_that_joins_before_the_supervisor_has_spoken_passes_no_old_close(story):
    run = story(TEXT, simulate_machines=False)
    with locks.sole_supervisor(run.folder):
        begin_supervised_job(run)
        ocean, air = run.link("ocean"), run.link("air")
        exchange(ocean, air, 0, 10)
        air.close()
        cut_power(run, [ocean])
        putting = Pending(put, run.up().link("ocean"), 20, 30, 40).still_waits(3)
        begin_supervised_job(run)
        read(run.link("air"), 20, 30, 40)
        putting.result()


def test_if_nothing_says_that_a_job_begins_a_closed_reader_has_as_long_as_any_to_join(story):
    run = story(table("timeouts", lost=4, stalled=8) + TEXT, simulate_machines=False)
    begin_supervised_job(run)
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0, 10)
    air.close()
    cut_power(run, [ocean])
    with pytest.raises(gridlink.PeerStalled, match="air rank 0"):
        put(run.up().link("ocean"), 20, 30)
    read(run.link("air"), 20)
