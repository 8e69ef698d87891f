"""Every step that is put after `attach` has returned is kept for the guest."""

import pytest

import gridlink
from gridlink.client import join
from tests.support.stories import INDEX, globe, model, put, read

OCEAN = {"ocean": {"from": "ocean.out"}}


def test_a_guest_gets_the_steps_that_are_put_beside_a_paused_broker(story):
    run = story(model("ocean", puts=True), brokers=6)
    ocean = run.link("ocean", broker="b5")
    put(ocean, 0, 10)
    run.guest("earlier", OCEAN).close()
    run.pause_broker("b5")
    guest = run.guest("notebook", OCEAN)
    put(ocean, 20, 30, 40)
    run.resume_broker("b5")
    assert guest.next_time("ocean") == 20
    read(guest, 20, 30, 40)


def test_an_attach_names_the_shard_that_cannot_be_told_of_it(story, monkeypatch):
    monkeypatch.setattr(join, "_START_PATIENCE", 0)
    run = story(model("ocean", puts=True) + "[timeouts]\nlost = 8\n", brokers=6)
    put(run.link("ocean", broker="b5"), 0)
    monkeypatch.setenv("GRIDLINK_BROKER", next(iter({"b0", "b1", "b2"} - {*run.holders("ocean")})))
    for holder in run.holders("ocean"):
        run.pause_broker(holder)
    with pytest.raises(gridlink.PeerLost, match="shard b5, which may put for this guest"):
        run.guest("notebook", OCEAN)


def test_a_guest_s_rank_over_land_begins_where_its_other_rank_does(story):
    run = story(model("ocean", puts=True))
    ocean = run.link("ocean", grid=globe(6, 4, INDEX >= 12))
    put(ocean, *range(0, 200, 10))
    land, sea = (
        run.guest("archiver", OCEAN, cells=cells, rank=rank, ranks=2)
        for rank, cells in enumerate((INDEX[:2], INDEX[2:]))
    )
    put(ocean, 200, 210)
    assert sea.next_time("ocean") == 200
    read(sea, 200, 210, cells=INDEX[2:])
    assert land.next_time("ocean") == 200
    assert land.get("ocean", 200)["x"].mask.all()
    heir = run.guest("archiver", OCEAN, cells=INDEX[:2], rank=0, ranks=2)
    assert heir.next_time("ocean") == 210
