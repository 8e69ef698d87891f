import pytest

from tests.simulator import between


@pytest.mark.parametrize("seed", range(24))
def test_reads_between_puts_break_no_promise(seed):
    """See one with: python -m tests.simulator --first SEED --trace --between"""
    between.simulate(seed)
