"""Whether two spellings name one unit, and how one unit becomes another. UDUNITS reads them.

It is loaded only to compare two different spellings. Before it sees a text, each word that it
lacks or would misread is replaced. A word whose size nobody knows gets an arbitrary one, so such
words must cancel.
"""

import locale
import math
import re
import threading
import unicodedata
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from functools import lru_cache
from typing import Any

from gridlink.util.c_locale import thread_in_c_locale
from gridlink.util.wording import shown

_NAMES = {
    name: meaning
    for meaning, names in {
        "1": "fraction frac dimensionless unitless",
        "s": "sec",
        "h": "hr",
        "K": "degk deg_k degree_k degrees_k",
        "degC": "celsius degc deg_c degree_c degrees_c degree_celsius degrees_celsius °c",
        "hPa": "mbar",
        "%": "percent",
        "psu": "psu",
        "degree": "deg",
        "dyne": "dyn",
        "year": "yr year",
        "month": "mon month",
        "m3/s": "cumec",
        "0.1": "tenth",
        "0.125": "okta",
    }.items()
    for name in names.split()
}
"""In any case, and with or without a plural's s."""
_SYMBOLS = {
    "mb": "hPa",
    "a": "year",
    "Sv": "sverdrup",
    "mSv": "1e-3 sverdrup",
    "cms": "m3/s",
    "cfs": "ft3/s",
    **{f"{prefix}Wh": f"{prefix}W h" for prefix in ("", *"kMGT")},
}
_UNSURE = re.compile(r"(?i)psu|pp[a-z]+|\w*(years?|months?|yr)|eon")
"""Their size depends on the calendar, or on who is speaking."""
_RESPELT = {
    r"(?i)\b(deg|degrees?) (c|k|celsius|kelvin)\b": r"degree_\2",
    r"^\(0 ?- ?1\)$": "1",
    r"(?<=\d)\.(?=[eE][-+]?\d)": "",
    r"\bWm(?=\W*-2)": "W m",
    r"\s*(\*\*|\^)\s*": "^",
    r"\s*[*·]\s*|\s*\.\s*(?=[^\W\d]|\()": " ",
    r"([^\W\d]|[)%°])\.(?=\d)": r"\1 ",  # `mm.6h-1` has no 0.6
    # Nor has `m^2.6h`, but `m^1.5s-1` may have a power of 1.5.
    r"((?:\^[-+]?|(?:[^\W\d]|\))-)[1-9]\d*)\.(?![27]?5\D)(?=\d+[^\W\d])": r"\1 ",
    r"^(?=/|per\s)": "1 ",
    r"\s+": " ",
}
_WORD = re.compile(r"\d[eE][-+]?\d|(?P<word>(?:[^\W\d]|[%°])+)")
_RATIOS = {
    "mass": r"\b(?:[kmuμnp]?g|kg[A-Za-z]+|[a-z]*grams?)(?![A-Za-z])",
    "moles": r"\b[a-z]*mol(?:es?)?(?![A-Za-z])",
    "volume": r"(?:m|met[er]+s?)\W*3|\b(?:[mμu]?[lL]|lit[er]+s?)(?![A-Za-z])|m(?=\W+m\W*\)\W*3)",
}
_PARTS = {r"(?i)\bpp[mbtq]v": {"volume", "moles"}, r"(?i)\bpp[mbtq][mw]": {"mass"}}
"""Ratios in one word. In a gas, those of volume and of moles are equal."""
_PERIOD = r"(?:s|sec(?:ond)?s?|min(?:ute)?s?|h|hrs?|hours?|d|days?|months?|yr|years?|a)"
_RATES = "W", "W m-1", "W m-2", "W m-3", "W kg-1", "N", "N m-2", "m3 s-1"
"""Those that may be written with no period: of energy, of momentum, and in sverdrups."""
_NAME = r"(?:[^\W\d]|[%°])++"
_NUMBER = r"\d++(?:\.\d+)?+"
_BROKEN_POWER = re.compile(rf"({_NAME}|\([^()]*\)|{_NUMBER}(?=\^))\^?(?:(-)|\+)?(\d+\.\d+)")
"""As in `m^0.5` or `m2.3h`, whose dot may be a product. The library has only whole powers."""
_FACTOR = rf"(?:{_NAME}|{_NUMBER}(?:e[-+]?\d+)?+|\([^()]*\))(?!\^?-\d)(?:\^?{_NUMBER})?+"
_COUNT = r"(?:\d*\.)?\d+"
_SPEED = rf"(?<= )(?:[ck]?m|(?:centi)?met[er]+s?)/{_PERIOD}\b"
_GROUPED = {
    rf"(?<=[^/(] )(\d*\.\d+)-?({_NAME})(?=\^?-1\b)": r"(\1 \2)",
    rf"(?<=[^/(] )(\d+)[ -]?({_NAME})(?=\^?-1\b)": r"(\1 \2)",
    rf"^(?!\d+ ?/)(.*(?:/|\bper ) ?)({_COUNT})[ -]?({_PERIOD})\b(?![-^])": r"\1(\2 \3)",
}
"""`mm 3h-1` and `mm/3h` are for each three hours. UDUNITS would take the 3 by itself."""
_LOOSELY = {
    rf"(/|\bper ) ?({_FACTOR}(?:[ -]?(?!per\b|{_SPEED}){_FACTOR})+)": r"\1(\2)",
    rf"(^{_COUNT}|(?<=[^/(] ){_COUNT} ?)({_NAME})(?=\^?-\d)": r"(\1 \2)",
}
"""What a person may mean, though UDUNITS does not: `kg/m2s` as `kg/(m2 s)`.

A speed is a factor of its own, as in `mol/m3 m/s`.
"""


