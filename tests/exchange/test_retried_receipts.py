"""A put that did not wait outlasts `NotSaved`. Its model has reused its arrays by then."""

import _thread
import threading

import pytest

import gridlink
from tests.harness import wait_until
from tests.support.stories import pair, put, read, values

CALLS = {
    "wait": lambda link, receipt: receipt.wait(),
    "next put": lambda link, receipt: put(link, 20),
    "checkpoint": lambda link, receipt: link.checkpoint(20),
}


@pytest.mark.parametrize(
    ("failing", "again"), [*((name, name) for name in CALLS), ("wait", "same put")]
)
def test_the_call_that_raised_may_be_made_again(story, failing, again):
    run = story('timeouts.lost = "3s"\n' + pair({"checkpoint_every": 20}))
    ocean, air = run.link("ocean"), run.link("air")
    put(ocean, 0)
    read(air, 0)
    for name in run.broker_processes():
        run.pause_broker(name)
    receipt = ocean.put("out", 10, {"x": (array := values(10))}, wait=False)
    array[...] = -1
    with pytest.raises(gridlink.NotSaved):
        CALLS[failing](ocean, receipt)
    for name in run.broker_processes():
        run.resume_broker(name)
    put(ocean, 10) if again == "same put" else CALLS[again](ocean, receipt)
    receipt.wait()
    put(ocean, *range(ocean.next_time("out"), 40, 10))
    read(air, 10, 20, 30)


def test_a_put_may_be_made_again_though_it_was_saved_meanwhile(story):
    run = story('timeouts.lost = "3s"\n' + pair())
    ocean, air = run.link("ocean"), run.link("air")
    put(ocean, 0)
    read(air, 0)
    for name in run.broker_processes():
        run.pause_broker(name)
    with pytest.raises(gridlink.NotSaved):
        ocean.put("out", 10, {"x": values(10)}, wait=False).wait()
    for name in run.broker_processes():
        run.resume_broker(name)
    wait_until(lambda: ocean.next_time("out") == 20)
    put(ocean, 10, 20)
    read(air, 10, 20)


def test_the_same_put_may_follow_a_wait_that_raised_and_one_that_was_interrupted(story):
    run = story('timeouts.lost = "3s"\n' + pair())
    ocean, air = run.link("ocean"), run.link("air")
    put(ocean, 0)
    for name in run.broker_processes():
        run.pause_broker(name)
    receipt = ocean.put("out", 10, {"x": values(10)}, wait=False)
    with pytest.raises(gridlink.NotSaved):
        receipt.wait()
    with pytest.raises(KeyboardInterrupt):
        threading.Timer(0.5, _thread.interrupt_main).start()
        receipt.wait()
    for name in run.broker_processes():
        run.resume_broker(name)
    put(ocean, 10, 20)
    read(air, 0, 10, 20)
