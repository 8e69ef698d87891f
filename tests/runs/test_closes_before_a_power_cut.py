"""With no supervisor, too, a close counts only in the job in which it was made."""

import pytest

import gridlink
from tests.runs.mishaps import cut_power
from tests.runs.stories import Pending, cause, exchange, pair, put, read


@pytest.fixture
def resumed(story):
    run = story(pair(max_behind=1), simulate_machines=False)
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0, 10)
    ocean.close(), air.close()
    cut_power(run, [])
    return run.up()


def test_a_producer_waits_for_its_consumer(resumed):
    putting = Pending(put, resumed.link("ocean"), 20, 30, 40)
    assert cause(resumed, "absent").component == "air"
    read(resumed.link("air"), 20, 30, 40)
    putting.result()


def test_a_consumer_waits_for_its_producer_until_that_closes_again(resumed):
    air = resumed.link("air")
    with pytest.raises(gridlink.Timeout):
        air.get("ocean", 20, timeout=3)
    exchange(ocean := resumed.link("ocean"), air, 20)
    ocean.close()
    with pytest.raises(gridlink.EndOfStream):
        read(air, 30)
