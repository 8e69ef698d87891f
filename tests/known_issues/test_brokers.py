"""Open bugs of the brokers' membership."""

from tests.harness import wait_until
from tests.known_issues.verdict import open_bug, promised
from tests.launch.test_name_in_use import namesake, pids, seeded  # noqa: F401


@open_bug("known/30")
def test_a_paused_broker_keeps_its_name_or_says_that_it_has_lost_it(seeded):  # noqa: F811
    wait_until(lambda: "m3" in pids(seeded))
    first = seeded.brokers[3]
    first.pause()
    second = namesake(seeded, "m3")
    wait_until(lambda: not second.alive or pids(seeded).get("m3") == second.pid)
    first.resume()
    promised(not second.alive or first.wait() != 0, "it was displaced, and exited with 0")
