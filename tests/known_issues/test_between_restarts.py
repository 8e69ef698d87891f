"""See one with: python -m tests.simulator --first SEED --trace --harsh --between"""

import pytest

from tests.known_issues.verdict import Shown, open_bug
from tests.simulator import between
from tests.simulator.clock import Breach


@open_bug("between-restarts-under-harsh-faults")
@pytest.mark.parametrize("seed", [7500227, 7500544, 7700091])
def test_a_reader_between_puts_restarts_where_it_should(seed):
    try:
        between.simulate(seed, harsh=True)
    except Breach as breach:
        raise Shown(breach) from breach
