"""Real brokers' couriers carry the bundles. The simulator counts them through a failover."""

import re

from tests.runs.stories import NORTH, SOUTH, pair, put, read


def test_its_thread_sends_and_lands_them(story):
    run = story(pair(ocean={"ranks": 2}, delivery="bundled"), brokers=5)
    halves = [(run.link("ocean", k, "b3", cells=c), c) for k, c in enumerate((SOUTH, NORTH))]
    air = run.link("air", broker="b3")
    for step in range(60):
        for ocean, cells in halves:
            put(ocean, 10 * step, cells=cells)
        read(air, 10 * step)
    run.down()
    log = run.folder.log_file("b3").read_text()
    [(sent, landed)] = re.findall(r"sent (\d+) bundles and landed (\d+)", log)
    assert min(int(sent), int(landed)) > 0
