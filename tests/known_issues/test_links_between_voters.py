"""The link between the two voters that are not the coordinator is down, and no step crosses it."""

from gridlink import ConfigError
from gridlink.client import admin
from gridlink.wire.sockets import SILENCE
from tests.simulator.clock import sleep
from tests.simulator.scripting import OCEAN, after, play
from tests.support.simulator.coordinator import SEEDS, cut, leader, long_run
from tests.support.verdict import open_bug, outcome, promised


@open_bug("links43/01")
def test_the_coordinator_is_not_drained_while_it_alone_joins_the_other_voters():
    """The simulator's store outlives such a drain, which etcd does not."""
    answers = []

    def story(world):
        after(world, OCEAN, "put", 3)
        boss = leader(world)
        cut(world, *sorted({*SEEDS} - {boss}), SILENCE + 20)
        sleep(SILENCE + 10)
        assert leader(world) == boss
        answers.append(outcome(admin.drain, world.folder, boss, timeout=10))

    play(long_run(), story)
    (answer,) = answers
    assert answer is None or isinstance(answer, ConfigError)
    promised(answer is not None, "the drain was carried out")
