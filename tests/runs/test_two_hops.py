"""Bundles by two hops, between real brokers that stand in this square:

    b0       b1 air   b2 air
    b3 ocean b4       b5
    b6 ocean b7       b8

The four at the lower right relay the ocean's bundles. Each has a bystander, and so a shard.
"""

import itertools

from gridlink.client import control
from tests.harness import PATIENCE, wait_until
from tests.runs.stories import INDEX, Pending, model, put, read

HOMES = {"ocean": ["b3", "b6"], "air": ["b1", "b2"], "bystander": ["b0", "b4", "b5", "b7", "b8"]}
RELAYS = {"b4": "b3", "b5": "b3", "b7": "b6", "b8": "b6"}
"""For whom each relays."""
RUN = (
    model("ocean", 2, puts=True)
    + model("air", 2, reads={"ocean": {"delivery": "relayed"}})
    + model("bystander", 5, puts=True)
)
CELLS = {
    "ocean": [INDEX[:2], INDEX[2:]],
    "air": [INDEX[:, :3], INDEX[:, 3:]],
    "bystander": [INDEX.ravel()[rank::5] for rank in range(5)],
}


def test_every_value_arrives_while_one_relay_is_frozen_and_another_killed(story):
    run = story(RUN, brokers=9)
    links = {
        name: [run.link(name, r, broker, cells=CELLS[name][r]) for r, broker in enumerate(brokers)]
        for name, brokers in HOMES.items()
    }
    steps, last = [0, 0], None

    def load(rank):
        for step in itertools.count():
            put(links["ocean"][rank], 10 * step, cells=CELLS["ocean"][rank])
            read(links["air"][rank], 10 * step, cells=CELLS["air"][rank])
            steps[rank] = step
            if step == last:
                return step

    def goes_on():
        goal = max(steps) + 50
        wait_until(lambda: min(steps) >= goal or any(thread.done() for thread in threads))

    threads = [Pending(load, rank) for rank in range(2)]
    goes_on()
    assert control.plan(run.folder, PATIENCE).inputs["air.ocean"].relayed == 2
    busy = {name for part in ("ocean", "air") for r in range(2) for name in run.holders(part, r)}
    frozen = next(name for name in RELAYS if name not in busy)
    run.pause_broker(frozen)
    goes_on()
    assert "gave no receipt" in run.folder.log_file(RELAYS[frozen]).read_text()
    run.resume_broker(frozen)  # What it had taken now arrives a second time.
    goes_on()
    run.kill_broker(next(name for name in RELAYS if name != frozen))
    goes_on()
    last = max(steps) + 500
    assert [thread.result() for thread in threads] == [last, last]
