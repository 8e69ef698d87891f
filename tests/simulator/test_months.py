import pytest

from tests.simulator import months


@pytest.mark.parametrize("seed", range(8))
def test_periods_in_months_break_no_promise(seed):
    """See one with: python -m tests.simulator --first SEED --trace --months"""
    months.simulate(seed)
