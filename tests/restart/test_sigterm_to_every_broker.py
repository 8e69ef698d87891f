"""A scheduler ends a job by signalling all its machines at once."""

from gridlink.launch.local import is_alive
from tests.harness import wait_until
from tests.support.stories import model, put

BROKERS = 16


def test_each_writes_what_it_holds_and_leaves_though_its_partners_are_gone(story):
    names = [f"m{k}" for k in range(BROKERS)]
    run = story("".join(model(name, puts=True) for name in names), brokers=BROKERS)
    for k, name in enumerate(names):
        put(run.link(name, broker=f"b{k}"), 0, 10)
    brokers = run.broker_processes()
    for broker in brokers.values():
        broker.terminate()
    wait_until(lambda: not any(map(is_alive, brokers.values())))
    run.up()
    assert [run.link(name).next_time("out") for name in names] == [20] * BROKERS