_LOCALE_LOCK = threading.RLock()


@lru_cache(1024)
def same_units(one: str, other: str) -> bool:
    """True for `m s-1` and `m/s`, or `Pa` and `N m^-2`. False for `K` and `degC`.

    Ratios of mass, of moles and of volume differ from each other, though each may be called `1`.
    """
    if one.split() == other.split():
        return True
    ours, theirs = _unit(one), _unit(other)
    if ours is None or theirs is None or _ratios_differ(one, other):
        return False
    if _is_logarithm(ours) or _is_logarithm(theirs):
        return bool(ours == theirs)
    line = _line(ours, theirs)
    alike = line == (1, 0) and _has_angle(ours) == _has_angle(theirs)
    return alike and not _reads_two_ways(one, other, 1)


def clarifies(old: str, new: str) -> bool:
    """Whether `new` says what `old` may have meant, as `kg/(m2 s)` does for `kg/m2s`."""
    if not (old.strip() and new.strip()):
        return False
    meant = _unit(new)
    readings = _unit(old), _unit(_loosely(old))
    alike = meant is not None and any(
        each is not None and _line(each, meant) == (1, 0) and _has_angle(each) == _has_angle(meant)
        for each in readings
    )
    return alike and not _ratios_differ(old, new)


def conversion(given: str, wanted: str) -> tuple[float, float]:
    """The factor and then the offset. Raises ValueError with the reason that there are none."""
    ours, theirs = _unit(given), _unit(wanted)
    for text, unit in ((given, ours), (wanted, theirs)):
        if unit is None:
            raise ValueError(f"{shown(text)} is not a unit that can be converted")
    if _is_logarithm(ours) or _is_logarithm(theirs):
        raise ValueError("a logarithm is not converted")
    line = _line(ours, theirs)
    if line is None and (power := _broken_power(given, wanted)):
        raise ValueError(f"{shown(power)} must be in both; if its dot is a product, write a space")
    if line is None or line[0] <= 0:
        reciprocal = ours.is_convertible(theirs) and line is None
        raise ValueError("they are reciprocals" if reciprocal else "they measure different things")
    if _ratios_differ(given, wanted):
        raise ValueError("they are ratios of different things")
    doubted = _line(_unit(given, doubting=True), _unit(wanted, doubting=True))
    if doubted is None or not math.isclose(doubted[0], line[0]):
        words = (_respelt(word) for text in (given, wanted) for word in _words(text))
        unsure = (word for word in words if _UNSURE.fullmatch(word) or not _is_known(word))
        word = next(unsure, None) or _broken_power(given, wanted)
        raise ValueError(f"{shown(word)} has no one size")
    if _reads_two_ways(given, wanted, line[0]):
        raise ValueError('it is unclear what divides, without brackets as in "kg/(m2 s)"')
    if _has_angle(ours) != _has_angle(theirs) and (line[0] != 1 or ours.is_dimensionless()):
        raise ValueError("only one of them has an angle")
    if ours.is_dimensionless() and not _has_angle(ours) and not _are_plain_ratios(given, wanted):
        raise ValueError("numbers with no dimension are scaled in more than one way")
    return line


