"""Durations, sizes and dates as people write them. Each parser raises ValueError with a remedy."""

import datetime
import re
from fractions import Fraction

from msgspec import convert

from gridlink.config.spec import METHOD_PATTERN, METHODS
from gridlink.config.times.calendars import WITHOUT_YEAR_0, parts_of, time_at
from gridlink.config.times.periods import LONGEST, MOST_MONTHS, Interval, Months, Origin
from gridlink.util.wording import shown, suggestion

_SECONDS = {
    spelling: seconds
    for spellings, seconds in [
        ("ms", Fraction(1, 1000)),
        ("s sec secs second seconds", Fraction(1)),
        ("min mins minute minutes", Fraction(60)),
        ("h hr hrs hour hours", Fraction(3600)),
        ("d day days", Fraction(86400)),
        ("w week weeks", Fraction(7 * 86400)),
    ]
    for spelling in spellings.split()
}
_NUMBER = r"\d{1,20}(?:\.\d{1,9})?"
_TERM = rf"({_NUMBER})\s*([a-z]+)\s*"
_ISO = (
    rf"p(?:({_NUMBER})w)?(?:({_NUMBER})d)?(?:t(?:({_NUMBER})h)?(?:({_NUMBER})m)?(?:({_NUMBER})s)?)?"
)
_HOW = 'Give seconds, or text such as "30min", "1h", "1d" or "PT30M".'
_YEARS_AND_MONTHS = (
    rf"(?:({_NUMBER})\s*(?:y|yrs?|years?)\s*)?(?:({_NUMBER})\s*(?:mo|mon|months?))?",
    rf"p(?:({_NUMBER})y)?(?:({_NUMBER})m)?",
)


def origin_of(start: str, calendar: str) -> Origin | None:
    """`start` is as `date` gives it, or empty."""
    if not start:
        return None
    year, month, day = map(int, start.split()[0].split("-"))
    return convert((calendar, 12 * year + month - 1, day), Origin)


def interval(value: object, origin: Origin | None) -> Interval:
    """A duration that may be in months or years."""
    text = str(value).strip().lower()
    match = next(filter(None, (re.fullmatch(form, text) for form in _YEARS_AND_MONTHS)), None)
    if not (match and match.lastindex):
        return model_duration(value)
    months = 12 * Fraction(match[1] or 0) + Fraction(match[2] or 0)
    if months.denominator != 1 or months > MOST_MONTHS:
        raise ValueError(f"{shown(value)} must be a whole number of months, up to {MOST_MONTHS:,}.")
    if origin is None:
        raise ValueError(
            f'{shown(value)} needs a date to count from. Set start under [run], as "2000-01-01".'
        )
    return Months(int(months), origin) if months else 0


def model_duration(value: object) -> int:
    seconds = _seconds(value)
    if seconds.denominator != 1:
        raise ValueError(f"{shown(value)} is not a whole number of seconds, as model time must be.")
    return int(seconds)


def model_time(value: object, start: str, calendar: str) -> int:
    """Seconds since `start`, for a duration or a date."""
    if not re.match(r"\s*\d{4,7}[-/]\d", str(value)):
        return 0 + interval(value, origin_of(start, calendar))
    if not start:
        raise ValueError(f"{shown(value)} is a date, and the run has no `start`. Give a duration.")
    if (since := time_at(start, calendar, parts_of(date(value, calendar)))) < 0:
        raise ValueError(f"{shown(value)} is before the run's start, {start}.")
    return model_duration(since)


def wall_duration(value: object) -> float:
    return float(_seconds(value))


def _seconds(value: object) -> Fraction:
    if isinstance(value, datetime.timedelta):
        value = value.total_seconds()
    if isinstance(value, str):
        value = _read_duration(value)
    if isinstance(value, bool) or not isinstance(value, int | float | Fraction):
        raise ValueError(f"{shown(value)} is not a duration. {_HOW}")
    if not 0 <= value <= LONGEST:
        raise ValueError(f"a duration must be between 0 and {LONGEST} seconds.")
    return Fraction(value)


