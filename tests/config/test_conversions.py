"""Which units are converted, which expressions are taken, and what `check` says of both."""

import subprocess
import sys

import pytest

from gridlink import ConfigError
from gridlink.config.description import describe
from gridlink.config.runfile import parse
from gridlink.config.units import same_units
from tests.support.meanings import run_file

OUTPUT = """
fields = { t = "degC", t2 = "Celsius", k = "K", u = "m s-1", v = "m/s", rho = "kg m-3", 2t = "K", \
rain = "kg m-2 s-1", bare = {}, a-b = "m", in = "m", dt = { units = "K", difference = true }, \
q = { units = "m3 s-1", extensive = true }, deep = { levels = 3 }, deeper = { levels = 4 } }
"""


def field(output, keys, more=""):
    run = parse(run_file(output, one=f"fields.x = {{ {keys} }}\n{more}"))
    return run.components["b"].inputs["one"].fields["x"]


def converted(given, wanted, more=""):
    found = field(f'fields = {{ x = "{given}", y = "{given}" }}', f'units = "{wanted}"', more)
    return found.conversion and (found.conversion.factor, found.conversion.offset)


@pytest.mark.parametrize(
    ("given", "wanted", "line"),
    [
        ("K", "degrees C", (1, -273.15)),
        ("degC", "degF", (1.8, 32)),
        ("Pa", "mb", (0.01, 0)),
        ("mm/day", "m s-1", (1 / 86_400_000, 0)),
        ("%", "1", (0.01, 0)),
        ("kg kg-1", "g/kg", (1000, 0)),
        ("Sv", "m3 s-1", (1e6, 0)),
        ("mm/yr", "m year-1", (0.001, 0)),
        ("kgC m-2 s-1", "kgC/m2/day", (86400, 0)),
        ("rad", "degrees", pytest.approx((57.29577951308232, 0), rel=1e-15)),
    ],
)
def test_a_factor_and_an_offset_are_found(given, wanted, line):
    assert converted(given, wanted) == line


@pytest.mark.parametrize(
    "pair",
    [
        *[("mb", "hPa"), ("psu", "1e-3"), ("1e-3", "g/kg"), ("degree", "degrees"), ("Hz", "/s")],
        *[("deg C", "degC"), ("degrees K", "K"), ("kgC m-2", "kgC/m2"), ("m2s-2", "J.kg-1")],
    ],
)
def test_spellings_of_one_unit_need_no_conversion(pair):
    assert same_units(*pair) and not converted(*pair)


@pytest.mark.parametrize(
    ("given", "wanted", "reason"),
    [
        ("m", "m-1", "reciprocals"),
        ("dBZ", "mm6 m-3", "logarithm"),
        ("mm/month", "mm/day", '"month"'),
        ("m/a", "m/s", '"year"'),
        ("1", "1e-3", "no dimension"),
        ("ppt", "1e-3", '"ppt"'),
        ("psu m s-1", "m s-1", '"psu"'),
        ("g/kg", "1", "no dimension"),
        ("g/kg", "mol/mol", "ratios of different"),
        ("degree", "1", "angle"),
        ("0.1 degC", "K", "not a unit"),
        ("days since 2000-01-01", "s", "not a unit"),
        ("gC m-2", "kgC m-2", '"gC"'),
        ("mm/day", "kg m-2 s-1", "different things"),
    ],
)
def test_what_would_be_converted_wrongly_is_refused(given, wanted, reason):
    with pytest.raises(ConfigError, match=f"{reason}.*expr"):
        converted(given, wanted)


@pytest.mark.parametrize(
    "setting",
    [
        'reduce = "sum"',
        'normalize = "cell"',
        "budget = true",
        'fields.y = {}\nvectors = ["x", "y"]',
    ],
)
def test_an_offset_goes_only_with_a_mean(setting):
    with pytest.raises(ConfigError, match=r'offset.*expr = "x - 273.15"'):
        converted("K", "degC", setting)
    assert converted("Pa", "hPa", setting) == (0.01, 0)