def has_offset(units: str) -> bool:
    """Whether 0 is not nothing, as in `degC`."""
    unit = _unit(units)
    return unit is not None and "@" in unit.definition


def step_of(units: str) -> str:
    """The units of a difference between two such temperatures: `K` for `degC`."""
    with _udunits():
        return str(_unit(units).definition.partition(" @")[0])


def measures(units: str, *kinds: str) -> bool:
    """Whether the units differ from one of these by no more than a factor."""
    unit = _unit(units)
    if unit is None or _is_logarithm(unit) or not all(map(_is_known, map(_respelt, _words(units)))):
        return False
    return any(_line(unit, _unit(kind)) for kind in kinds)


@lru_cache(1024)
def is_rate(units: str) -> bool:
    """Whether the units are so much for each second, day or other period."""
    below = rf"(?:/|\bper )\s*(?:\([^()]*?)?\b{_PERIOD}\b|(?<![A-Za-z]){_PERIOD}\^?-\d"
    return re.search(below, _tidy(units)) is not None or measures(units, *_RATES)


def _broken_power(*units: str) -> str:
    """The first that only one of the two has, if any."""
    ours, theirs = ({m[0] for m in _BROKEN_POWER.finditer(_tidy(text))} for text in units)
    return min(ours ^ theirs, default="")


def _reads_two_ways(given: str, wanted: str, factor: float) -> bool:
    """Whether a loose reading of both has another factor, and not through an unknown word."""
    loose = [_loosely(text) for text in (given, wanted)]
    line, doubted = (_line(*(_unit(text, doubt) for text in loose)) for doubt in (False, True))
    if line is None or doubted is None:
        return False
    return math.isclose(line[0], doubted[0]) and not math.isclose(line[0], factor)


def _loosely(units: str) -> str:
    return _rewritten(_rewritten(_tidy(units), _GROUPED), _LOOSELY)


def _line(ours: Any, theirs: Any) -> tuple[float, float] | None:
    """None unless they have one dimension."""
    with _udunits():
        try:
            quotient = ours / theirs
        except (ValueError, TypeError):
            return None
        if not quotient.is_dimensionless():
            return None
        factor, offset = quotient.convert(1.0, "1"), ours.convert(0.0, theirs)
    return (_rounded(factor), _rounded(offset)) if math.isfinite(factor + offset) else None


def _rounded(number: float) -> float:
    """Without the library's own rounding errors, so that 1000 is 1000 on every machine."""
    for short in (float(f"{number:.9g}"), number and 1 / float(f"{1 / number:.9g}")):
        if math.isclose(short, number, rel_tol=1e-14):
            return short
    return number


