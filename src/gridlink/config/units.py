"""Whether two spellings name the same unit. Gridlink compares units and never converts them."""

import re
import unicodedata
from collections import Counter
from functools import lru_cache

_SYNONYMS = {
    synonym: meaning
    for meaning, synonyms in {
        "1": "fraction dimensionless unitless",
        "m": "meter metre",
        "s": "sec second",
        "h": "hr hour",
        "d": "day",
        "g": "gram",
        "kg": "kilogram",
        "K": "kelvin degk deg_k degree_k degrees_k",
        "degC": "celsius degc deg_c degree_c degrees_c degree_celsius degrees_celsius °c",
        "N": "newton",
        "Pa": "pascal",
        "J": "joule",
        "W": "watt",
        "mol": "mole",
        "hPa": "mbar millibar",
        "%": "percent",
        "psu": "psu",
    }.items()
    for synonym in synonyms.split()
}
_DERIVED = {"1": "", "mb": "hPa", "N": "kg m s-2", "Pa": "N m-2", "J": "N m", "W": "J s-1"}
_FACTOR = re.compile(
    r"[\s.*·]*(?P<divide>/|per\s)?\s*"
    r"(?:(?P<number>\d+(?:\.\d+)?(?:e[-+]?\d+)?)|(?P<symbol>(?:[^\W\d]|[%°])+)|\((?P<group>[^()]+)\))"
    r"(?:(?:\^|\*\*)?(?P<power>[-+]?\d{1,2}))?"
)


@lru_cache(1024)
def same_units(one: str, other: str) -> bool:
    """True for `m s-1` and `m/s`, or `Pa` and `N m^-2`. False for `K` and `degC`."""
    try:
        return _powers(one) == _powers(other)
    except ValueError:
        return one.split() == other.split()


def _powers(units: str) -> dict[str, int]:
    """The exponent of each symbol that is not a product of others."""
    text = unicodedata.normalize("NFKC", units).replace("−", "-").strip()
    powers: Counter[str] = Counter()
    while text:
        factor = _FACTOR.match(text)
        if not factor:
            raise ValueError(units)
        text = text[factor.end() :]
        exponent = int(factor["power"] or 1) * (-1 if factor["divide"] else 1)
        if factor["group"]:
            inner = _powers(factor["group"])
        else:
            symbol = factor["symbol"] or f"{float(factor['number']):.15g}"
            word = symbol.lower()
            symbol = _SYNONYMS.get(word) or _SYNONYMS.get(word.removesuffix("s"), symbol)
            inner = _powers(_DERIVED[symbol]) if symbol in _DERIVED else {symbol: 1}
        powers.update({name: power * exponent for name, power in inner.items()})
    return {name: power for name, power in powers.items() if power}