def test_a_difference_takes_no_offset():
    for found in (
        field('fields.x = { units = "K", difference = true }', 'units = "degF"', 'reduce = "sum"'),
        field('fields.x = "K"', 'units = "degF", difference = true'),
    ):
        assert (found.conversion.factor, found.conversion.offset) == (1.8, 0)


@pytest.mark.parametrize(
    "text",
    [
        *["sqrt(u**2 + v**2) - u", "rho * u + rain", "rain - 2.5e6 * k", "2t - k", "-in", "u**-2"],
        *["10 * (t - t2)", "(t + 273.15)**4", "t + dt", "t - t2 + dt", "max(t, t2, -1.8)"],
        *["bare + k", "deep * k", "min(q, 0)"],
    ],
)
def test_sound_expressions_are_taken(text):
    assert field(OUTPUT, f'expr = "{text}"').derived


@pytest.mark.parametrize(
    ("text", "words"),
    [
        ("(k)", "only a field's name"),
        ("1 + 2", "must use a field"),
        ("t - k", "degC"),
        ("max(u, rain)", "so that they agree"),
        ("u*u + v", "so that they agree"),
        ("0.5 * t", "cannot be multiplied"),
        ("max(t, 0)**2", "cannot be multiplied"),
        ("(t + dt) / u", "cannot be multiplied"),
        ("u**0.5", "whole number"),
        ("u**v", "whole number"),
        ("u**99", "whole number"),
        ("u^2", "cannot have"),
        ("u // 2", "not complete"),
        ("u +", "not complete"),
        ("(u, v)", "take one value"),
        ("min(u)", "two or more"),
        ("exp(u)", "not a function"),
        ("open('x')", "not a function"),
        ("u.real", "cannot have"),
        ("rian * 2", 'Did you mean "rain"'),
        ("2 * a-b", "hyphen"),
        ("deep + deeper", "same levels"),
        ("q * q", "extensive = true or false"),
        ("1e999 * u", "too large"),
        ("+".join(["u"] * 200), "at most 256"),
        ("-" * 100 + "u", "48 operations deep"),
    ],
)
def test_unsound_expressions_are_refused(text, words):
    with pytest.raises(ConfigError, match=f"fields.x.expr: .*{words}"):
        field(OUTPUT, f'expr = "{text}"')


def test_an_expression_of_totals_is_a_total_if_it_grows_with_the_cell():
    texts = {"q * rho": True, "q / 2 - q": True, "max(q, 0)": True, "q / q": False}
    assert {t: field(OUTPUT, f'expr = "{t}"').derived.extensive for t in texts} == texts


def test_check_prints_every_setting_that_changes_a_value():
    keys = """
        normalize = "cell"
        fill = "nearest"
        strays = "nearest"
        strays_within = "100km"
        areas = "model"
        vectors = ["u", "v"]
        fields.u = { units = "km/h" }
        fields.v = { units = "km/h" }
        fields.w = { expr = "rain * 2", units = "m", fill = 0, weight_by = "bare" }
        fields.k = { method = "bilinear" }
    """
    said = describe(parse(run_file(OUTPUT, one=keys, two='fields.k = { units = "degC" }')))
    for words in (
        "normalize cell, fill nearest, strays nearest within 100km, areas model",
        "u: m s-1 to km/h with factor 3.6 and offset 0",
        "w = rain * 2 [m], conservative, weighted by bare, fill 0.0",
        "k: bilinear",
        "vectors (u, v)",
        "k: K to degC with factor 1 and offset -273.15",
    ):
        assert words in said


def test_like_spellings_do_not_load_the_library():
    text = run_file('fields = { x = "K", c = "%" }', one='fields.x = { units = "K" }')
    script = f"""if True:
        import sys, gridlink.client.join
        from gridlink.config.measures import is_amount, whole_in
        from gridlink.config.runfile import parse
        parse({text!r}), whole_in("%"), whole_in("1"), is_amount("kg m-2 s-1")
        assert "cf_units" not in sys.modules
    """
    subprocess.run([sys.executable, "-c", script], check=True)
