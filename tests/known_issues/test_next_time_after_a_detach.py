"""The holders send a detached rank no cursor, so it begins with a fresh one."""

from tests.known_issues.verdict import open_bug, promised
from tests.runs.stories import pair, put, read


@open_bug("simulator-41400142")
def test_after_a_crash_next_time_is_past_the_reads_of_a_rank_that_has_detached(story):
    run = story(pair())
    ocean, air = run.link("ocean"), run.link("air")
    put(ocean, 0, 10, 20), read(air, 0, 10, 20), air.detach(), air.abort()
    time = run.link("air").next_time("ocean")
    promised(time >= 20, time)
