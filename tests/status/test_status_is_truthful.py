"""Status tells how far a reader has come, and counts a rank that no broker answers for."""

from gridlink.apps.monitor.overview import overview
from tests.harness import wait_until
from tests.support.stories import INDEX, exchange, model, pair, put


def test_a_component_that_only_reads_stands_at_its_last_read(story):
    run = story(pair())
    exchange(run.link("ocean"), air := run.link("air"), *range(0, 500, 10))
    air.close()
    assert {each.name: each.time for each in run.status().components} == {"ocean": 490, "air": 490}


def test_a_rank_whose_holders_are_both_frozen_lacks_a_copy(story):
    run = story(model("ocean", 4, puts=True), brokers=5)
    links = [run.link("ocean", k, broker=f"b{k + 1}", cells=INDEX[k]) for k in range(4)]
    for k, link in enumerate(links):
        put(link, 0, cells=INDEX[k])
    pairs = [run.holders("ocean", rank) for rank in range(4)]
    coordinator = next(broker.name for broker in run.status().brokers if broker.coordinator)
    spared = (each for each in pairs if coordinator not in each and {"b3", "b4"} & set(each))
    for broker in next(spared):
        run.pause_broker(broker)

    def without_holders():
        status = run.status()
        return any(not rank.holders for rank in status.ranks) and status

    seen = overview(run.spec, wait_until(without_holders))
    assert seen.placed == 4 > seen.two_copies