@lru_cache(1024)
def _unit(units: str, doubting: bool = False) -> Any:
    """None if the library cannot read it. With `doubting`, unsure words have other sizes."""

    def arbitrary(word: str) -> float:
        return 1.1 + zlib.crc32(f"{word}{doubting}".encode()) / 2**32

    def hide(power: re.Match[str]) -> str:
        base, minus, exponent = power.groups()
        return f"({arbitrary(_respelt(base) + exponent) ** (-1 if minus else 1)})"

    def replace(match: re.Match[str]) -> str:
        if match["word"] in (None, "per"):
            return match[0]
        word, gap = _respelt(match[0]), " " * match.string[: match.start()][-1:].isdigit()
        size = arbitrary(word)
        if not _is_known(word):
            return f"{gap}({size})"
        scale = f"{size} " if doubting and _UNSURE.fullmatch(word) else ""
        return f"{gap}({scale}{'1e-3' if word == 'psu' else word})"

    text = _BROKEN_POWER.sub(hide, _rewritten(_tidy(units), _GROUPED))
    if re.search(r"@|\b(since|after|from|ref?)\b|[)^][-+]?\d+\.\d", text):
        return None
    unit = _read(_WORD.sub(replace, text) or "1")
    if unit is not None and unit.is_convertible("K") and "@" not in unit.definition:
        parts = (_read(_respelt(word)) for word in _words(units))
        if any(part is not None and "@" in part.definition for part in parts):
            return None  # The library would take tenths of a degree Celsius for tenths of a kelvin.
    return unit


@contextmanager
def _udunits() -> Iterator[Any]:
    """The library heeds the locale, which may have a decimal comma, or a dotless `i` for `I`.

    Its import also looks at the process's, and fails for some.
    """
    with _LOCALE_LOCK, thread_in_c_locale():
        before = locale.setlocale(locale.LC_NUMERIC)
        try:
            locale.setlocale(locale.LC_NUMERIC, "C")
            import cf_units

            with cf_units.suppress_errors():
                yield cf_units
        finally:
            locale.setlocale(locale.LC_NUMERIC, before)


def _read(text: str) -> Any:
    with _udunits() as cf_units:
        try:
            unit = cf_units.Unit(text)
        except ValueError:
            return None
    return None if unit.is_unknown() or unit.is_no_unit() else unit


@lru_cache(1024)
def _is_known(word: str) -> bool:
    return word == "psu" or _read(word) is not None


def _tidy(units: str) -> str:
    text = re.sub(r"(?<=\d)\s*(?=[⁺⁻⁰¹²³⁴-⁹])", "^", units)  # or 10⁶ would become 106
    text = " ".join(unicodedata.normalize("NFKC", text).replace("−", "-").split())
    return _rewritten(text, _RESPELT)


def _rewritten(text: str, rules: dict[str, str]) -> str:
    for pattern, spelling in rules.items():
        text = re.sub(pattern, spelling, text)
    return text


def _words(units: str) -> list[str]:
    return [word for word in _WORD.findall(_tidy(units)) if word not in ("", "per")]


def _respelt(word: str) -> str:
    name = word.lower()
    return _SYMBOLS.get(word) or _NAMES.get(name) or _NAMES.get(name.removesuffix("s"), word)


def _is_logarithm(unit: Any) -> bool:
    return "(re " in unit.definition


def _has_angle(unit: Any) -> bool:
    return "rad" in unit.definition


def _ratios(units: str) -> set[str]:
    """What the units, as they are written, divide by itself."""
    text = _tidy(units)
    written = {kind for kind, word in _RATIOS.items() if len(re.findall(word, text)) > 1}
    return written.union(*(kinds for word, kinds in _PARTS.items() if re.search(word, text)))


def _ratios_differ(one: str, other: str) -> bool:
    ours, theirs = _ratios(one), _ratios(other)
    return bool(ours and theirs and not ours & theirs)


def _are_plain_ratios(*pair: str) -> bool:
    """Percent and one, or two ratios of mass."""
    kinds = [_ratios(units) for units in pair]
    if kinds not in ([set(), set()], [{"mass"}, {"mass"}]):
        return False
    plain = ("g/kg", "kg/kg") if kinds[0] else ("%", "1")
    return all(any(same_units(units, each) for each in plain) for units in pair)