def _read_duration(original: str) -> Fraction:
    text = original.strip().lower()
    if re.fullmatch(_NUMBER, text):
        return Fraction(text)
    if (iso := re.fullmatch(_ISO, text)) and iso.lastindex:
        parts = zip(iso.groups(), ("w", "d", "h", "min", "s"), strict=True)
        terms = [(number, unit) for number, unit in parts if number]
    else:
        terms = re.findall(_TERM, text) if re.fullmatch(f"(?:{_TERM})+", text) else []
    if terms and all(unit in _SECONDS for _, unit in terms):
        return sum((Fraction(number) * _SECONDS[unit] for number, unit in terms), Fraction())
    if any(unit == "m" for _, unit in terms):
        raise ValueError(f'in {shown(original)}, "m" may be minutes or months. Write "min".')
    if re.fullmatch(r"p\d+[ym].*|\d+\s*(mo|y)[a-z]*", text):
        raise ValueError(f"{shown(original)} has no fixed length. Give it in days.")
    if text.startswith("-"):
        raise ValueError(f"{shown(original)} is negative, and a duration cannot be.")
    raise ValueError(f"{shown(original)} is not a duration. {_HOW}")


def duration_text(seconds: Interval) -> str:
    """The shortest exact spelling with one unit."""
    if isinstance(seconds, Months):
        return str(seconds)
    for unit in ("d", "h", "min"):
        if seconds and seconds % _SECONDS[unit] == 0:
            return f"{seconds // _SECONDS[unit]}{unit}"
    return f"{seconds}s"


def size(value: object) -> int:
    """Bytes. `GB` is decimal; `GiB` and, as in Slurm, a bare `G` are binary."""
    match = re.fullmatch(rf"({_NUMBER})\s*(?:([kmgt])(ib?|b)?|b)?", str(value).strip().lower())
    if not match:
        raise ValueError(f'{shown(value)} is not a size. Give bytes, or text such as "2GiB".')
    number, prefix, suffix = match.groups()
    power = "kmgt".index(prefix) + 1 if prefix else 0
    count = int(Fraction(number) * (1000 if suffix == "b" else 1024) ** power)
    if not 0 < count < 1 << 60:
        raise ValueError(f"{shown(value)} must be at least one byte, and under an exbibyte.")
    return count


def distance(value: object) -> float:
    """Metres."""
    match = re.fullmatch(rf"({_NUMBER})\s*(k?)m", str(value).strip())
    if not match or not float(match[1]):
        raise ValueError(f'{shown(value)} is not a distance. Give text such as "100km" or "500m".')
    return float(match[1]) * (1000 if match[2] else 1)


def date(value: object, calendar: str) -> str:
    """A date that exists in the calendar, as `YYYY-MM-DD hh:mm:ss`."""
    import cftime

    match = re.fullmatch(
        r"(\d{4,7})[-/](\d\d?)[-/](\d\d?)"
        r"(?:[ T](\d\d?):(\d\d)(?::(\d\d)(?:\.0+)?)?)? ?(?:Z|UTC|\+00:?00)?",
        str(value).strip(),
    )
    if not match:
        raise ValueError(
            f'{shown(value)} is not a date in the form "2030-01-31" or "2030-01-31 06:00:00" (UTC).'
        )
    year, month, day, hour, minute, second = (int(part or 0) for part in match.groups())
    try:
        if year == 0 and calendar in WITHOUT_YEAR_0:
            raise ValueError  # cftime makes such a date, but then counts no time from it.
        cftime.datetime(year, month, day, hour, minute, second, calendar=calendar)
    except ValueError:
        raise ValueError(f"{shown(value)} does not exist in the {calendar} calendar.") from None
    return f"{year:04}-{month:02}-{day:02} {hour:02}:{minute:02}:{second:02}"


def method_named(text: object) -> str:
    """In its one spelling, so that equal methods have equal names. Raises ValueError."""
    defaults = {method.partition("(")[0]: method for method in METHODS}
    name = re.sub(r"\s", "", str(text).lower()).replace(",", ", ")
    if (kind := name.partition("(")[0]) not in defaults:
        raise ValueError(f"unknown value {shown(text)}. {suggestion(kind, defaults)}")
    if not re.match(METHOD_PATTERN, name := defaults.get(name, name)):
        raise ValueError(
            f'cannot read {shown(text)}. Write "distance(N)" or "gaussian(N, V)", with 1 to 99 '
            "neighbours N, and a variance V from 0.0001 to 999."
        )
    return re.sub(r"\.?0*\)", ")", name) if "." in name else name


def neighbourhood(method: str) -> tuple[int, float] | None:
    """How many neighbours the method weighs, if any; and its variance, or 0 if it has none."""
    count, _, variance = method.partition("(")[2].removesuffix(")").partition(",")
    return (int(count), float(variance or 0)) if count else None
