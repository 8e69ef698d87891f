"""A dot after a unit multiplies, even before a digit."""

import pytest

from gridlink.config.units import conversion, same_units


@pytest.mark.parametrize(
    ("given", "wanted", "factor"),
    [
        ("mm.6h-1", "mm/h", 1 / 6),
        ("kg.m**-2.3hr**-1", "kg m-2 h-1", 1 / 3),
        ("(kg/m2).12h-1", "kg m-2 h-1", 1 / 12),
        ("K.100m-1", "K/m", 0.01),
        ("kg/(m^2.3h)", "kg m-2 h-1", 1 / 3),
        ("m**3.6h-1", "m3/h", 1 / 6),
        ("%.3h-1", "%/h", 1 / 3),
        ("mm/1.5h", "mm/h", 1 / 1.5),
        ("kg PM2.5 h-1", "g PM2.5/h", 1000),
    ],
)
def test_a_dot_after_a_unit_is_no_decimal_point(given, wanted, factor):
    assert conversion(given, wanted) == pytest.approx((factor, 0))


@pytest.mark.parametrize(
    ("given", "wanted"),
    [
        ("kg/(m2.3h)", "kg m-2 h-1"),
        ("m3.6h-1", "m3/h"),
        ("m^1.5s-1", "cm^1.5s-1"),
        ("m^0.5", "cm^0.5"),
        ("kg m-2.5", "kg m-2"),
        ("(m/s)^1.5", "m/s"),
        ("(m/(s))^1.5", "m/s"),
        ("10^2.5 m", "m"),
    ],
)
def test_a_dot_that_may_be_in_a_power_is_not_guessed_at(given, wanted):
    assert not same_units(given, wanted)
    with pytest.raises(ValueError, match=r"must be in both|no one size|not a unit"):
        conversion(given, wanted)


def test_a_broken_power_may_cancel():
    assert same_units("m^0.5 s-1", "m**0.5/s")
    assert same_units("kg m-1.5", "kg/m^1.5")
    assert conversion("m^0.5/s", "m^0.5/h") == (3600, 0)
