"""Nothing holds back a rank that no source reaches, so nothing bounds what it can have read."""

from tests.support.mishaps import cut_power
from tests.support.stories import INDEX, globe, pair, put
from tests.support.verdict import open_bug, promised


@open_bug("record4/04")
def test_one_that_was_far_ahead_has_all_its_reads_marked_after_a_power_cut(story):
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
    assert all(again[:12])
    promised(all(again), [t for t, is_marked in zip(times, again, strict=True) if not is_marked])
