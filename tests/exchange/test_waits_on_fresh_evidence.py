"""A guest is dropped, and an error raised, only for what is true now."""

import time

import pytest

import gridlink
from gridlink.client import admin
from gridlink.config.runfile import guest as guest_spec
from gridlink.wire import messages as m
from tests.harness import PATIENCE, wait_until
from tests.support.stories import INDEX, Pending, blames, exchange, model, pair, put, read, table

SEA = {"ocean": {"from": "ocean.out", "max_behind": 1}}
CIRCULAR = SEA | {"mean": {"from": "ocean.out", "every": 100, "reduce": "mean"}}


def is_present(run, name):
    return name in [component.name for component in run.status().components]


def deadlock(run, name):
    """The guest asks for a mean, while the ocean waits for it to read a step."""
    ocean, guest = run.link("ocean"), run.guest(name, CIRCULAR)
    put(ocean, 0)
    held = Pending(put, ocean, 10)
    with pytest.raises(gridlink.Deadlock):
        guest.get("mean", guest.next_time("mean"))
    assert isinstance(held.exception(PATIENCE), gridlink.Deadlock)
    return ocean, guest


@pytest.mark.parametrize("name", ["notebook", "viewer"])
def test_a_guest_in_a_cycle_of_waits_gets_deadlock_and_keeps_its_steps(story, name):
    ocean, guest = deadlock(story(model("ocean", puts=True)), name)
    read(guest, 0)
    exchange(ocean, guest, 10, 20)


def test_a_guest_that_is_away_after_a_failed_wait_has_all_of_lost_to_return(story):
    run = story(table("timeouts", lost=600) + model("ocean", puts=True))
    ocean, guest = deadlock(run, "viewer")
    guest.abort()
    held = Pending(put, ocean, 10)
    wait_until(lambda: held.done() or "lost" in [cause.kind for cause in run.status().causes])
    guest = run.guest("viewer", CIRCULAR)
    assert guest.component == "viewer"
    read(guest, 0, 10)


def test_a_guest_that_dies_as_it_attaches_is_dropped_after_lost(story):
    run = story(table("timeouts", lost=3, stalled=900) + model("ocean", puts=True))
    ocean = run.link("ocean")
    spec = guest_spec(run.spec, "notebook", 1, SEA)
    admin._ask(run.folder, m.AttachGuest(1, "notebook", spec), PATIENCE)
    assert is_present(run, "notebook")
    Pending(put, ocean, *range(0, 400, 10)).result()
    assert not is_present(run, "notebook")


def test_a_closed_rank_without_which_no_checkpoint_is_complete_is_named(story):
    run = story(table("timeouts", lost=3) + pair(air={"ranks": 2, "checkpoint_every": 20}))
    ocean, air = run.link("ocean"), run.link("air", 0)
    run.link("air", 1, cells=INDEX[:0]).close()

    def steps():
        for t in range(0, 200, 10):
            t % 20 or air.checkpoint(t)
            exchange(ocean, air, t)

    with blames(gridlink.PeerLost, "air", 1) as caught:
        Pending(steps).result()
    assert "no checkpoint" in str(caught.value)


def test_a_consumer_that_was_refused_and_has_closed_fails_its_producer_s_put(story):
    run = story(model("ocean", puts=True) + model("air", 2, puts=True, reads={"ocean": {}}))
    ocean, ranks = run.link("ocean"), [run.link("air", rank) for rank in range(2)]
    for air in ranks:  # Both own every cell.
        with pytest.raises(gridlink.ConfigError):
            air.get("ocean", 0)
        air.close()
    with pytest.raises(gridlink.ConfigError, match="has no plan"):
        Pending(put, ocean, *range(0, 100, 10)).result()


def test_a_get_counts_as_a_call_of_its_rank(story):
    reads = {"air": {"delivery": "bundled"}}
    run = story(model("ocean", puts=True, reads=reads) + model("air", puts=True))
    ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b2")
    put(air, 0, 10, 20)
    for t in (0, 10):
        put(ocean, t), read(ocean, t, input="air")
    put(ocean, 20)
    waiting = run.guest("viewer", SEA)
    Pending(waiting.get, "ocean", waiting.next_time("ocean"))

    def idle():
        return next((c.idle for c in run.status().causes if c.component == "ocean"), 0)

    wait_until(lambda: idle() > 2)
    began = time.monotonic()
    read(ocean, 20, input="air")
    wait_until(lambda: 0 < idle() <= time.monotonic() - began, 20)


def test_a_guest_with_a_late_rank_may_be_away_for_a_moment(story):
    run = story(table("timeouts", lost=10, stalled=900) + model("ocean", puts=True))
    ocean, first = run.link("ocean"), run.guest("probe", SEA, ranks=2, rank=0)
    held = Pending(put, ocean, 0, 10).still_waits(11)
    first.abort()
    wait_until(
        lambda: "running" not in [r.state for r in run.status().ranks if r.component == "probe"]
    )
    assert is_present(run, "probe") and not held.done()
