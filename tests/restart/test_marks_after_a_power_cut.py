"""A power cut takes the cursors, but the horizons bound what can have been read."""

import pytest

from gridlink.client import admin
from tests.support.exchange.early_puts import early  # noqa: F401
from tests.support.mishaps import cut_power
from tests.support.stories import INDEX, globe, pair, put


def after_a_power_cut(story, top="", replay=None, **input):
    air = {"command": "gridlink archive"} if top else {}
    ocean = {"checkpoint_every": 20} | ({"replay": replay} if replay else {})
    run = story(top + pair(ocean, air, max_behind=4, **input), brokers=4)
    ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b2")
    put(ocean, 0, 10), ocean.checkpoint(20), put(ocean, 20, 30)
    if not top:  # The air would be refused if it had read a step that is lost.
        ocean.checkpoint(40)
    assert not any(air.get("ocean", t).repeated for t in range(0, 40, input.get("every", 10)))
    cut_power(run, [ocean, air])
    return run.up()


@pytest.mark.parametrize("input", [{}, {"every": 5, "between": "hold"}], ids=["plain", "between"])
@pytest.mark.parametrize("replay", ["exact", "keep-first"])
def test_the_reads_that_come_again_are_marked_in_every_later_life(story, input, replay):
    run, every = after_a_power_cut(story, replay=replay, **input), input.get("every", 10)
    ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b2")
    assert air.get("ocean", 0).repeated
    air.abort(), put(ocean, 20, 30)
    air = run.link("air", broker="b2")
    assert all(air.get("ocean", t).repeated for t in range(every, 40, every))
    put(ocean, 40)
    assert not air.get("ocean", 40).repeated


def test_after_a_rewind_only_those_before_the_cut_are(story):
    run = after_a_power_cut(story, 'storage.recover = "together"\n')
    assert admin.rewind(run.folder, None)[0] == 20
    put(run.link("ocean", broker="b1"), 20, 30)
    air = run.link("air", broker="b2")
    assert [air.get("ocean", t).repeated for t in (0, 10, 20, 30)] == [True, True, False, False]


@pytest.mark.parametrize(
    "air", [{"lost_reads": "accept"}, {"checkpoint_every": 100}], ids=["reader", "model"]
)
@pytest.mark.parametrize("input", [{}, {"every": 5, "between": "hold"}], ids=["plain", "between"])
def test_they_are_marked_even_if_no_horizons_are_left(story, air, input):
    run = story(pair({"replay": "keep-first"}, air, **input), brokers=4)
    for is_again in False, True, True:
        ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b2")
        put(ocean, 0, 10, 20)
        times = range(0, 30, input.get("every", 10))
        assert {air.get("ocean", t).repeated for t in times} == {is_again}
        cut_power(run, [ocean, air])
        for file in run.dir.glob("data/*/*.horizons"):
            file.unlink()
        run.up()


def test_so_are_those_of_an_initial_file(early):  # noqa: F811
    run, air = early
    assert not any(air.get("ocean", t).repeated for t in (0, 10))
    cut_power(run, [air])
    air = run.up().link("air")
    assert all(air.get("ocean", t).repeated for t in (0, 10))


def test_a_rank_that_no_source_reaches_has_its_reads_marked_too(story):
    air = {"ranks": 2, "checkpoint_every": 40}
    run = story(pair({"checkpoint_every": 40}, air, max_behind=4), brokers=4)

    def marks(*times):
        ocean = run.link("ocean", broker="b1", grid=globe(6, 4, mask=INDEX < 6))
        ranks = [run.link("air", r, broker="b2", cells=INDEX[2 * r :][:2]) for r in (0, 1)]
        found = []
        for t in times:
            put(ocean, t)
            found.append([rank.get("ocean", t).repeated for rank in ranks])
            if t % 40 == 30:
                for link in (ocean, *ranks):
                    link.checkpoint(t + 10)
        assert [rank.has_sources("ocean") for rank in ranks] == [True, False]
        cut_power(run, [ocean, *ranks]), run.up()
        return found

    assert marks(*range(0, 70, 10)) == [[False, False]] * 7
    again = marks(*range(40, 720, 10))
    assert again[:3] == [[True, True]] * 3 and again[-1] == [False, False]


def test_so_has_one_that_was_far_ahead(story):
    air = {"ranks": 2, "checkpoint_every": 40}
    run, times = story(pair({"checkpoint_every": 40}, air), brokers=4), range(0, 200, 10)

    def marks():
        ocean = run.link("ocean", broker="b1", grid=globe(6, 4, mask=INDEX < 6))
        sea, land = (run.link("air", r, broker="b2", cells=INDEX[2 * r :][:2]) for r in (0, 1))
        put(ocean, 0), sea.get("ocean", 0)
        found = [land.get("ocean", t).repeated for t in times]
        assert not land.has_sources("ocean")
        return found, [ocean, sea, land]

    first, links = marks()
    assert not any(first)
    cut_power(run, links), run.up()
    again, _ = marks()
    assert all(again)
