"""See a seed with: python -m tests.simulator --first SEED --trace --chained"""

import pytest

from gridlink.client.putting.closing_put import ClosingPut
from tests.simulator import chains
from tests.simulator.clock import Breach


@pytest.mark.parametrize("seed", range(16))
def test_a_chain_of_jobs_makes_every_read_of_its_last_history(seed):
    chains.simulate(seed)


def test_some_jobs_end_between_two_puts():
    worlds = map(chains.simulate, range(16))
    assert any(end % world.referee.period for world in worlds for end in world.ends)


def test_a_closing_put_for_a_later_time_would_be_noticed(monkeypatch):
    monkeypatch.setattr(ClosingPut, "due_before", lambda it, _: it._output.end + it._output.every)
    with pytest.raises(Breach, match="its job has ended"):
        for seed in range(40):
            chains.simulate(seed)
