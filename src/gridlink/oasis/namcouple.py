"""Reads a namcouple. What is not supported is refused by name."""

import math
import re
from collections import deque
from collections.abc import Collection
from pathlib import Path
from typing import Any, NamedTuple, NoReturn, get_args

from msgspec.structs import replace

from gridlink.errors import ConfigError
from gridlink.oasis.entries import Conserv, End, Entry, Linear, Namcouple, Reduction, Scrip
from gridlink.util.wording import shown, suggestion

NAME = "namcouple"

_READ = "$NFIELDS", "$RUNTIME", "$NLOGPRT", "$NNOREST", "$NWGTOPT", "$NCDFTYP", "$STRINGS", "$END"
_IDLE = (
    *("$NUNITNO", "$NMAPDEC", "$NMATXRD", "$SEQMODE", "$CHANNEL", "$JOBNAME", "$NBMODEL"),
    *("$INIDATE", "$MODINFO", "$CALTYPE"),
)
_FORMATS = {"CDF1": "NETCDF3_CLASSIC", "CDF2": "NETCDF3_64BIT_OFFSET", "CDF5": "NETCDF3_64BIT_DATA"}
_BAD_LINKS = "ABORT_ON_BAD_INDEX", "IGNORE_BAD_INDEX", "IGNORE_BAD_INDEX_SILENTLY"
_SYNONYMS: dict[str, Any] = {"IGNORED": "EXPORTED", "IGNOUT": "EXPOUT"}
_STATUSES = "EXPORTED", "EXPOUT", "OUTPUT", "INPUT", *_SYNONYMS
_OF_SOURCE = "LOCTRANS", "CHECKIN", "BLASOLD"
_OF_TARGET = "BLASNEW", "CHECKOUT"
_STAGES = (*_OF_SOURCE, "MAPPING", "SCRIPR", "CONSERV", *_OF_TARGET)
_FILLING = "DISTWGT", "GAUSWGT", "BILINEAR", "BICUBIC"
_METHODS = (*_FILLING, *(f"{m}NF" for m in _FILLING), "CONSERV", "LOCCUNIF", "LOCCDIST")
_NORMALIZATIONS = [by + how for by in ("FRAC", "DEST") for how in ("AREA", "NNEI", "ARTR", "NNTR")]
_MOST_BINS = 10**7
_SUMS = "BFB", "GATHER", "LSUM16", "LSUM8", "DDPDD", "REPROSUM", "OPT"


class _Line(NamedTuple):
    origin: str
    number: int
    words: list[str]
    raw: str = ""

    def fail(self, message: str) -> NoReturn:
        raise ConfigError(f"{self.origin}:{self.number}: {message}")

    def word(self, at: int, what: str) -> str:
        if at >= len(self.words):
            self.fail(f"{what} is missing from {shown(' '.join(self.words))}.")
        return self.words[at]

    def integer(self, at: int, what: str, least: int = -(2**31)) -> int:
        word = self.word(at, what)
        if not _is_integer(word) or not least <= int(word) < 2**31:
            bound = f" from {least}" * (least >= 0)
            self.fail(f"{what} must be a whole number{bound} that fits 32 bits, not {shown(word)}.")
        return int(word)

    def real(self, at: int, what: str) -> float:
        word = self.word(at, what)
        if not math.isfinite(value := _real(word)):
            self.fail(f"{what} must be a number, not {shown(word)}.")
        return value

    def short_real(self, at: int, what: str) -> float:
        """OASIS reads only its first 15 characters."""
        value, cut = self.real(at, what), self.words[at][:15]
        if not math.isclose(theirs := _real(cut), value, rel_tol=1e-6):
            self.fail(f"OASIS reads only {shown(cut)} of {what}. Write it in 15 characters.")
        return theirs

    def choice(self, at: int, what: str, known: Collection[str]) -> Any:
        word = self.word(at, what)
        if word.upper() not in known:
            self.fail(f"{shown(word)} is not supported as {what}. {suggestion(word, known)}")
        return word.upper()

    def ends_at(self, at: int) -> None:
        if at < len(self.words):
            self.fail(f"{shown(self.words[at])} is not supported after {self.words[at - 1]}.")


