"""Neither a rank nor a broker keeps more and more while a consumer is behind."""

import signal

import numpy as np

import gridlink
from tests.harness import wait_until
from tests.support.stories import GRID, globe, pair, put, table


def test_a_slow_consumer_leaves_its_backlog_with_the_brokers(story):
    run, grid = story(pair(max_behind=100, delivery="direct")), globe(500, 500)
    ocean, air = run.link("ocean", grid=grid), run.link("air", grid=grid)

    def step(t):
        ocean.put("out", t, {"x": np.full(grid.shape, t + 1.0)})

    def get(t):
        np.testing.assert_allclose(air.get("ocean", t)["x"], t + 1.0)

    step(0), get(0)
    (lane,) = air._inputs["ocean"]._direct._routes.values()

    def has_heard_of(t):
        with ocean._turns, air._turns:
            ocean._poller.wait(0), air._poller.wait(0)
            return lane.next == t + 10

    wait_until(lambda: ocean._outputs["out"]._sender.routes)
    for t in range(10, 500, 10):
        step(t)
        wait_until(lambda t=t: has_heard_of(t))
    assert 0 < sum(map(len, lane.packets.values())) < 40e6
    for t in range(10, 500, 10):
        get(t)


def test_interrupts_of_a_held_put_leave_nothing_in_its_broker(story):
    run = story(table("storage", durability="memory") + pair(max_behind=1))
    near = run.broker_processes()["b0"].pid

    def ocean():
        def segments():
            with open(f"/proc/{near}/maps") as maps:
                return len({line.split()[4] for line in maps if "memfd:" in line})

        def interrupt():
            signal.setitimer(signal.ITIMER_REAL, 0.1)
            try:
                put(link, 10)
            except KeyboardInterrupt:
                wait_until(lambda: link._session.attached)

        signal.signal(signal.SIGALRM, signal.default_int_handler)
        with gridlink.join("ocean", grid=GRID) as link:
            put(link, 0)
            before = segments()
            for _ in range(12):
                interrupt()
            wait_until(lambda: segments() <= before + 3, 30)

    run.link("air", broker="b1")
    run.spawn(ocean, rank=0, broker="b0").result()
