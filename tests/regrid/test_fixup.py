import math

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from gridlink import OutOfRange
from gridlink.regrid import fixup


@given(st.lists(st.floats(-1e300, 1e300)), st.integers(1, 5))
def test_a_sum_is_exact_however_it_is_split(terms, ranks):
    parts = [fixup.exact_sum(np.array(terms[rank::ranks])) for rank in range(ranks)]
    assert fixup.rounded(parts) == math.fsum(terms)


def measured(values, areas):
    return [fixup.rounded([part]) for part in fixup.integrals(np.array(values), np.array(areas))]


@pytest.mark.parametrize(
    ("rule", "expected"), [("add", [3.5, -0.5]), ("scale", [4.5, -1.5]), ("scale by sign", [6, -3])]
)
def test_the_integral_becomes_the_wanted_one(rule, expected):
    values, areas = [3.0, -1.0, np.nan], [2.0, 2.0, 0.0]
    fixed = fixup.fixed(np.array(values), rule, measured(values, areas), [12, -6], sum(areas))
    assert fixed[:2].tolist() == expected


@pytest.mark.parametrize(
    ("values", "words"), [([0.1, 0.2, -0.3], "too near 0"), ([1, 1, np.nan], "not a finite")]
)
def test_an_integral_that_cannot_be_scaled_is_refused(values, words):
    with pytest.raises(OutOfRange, match=words):
        fixup.fixed(np.array(values), "scale", measured(values, [1.0] * 3), [1, 0], 3)