class _Section:
    def __init__(self, heading: _Line) -> None:
        self.last = heading
        self.lines: deque[_Line] = deque()

    def take(self, what: str) -> _Line:
        if not self.lines:
            self.last.fail(f"a line with {what} must follow this one.")
        self.last = self.lines.popleft()
        return self.last


def is_namcouple(path: Path) -> bool:
    """Rather than a run file."""
    if path.suffix == ".toml" or not path.is_file():
        return False
    return NAME in path.name or bool(re.search(rb"(?m)^[ \t]*\$STRINGS", path.read_bytes()))


def load(path: Path) -> Namcouple:
    try:
        return parse(path.read_text("utf-8-sig", "replace"), str(path))
    except OSError as error:
        raise ConfigError(f"Cannot read {path.absolute()}: {error.strerror}.") from None


def parse(text: str, origin: str = NAME) -> Namcouple:
    sections = _sections(text, origin)
    for needed in ("$RUNTIME", "$STRINGS"):
        if needed not in sections:
            raise ConfigError(f"{origin} has no {needed}.")

    def value(keyword: str, default: str = "") -> _Line:
        if keyword in sections:
            return sections[keyword].take(f"the value of {keyword}")
        return _Line(origin, 0, [default])

    entries: list[Entry] = []
    while sections["$STRINGS"].lines:
        entries.append(_entry(sections["$STRINGS"], len(entries) + 1))
    most = value("$NFIELDS", str(len(entries)))
    if most.integer(0, "$NFIELDS", 0) < len(entries):
        most.fail(f"$NFIELDS is {most.words[0]}, but there are {len(entries)} entries. Raise it.")
    _refuse_two_sources(entries, origin)
    logs = value("$NLOGPRT", "0")
    bad_links = value("$NWGTOPT", _BAD_LINKS[0]).choice(0, "$NWGTOPT", _BAD_LINKS)
    return Namcouple(
        entries=entries,
        runtime=value("$RUNTIME").integer(0, "$RUNTIME", 1),
        debug_level=logs.integer(0, "$NLOGPRT"),
        starts_from_zeros=value("$NNOREST", "F").words[0].upper().startswith(("T", ".T")),
        drops_bad_links=bad_links != _BAD_LINKS[0],
        file_format=_FORMATS[value("$NCDFTYP", "cdf1").choice(0, "$NCDFTYP", _FORMATS)],
        idle=["$NLOGPRT"] * (set(logs.words) != {"0"}) + [k for k in sections if k in _IDLE],
    )


def _sections(text: str, origin: str) -> dict[str, _Section]:
    sections: dict[str, _Section] = {}
    current = None
    for number, raw in enumerate(text.splitlines(), 1):
        words = re.split(r"(?:^|\s)[#!]", raw)[0].split()
        line = _Line(origin, number, words, raw)
        if words and words[0].startswith("$"):
            keyword = line.choice(0, "a keyword", (*_READ, *_IDLE))
            if keyword in sections and keyword != "$END":
                line.fail(f"{keyword} is given twice.")
            current = sections[keyword] = _Section(line)
        elif words and current:
            current.lines.append(line)
            if current is not sections.get("$STRINGS") and words[-1] in _STATUSES:
                line.fail("this entry is not under $STRINGS. Remove the keyword above it.")
    return sections


