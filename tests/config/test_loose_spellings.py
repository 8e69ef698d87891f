"""Units as people write them are converted as they are meant, or refused."""

import pytest

from gridlink.config.units import conversion, same_units


@pytest.mark.parametrize(
    ("given", "wanted", "factor"),
    [
        ("10⁶ m³ s⁻¹", "m3 s-1", 1e6),
        ("10¹⁵W", "W", 1e15),
        ("10⁶ km²", "m2", 1e12),
        ("10⁻⁵ s⁻¹", "s-1", 1e-5),
        ("kg m-2 3hr-1", "kg m-2 s-1", 1 / 10800),
        ("mm 6h-1", "mm h-1", 1 / 6),
        ("mm 24 h^-1", "mm/h", 1 / 24),
        ("mm 0.5h-1", "mm/3h", 6),
        ("mm/0.5h", "mm/h", 2),
        ("mm per 1.5 hours", "mm/3h", 2),
        ("mmol/m^3 cm/s", "mol/m3 m/s", 1e-5),
        ("K 100m-1", "K/km", 10),
        ("mm/6h", "mm/1day", 4),
        ("mm per 3 hours", "mm/h", 1 / 3),
        ("dyn/cm2", "N/m2", 0.1),
        ("1/100 mm", "mm", 0.01),
        ("10 s-1", "s-1", 10),
        ("m2s-1", "cm2 s-1", 1e4),
        ("kW/m2K", "W/m2K", 1000),
        ("kg/m2 s-1", "kg/m2 day-1", 86400),
        ("kg/(m2 s)", "kg/(m2 day)", 86400),
        ("kg per m2 per s", "kg per m2 per day", 86400),
    ],
)
def test_the_factor_is_the_one_that_is_meant(given, wanted, factor):
    assert conversion(given, wanted) == pytest.approx((factor, 0), rel=1e-12, abs=0)


@pytest.mark.parametrize(
    ("given", "wanted", "reason"),
    [
        ("kg/m2s", "kg/m2day", "brackets"),
        ("g/m2 day", "kg/m2 s", "brackets"),
        ("MJ/m²·d", "J/m^2*s", "brackets"),
        ("kg per m2 s", "kg per m2 h", "brackets"),
        ("W/m2 nm", "W/m2 um", "brackets"),
        ("g/m2 s", "kg/m2 ms", "brackets"),
        ("mm 0.5 h-1", "mm/h", "brackets"),
        ("W/m2 nm/sr", "W/m2 um/sr", "brackets"),
        ("kg 10m-2", "kg m-2", "brackets"),
        ("ppmv", "mg/kg", "ratios of different"),
        ("ug kg-1 s-1", "ppbv/s", "ratios of different"),
    ],
)
def test_what_reads_two_ways_is_refused(given, wanted, reason):
    assert not same_units(given, wanted)
    with pytest.raises(ValueError, match=reason):
        conversion(given, wanted)


@pytest.mark.parametrize(
    "pair",
    [("1.e-3", "psu"), ("ppmv", "umol/mol"), ("ppmv", "1e-6"), ("g/m2 CO2", "g CO2 m-2")],
)
def test_equal_units_are_equal(pair):
    assert same_units(*pair)
