"""A read that is only noted in shared memory is forgotten when its machine is lost."""

import numpy as np
import pytest

import gridlink
from tests.harness import wait_until
from tests.support.stories import Pending, check, model, put, read, values


def lose_machines(run, links, *brokers):
    for broker in brokers:
        run.pause_broker(broker)
    for link in links:
        link.abort()
    run.kill_broker(*brokers)


@pytest.mark.parametrize("delivery", ["direct", "bundled"])
def test_a_merge_that_is_lost_between_its_parts_skips_no_read(story, delivery):
    """One part has made the read, one waits for it, and the third's last read is forgotten."""
    names = "sea", "ice", "land"
    text = "".join(model(name, puts=True) for name in names) + model("air", puts=True)
    text += f'[components.air.inputs.all]\ndelivery = "{delivery}"\n'
    text += "".join(f'merge.{name} = {{ from = "{name}.out" }}\n' for name in names)
    run = story(text, brokers=4)
    parts, air = [run.link(name, broker="b1") for name in names], run.link("air", broker="b3")
    for t in range(0, 50, 10):
        for link in (*parts, air):
            put(link, t)
        check(air.get("all", t), t)
    put(parts[0], 50)
    with pytest.raises(gridlink.Timeout):
        air.get("all", 50, timeout=1)
    lose_machines(run, [air], "b3")
    air = run.link("air", broker="b2")
    first = air.next_time("all")
    assert first in (40, 50)
    put(parts[0], 60), put(parts[1], 50, 60), put(parts[2], 50, 60)
    for t in range(first, 70, 10):
        check(air.get("all", t), t)


@pytest.mark.parametrize("own_files", [True, False])
@pytest.mark.parametrize("behind", [1, 2])
def test_two_models_that_are_lost_after_their_gets_go_on(story, behind, own_files):
    """With restart files they go on with their puts. Without, they first repeat a read in doubt."""
    use, keys = {"lag": 10, "max_behind": behind}, {"checkpoint_every": 1000} if own_files else {}
    text = model("ocean", puts=True, reads={"air": use}, **keys)
    run = story(text + model("air", puts=True, reads={"ocean": use}, **keys), brokers=4)

    def steps(name, link, times):
        for t in () if own_files else range(link.next_time(name), times[0], 10):
            assert (t, link.get(name, t).repeated) == (times[0] - 10, True)
        for t in times:
            if t and behind == 1:
                check(link.get(name, t), t - 10)
            put(link, t)
            if t and behind == 2:
                check(link.get(name, t), t - 10)

    def together(times):
        links = {name: run.link(name, broker="b3") for name in ("ocean", "air")}
        pairs = zip(links, reversed(links.values()), strict=True)
        for call in [Pending(steps, *pair, times) for pair in pairs]:
            call.result()
        return links.values()

    lose_machines(run, together(range(0, 50, 10)), "b3")
    run.up()
    together(range(50, 100, 10))


@pytest.mark.parametrize("victim", ["near", "far"])
def test_thousands_of_puts_wait_in_the_memory_of_a_frozen_holder(story, victim):
    """With two brokers nobody can replace it, so the rank goes on until its slots are used up."""
    text = model("ocean", puts=True) + model("air", reads={"ocean": {"max_behind": 3000}})
    run = story(text, brokers=2)
    ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b0")
    put(ocean, 0, 10), read(air, 0, 10), put(ocean, 20)
    run.pause_broker("b1")
    puts = Pending(put, ocean, *(times := range(30, 25_000, 10))).still_waits(0.7)
    run.kill_broker({"near": "b1", "far": "b0"}[victim])
    if victim == "far":
        run.resume_broker("b1")
    run.up()
    puts.result()
    read(air, 20, *times)


@pytest.mark.parametrize("victim", ["b0", "b1"])
@pytest.mark.parametrize("delivery", ["direct", "bundled"])
def test_a_put_that_nobody_waits_for_arrives_through_a_failover(story, delivery, victim):
    text = model("ocean", puts=True) + model("air", reads={"ocean": {"delivery": delivery}})
    run = story(text, brokers=2)
    ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b0")
    put(ocean, 0, 10), read(air, 0, 10), put(ocean, 20), read(air, 20)
    run.pause_broker("b0")
    receipt = ocean.put("out", 30, {"x": (field := values(30))}, wait=False)
    field.fill(np.nan)
    run.kill_broker(victim)
    if victim != "b0":
        run.resume_broker("b0")
    run.up()
    read(air, 30)
    receipt.wait()
    wait_until(lambda: ocean.next_time("out") == 40)


def test_a_merged_get_out_of_order_does_not_spoil_the_one_that_timed_out(story):
    text = model("sea", puts=True) + model("ice", puts=True) + model("air", checkpoint_every=100)
    text += '[components.air.inputs.all]\nmerge = { sea.from = "sea.out", ice.from = "ice.out" }\n'
    run = story(text)
    sea, ice, air = map(run.link, ("sea", "ice", "air"))
    put(sea, 0, 10, 20), put(ice, 0, 10)
    air.get("all", 0), air.get("all", 10)
    air.abort()
    air = run.link("air")
    with pytest.raises(gridlink.Timeout):
        air.get("all", 20, timeout=1)
    with pytest.raises(gridlink.UsageError):
        air.get("all", 0)
    assert air.next_time("all") == 20
    put(ice, 20)
    check(air.get("all", 20), 20)