def _entry(section: _Section, number: int) -> Entry:
    head = section.take("an entry")
    if len(head.words) < 6:
        head.fail(
            f"an entry should begin here, not {shown(' '.join(head.words))}. Its first line is "
            "SOURCE TARGET 1 PERIOD TRANSFORMATIONS FILE STATUS."
        )
    status = head.choice(len(head.words) - 1, "a status", _STATUSES)
    head.ends_at(7)
    sources, targets = (tuple(word.split(":")) for word in head.words[:2])
    if len(sources) != len(targets) or "" in (*sources, *targets):
        head.fail(f"{head.words[0]} and {head.words[1]} must list equally many fields.")
    if len(set(sources)) < len(sources):
        head.fail(f"{head.words[0]} lists a field twice. Give each copy an entry of its own.")
    entry = Entry(
        number=number,
        line=head.number,
        source=End(fields=sources),
        target=End(fields=targets),
        status=_SYNONYMS.get(status, status),
        period=head.integer(3, "the period", 1),
        file=head.words[5] if len(head.words) == 7 else "",
    )
    if status != "INPUT":
        entry = _with_grids(entry, section)
    if count := head.integer(4, "the number of transformations", 0):
        listed = section.take(f"{count} transformations")
        known = {"OUTPUT": _OF_SOURCE, "INPUT": _OF_TARGET}.get(status, _STAGES)
        stages = [listed.choice(n, f"a transformation for {status}", known) for n in range(count)]
        if len(listed.words) != len(set(stages)):
            listed.fail(f"line {head.number} announces {count} different transformations.")
        for stage in stages:
            entry = _with_stage(entry, stage, section)
    if not entry.file and (entry.lag > 0 or status == "INPUT" or entry.reduction != "INSTANT"):
        head.fail("this entry needs the name of a file before its status.")
    return entry


def _with_grids(entry: Entry, section: _Section) -> Entry:
    line = section.take("the two grids")
    line = line._replace(words=" ".join(line.words).replace("=", " ").split())
    ends, at = [entry.source, entry.target], 4 * _is_integer(line.word(0, "a grid's name"))
    for side in (0, 1):
        ends[side] = replace(ends[side], grid=line.word(at + side, "a grid's name"))
        if at:
            columns, rows = (line.integer(2 * side + n, "a grid's size", 0) for n in (0, 1))
            ends[side] = replace(ends[side], shape=(rows, columns) if rows * columns else None)
    keys = {
        line.choice(n, "a setting", ("LAG", "SEQ")): line.integer(n + 1, line.words[n])
        for n in range(at + 2, len(line.words), 2)
    }
    if (theirs := _lag_in_oasis(line.raw, at + 2)) != keys.get("LAG", 0):
        line.fail(
            f"OASIS ignores a LAG that is not in capitals, or not one word, and heeds one in a "
            f"comment. To it this line has the lag {theirs}. Write just LAG={theirs}, or the lag "
            "that you mean."
        )
    if abs(lag := keys.get("LAG", 0)) > entry.period:
        line.fail(f"LAG={lag} is longer than the period, {entry.period}.")
    if section.lines and re.match(r"(?i)[PR] \d+ ", " ".join(section.lines[0].words)):
        section.take("the grids' kinds")  # OASIS finds a grid's seam by its centres.
    return replace(entry, source=ends[0], target=ends[1], lag=lag, sequence=keys.get("SEQ", 1))


def _lag_in_oasis(raw: str, at: int) -> int:
    """It looks at four words after the grids, and at eight characters of a value."""
    values = [word[4:12] or "0" for word in raw.split()[at : at + 4] if word.startswith("LAG")]
    return int(["0", *filter(_is_integer, values)][-1])


def _with_stage(entry: Entry, stage: str, section: _Section) -> Entry:
    line = section.take(f"the settings of {stage}")
    match stage:
        case "LOCTRANS":
            line.ends_at(1)
            return replace(entry, reduction=line.choice(0, stage, get_args(Reduction)))
        case "CHECKIN":
            return replace(entry, source=replace(entry.source, checked=True))
        case "CHECKOUT":
            return replace(entry, target=replace(entry.target, checked=True))
        case "BLASOLD":
            return replace(entry, source=replace(entry.source, linear=_linear(stage, section)))
        case "BLASNEW":
            return replace(entry, target=replace(entry.target, linear=_linear(stage, section)))
        case "MAPPING":
            known, places = ("SRC", "DST", "BFB", "SUM", "OPT"), range(1, len(line.words))
            options = [line.choice(at, "an option of MAPPING", known) for at in places]
            return replace(entry, mapping=line.words[0], maps_at_target="DST" in options)
        case "SCRIPR":
            return replace(entry, scrip=_scrip(line))
    for at in range(1, len(line.words)):  # Every sum is exact here.
        line.choice(at, "an option of CONSERV", _SUMS)
    return replace(entry, conserv=line.choice(0, stage, get_args(Conserv)))


