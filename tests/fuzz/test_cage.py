"""The cage itself must notice each way in which a case can end its process."""

import os

import pytest

from tests.fuzz.cage import fuzz


@pytest.mark.parametrize("status", [0, 1])
def test_a_case_that_exits_is_a_fault(status):
    outcomes, faults = fuzz(lambda _: lambda _: os._exit(status), [7])
    assert not outcomes and faults == {7: f"ended by {status}"}
