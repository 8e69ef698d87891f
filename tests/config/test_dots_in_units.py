"""A dot after a unit multiplies, even before a digit."""

import pytest

from gridlink.config.units import conversion


@pytest.mark.parametrize(
    ("given", "wanted", "factor"),
    [
        ("mm.6h-1", "mm/h", 1 / 6),
        ("kg.m**-2.3hr**-1", "kg m-2 h-1", 1 / 3),
        ("(kg/m2).12h-1", "kg m-2 h-1", 1 / 12),
        ("K.100m-1", "K/m", 0.01),
        ("mm/1.5h", "mm/h", 1 / 1.5),
        ("kg PM2.5 h-1", "g PM2.5/h", 1000),
    ],
)
def test_a_dot_after_a_unit_is_no_decimal_point(given, wanted, factor):
    assert conversion(given, wanted) == pytest.approx((factor, 0))
