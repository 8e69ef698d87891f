"""Real brokers' couriers carry the bundles, also once a shard has moved."""

import re

from tests.support.stories import NORTH, SOUTH, pair, put, read


def test_before_and_after_the_loss_of_a_far_holder(story):
    run = story(pair(ocean={"ranks": 2}, delivery="bundled"), brokers=5)
    halves = [(run.link("ocean", k, "b3", cells=c), c) for k, c in enumerate((SOUTH, NORTH))]
    air = run.link("air", broker="b3")
    for step in range(60):
        if step == 10:
            run.kill_broker(run.holders("ocean")[1])
        for ocean, cells in halves:
            put(ocean, 10 * step, cells=cells)
        read(air, 10 * step)
    run.down()
    log = run.folder.log_file("b3").read_text()
    [(sent, landed)] = re.findall(r"sent (\d+) bundles and landed (\d+)", log)
    assert min(int(sent), int(landed)) > 10