def _linear(stage: str, section: _Section) -> Linear:
    line = section.last
    factor, constant = line.short_real(0, f"{stage}'s factor"), 0.0
    line.ends_at(2)
    for number in range(line.integer(1, f"{stage}'s number of terms", 0)):
        term = section.take(f"a term of {stage}")
        if term.words[0].upper() != "CONSTANT":
            term.fail(
                f"{stage} with another field, {shown(term.words[0])}, is not supported. It may "
                "only add a CONSTANT."
            )
        if number:
            term.fail(f"{stage} may add only one CONSTANT. OASIS ignores all but the last.")
        term.ends_at(2)
        constant = term.short_real(1, "the constant")
    return Linear(factor, constant)


def _scrip(line: _Line) -> Scrip:
    label = line.choice(0, "a method of SCRIPR", _METHODS)
    method = label.removesuffix("NF")
    kinds = ("LR", "D") if method.startswith("BI") else ("LR", "D", "U")
    scrip = Scrip(method, label in _FILLING, line.choice(1, f"a grid for {method}", kinds), label)
    line.choice(2, "a kind of field", ("SCALAR", "VECTOR"))  # OASIS treats these two alike.
    is_latlon = line.choice(3, "a kind of search", ("LATLON", "LATITUDE")) == "LATLON"
    bins = max(line.integer(4, "the number of bins", 0), 1)
    if method in ("DISTWGT", "GAUSWGT") or (method.startswith("BI") and scrip.grid_kind == "LR"):
        scrip = replace(scrip, bins=(bins, bins if is_latlon else 1))
        if math.prod(scrip.bins) > _MOST_BINS:
            line.fail(f"this makes over {_MOST_BINS} bins. One gives the best weights.")
    if method.startswith("BI"):
        line.ends_at(5)
        return scrip
    if method == "CONSERV":
        how = line.choice(5, "a normalization", _NORMALIZATIONS)
        second = line.choice(6, "an order", ("FIRST", "SECOND")) == "SECOND"
        for at in range(7, len(line.words)):  # Overlaps on the sphere need no projection.
            line.real(at, "a polar threshold")
        scrip = replace(scrip, label=f"CONSERV_{how}", fills="NN" in how)
        return replace(scrip, normalization=how, second_order=second)
    count, is_gaussian = line.integer(5, "the number of neighbours", 1), "GAUS" in method
    variance = line.real(6, "the variance") if is_gaussian else 0.0
    if is_gaussian and variance <= 0:
        line.fail("the variance must be more than 0.")
    line.ends_at(6 + is_gaussian)
    return replace(scrip, label=f"{label}_{count}", neighbours=count, variance=variance)


def _refuse_two_sources(entries: list[Entry], origin: str) -> None:
    lines: dict[str, int] = {}
    for entry in entries:
        for name in entry.target.fields if entry.status != "OUTPUT" else ():
            if name in lines:
                raise ConfigError(
                    f"{origin}:{entry.line}: {name} is a target in line {lines[name]} already. A "
                    "field can have only one source."
                )
            lines[name] = entry.line


def _real(word: str) -> float:
    try:
        return float(word.lower().replace("d", "e"))
    except ValueError:
        return math.nan


def _is_integer(word: str) -> bool:
    return bool(re.fullmatch(r"[+-]?[0-9]{1,18}", word))
