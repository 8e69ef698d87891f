import pytest

from gridlink.config.quantities import model_duration, size, wall_duration
from gridlink.config.units import same_units


@pytest.mark.parametrize(
    "value", [5400, 5400.0, "5400", "5400s", "90min", "1.5h", "1h 30min", " 90 Minutes", "PT1H30M"]
)
def test_spellings_of_one_duration(value):
    assert model_duration(value) == 5400


@pytest.mark.parametrize(
    "value", [True, -1, "-1h", "", "P", "PT", "1,5h", "0.5s", "1e3", float("nan"), float("inf"), []]
)
def test_what_is_no_duration_is_refused(value):
    with pytest.raises(ValueError, match=r"duration|whole number"):
        model_duration(value)


def test_wall_time_may_be_a_fraction_of_a_second():
    assert wall_duration("250ms") == wall_duration(0.25) == 0.25


def test_sizes_are_decimal_or_binary_as_written():
    sizes = [size(text) for text in ("2GiB", "2 GB", "2G", "1.5MiB", 4096)]
    assert sizes == [2 << 30, 2 * 10**9, 2 << 30, 3 << 19, 4096]


@pytest.mark.parametrize(
    "spellings",
    [
        ["m s-1", "m/s", "m.s-1", "m s^-1", "m s**-1", "m s⁻¹", "metres per second"],
        ["kg m-2 s-1", "kg/m2/s", "kg/(m^2 s)", "kg s-1 m-2"],
        ["W m-2", "W/m²", "J m-2 s-1"],
        ["Pa", "N/m2"],
        ["degC", "Celsius", "°C", "degrees_C"],
        ["1", "fraction", "kg kg-1"],
        ["1e-3", "0.001"],
    ],
)
def test_spellings_of_one_unit_are_equal(spellings):
    assert all(same_units(spellings[0], other) for other in spellings)


@pytest.mark.parametrize(
    "pair",
    [
        ("K", "degC"),
        ("m s-1", "ms-1"),
        ("m s-1", "cm s-1"),
        ("Pa", "hPa"),
        ("mm/day", "kg m-2 s-1"),
        ("1", "%"),
        ("1", "1e-3"),
        ("S", "s"),
        ("mW", "MW"),
        ("Mb", "hPa"),
        ("kg/m2/s", "kg/m2 s"),
        ("W m-2 (down", "W m-2 (up"),
    ],
)
def test_different_units_differ(pair):
    assert not same_units(*pair)
