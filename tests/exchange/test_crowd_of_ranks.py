"""The ranks of a large run leave the seeds alone while their own brokers answer."""

from types import SimpleNamespace

from gridlink.client.net.bootstrap import BootstrapConnections
from gridlink.config.spec import ComponentSpec, RunSpec

PATIENCE = 240


def dials(ranks, broker_answers):
    """The ticks at which a rank that hears nothing from the coordinator dials a broker."""
    lines, ticks = [], []

    def dial(address, handler):
        lines.append(SimpleNamespace(closed=False, unanswered=0, send=id, close=list))
        return lines[-1]

    run = RunSpec(components={"ocean": ComponentSpec(ranks=ranks)})
    directory = SimpleNamespace(manifest=SimpleNamespace(run=run), address="seed{}:1".format)
    bootstrap = BootstrapConnections(SimpleNamespace(dial=dial), directory, None, PATIENCE)
    for tick in range(1, PATIENCE):
        if bootstrap.are_too_few(tick, ping=tick % 4 == 0):
            bootstrap.add()
            ticks.append(tick)
        if broker_answers:
            lines[0].unanswered = 0
    return ticks


def test_one_of_ten_thousand_ranks_asks_elsewhere_only_once_before_it_gives_up():
    assert dials(10_000, broker_answers=True) == [1, 192]


def test_one_of_ten_thousand_ranks_soon_leaves_a_frozen_broker():
    assert dials(10_000, broker_answers=False)[:2] == [1, 8]


def test_a_rank_of_a_small_run_keeps_asking_elsewhere():
    assert dials(100, broker_answers=True)[:4] == [1, 8, 16, 24]
