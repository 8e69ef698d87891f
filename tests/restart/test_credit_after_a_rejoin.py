"""What a producer was allowed while a consumer was closed ends when that consumer is back."""

import pytest

from tests.support.stories import Pending, exchange, pair, put, read


@pytest.mark.parametrize("broker", ["b0", "elsewhere"])
def test_a_consumer_with_checkpoints_that_joins_again_holds_the_next_put(story, broker):
    run = story(pair({}, {"checkpoint_every": 200}, max_behind=2), brokers=4)
    ocean, air = run.link("ocean", broker=broker), run.link("air", broker="b1")
    exchange(ocean, air, 0)
    air.close()
    put(ocean, 10, 20, 30, 40)
    air = run.link("air", broker="b1")
    held = Pending(put, ocean, 50).still_waits()
    read(air, 0, 10, 20, 30)
    held.result()
