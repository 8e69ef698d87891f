"""A TOML document whose tables are read key by key, with errors that give the line and a remedy."""

import re
import tomllib
from bisect import bisect_left
from collections.abc import Callable, Collection, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NoReturn, TypeVar

from gridlink.errors import ConfigError
from gridlink.util.wording import shown, suggestion

MAX_BYTES = 256 << 10
MAX_DEPTH = 16
MAX_TEXT = 4096

T = TypeVar("T")
Keys = tuple[str, ...]

_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_-]{0,63}")
_KEY = r"""[ \t]*+(?:[\w-]++|"(?:[^"\\\n]|\\.)*+"|'[^'\n]*+')[ \t]*+"""
_DEEP_KEY = re.compile(rf"(?:^|[\[{{,])(?:{_KEY}\.){{{MAX_DEPTH}}}", re.MULTILINE)
_STATEMENT = re.compile(rf"^(?:[ \t]*\[|{_KEY}[.=])", re.MULTILINE)
_HINTS = {
    "[“”‘’]": "Replace the curly quotes with straight ones.",
    "\xa0": "Replace the no-break spaces with ordinary ones.",
    r"=\s*+(?:\.(?i:true|false)\.|True|False|TRUE|FALSE)": "Write true or false, in lower case.",
    r"=\s*+(?!true|false)(\d+\s*)?[A-Za-z]": 'Text needs quotes, as in every = "30min".',
    r"^[^{]*+\{[^}]*+$|,\s*+\}": "A table in braces is on one line, with no comma at its end.",
    r"(?:^|\s)(?:[!;]|//)[^\"'!;/]*+$": "A comment begins with #.",
}
"""For a line that is not TOML: the sign of a usual mistake, and its remedy."""


@dataclass(frozen=True)
class Document:
    origin: str
    folder: Path
    """Where relative paths begin."""
    text: str = ""
    why_no_shares: Callable[[str, bool], str] | None = None
    """For a map file: what shows that its rows' sums are not the covered shares of cells."""

    def root(self) -> "Table":
        too_deep = f"{self.origin}: keys or values are nested more than {MAX_DEPTH} deep."
        if len(self.text) > MAX_BYTES:
            raise ConfigError(f"{self.origin}: a run file has at most {MAX_BYTES >> 10} KiB.")
        if _DEEP_KEY.search(self.text):  # tomllib takes quadratic time over such a key
            raise ConfigError(too_deep)
        try:
            return Table(self, (), tomllib.loads(self.text))
        except RecursionError:
            raise ConfigError(too_deep) from None
        except ValueError as error:
            raise ConfigError(self._syntax_error(str(error))) from None

    def _syntax_error(self, message: str) -> str:
        place = re.search(r"\(at line (\d+),", message)
        if not place:
            return f"{self.origin}: not valid TOML: {message}"
        line = self.text.split("\n")[int(place[1]) - 1].strip(" \t")
        hint = next((f"\n{hint}" for sign, hint in _HINTS.items() if re.search(sign, line)), "")
        return f"{self.origin}:{place[1]}: not valid TOML: {message}\n    {shown(line)[1:-1]}{hint}"

    def line_of(self, keys: Keys) -> int | None:
        """The line that sets `keys`, or else the nearest table round them.

        tomllib keeps no positions, so this bisects for the shortest beginning of the text that
        holds the key.
        """
        starts = [match.start() for match in _STATEMENT.finditer(self.text)]
        ends = [*starts[1:], len(self.text)]

        def depth_found(statement: int) -> int:
            for end in ends[statement : statement + 8]:  # a cut may fall inside a long value
                try:
                    node = tomllib.loads(self.text[:end])
                except ValueError:
                    continue
                for depth, key in enumerate(keys):
                    if not isinstance(node, dict) or key not in node:
                        return depth
                    node = node[key]
                break
            return len(keys)

        if not starts or not (deepest := depth_found(len(starts) - 1)):
            return None
        first = bisect_left(range(len(starts)), deepest, key=depth_found)
        return self.text.count("\n", 0, starts[first]) + 1


@dataclass(frozen=True)
class Table:
    document: Document
    keys: Keys
    values: Mapping[str, Any]

    def __contains__(self, key: str) -> bool:
        return key in self.values

    def fail(self, key: str, message: str) -> NoReturn:
        """Raise an error about `key`, or about this table if the key is empty."""
        keys = (*self.keys, key) if key else self.keys
        line = self.document.line_of(keys)
        place = self.document.origin + (f":{line}" if line else "")
        dotted = ".".join(part if _NAME.fullmatch(part) else shown(part) for part in keys)
        raise ConfigError(": ".join(filter(None, [place, dotted, message]))) from None

    def allow(self, *known: str) -> None:
        for key in self.values:
            if key not in known:
                self.fail(key, f"unknown key. {suggestion(key, known)}")

    def require(self, key: str, example: str) -> None:
        if key not in self.values:
            self.fail("", f'"{key}" is missing. Add it, as in {key} = {example}.')

    def read(self, key: str, convert: Callable[[Any], T], default: T) -> T:
        if key not in self.values:
            return default
        try:
            return convert(self.values[key])
        except ValueError as error:
            self.fail(key, str(error))

    def text(self, key: str, default: str = "") -> str:
        return self.read(key, as_text, default)

    def flag(self, key: str) -> bool:
        value = self.values.get(key, False)
        if not isinstance(value, bool):
            self.fail(key, f"must be true or false, without quotes, not {shown(value)}.")
        return value

    def number(self, key: str, default: int, least: int, most: int) -> int:
        value = self.values.get(key, default)
        if isinstance(value, str) and re.fullmatch(r"[0-9]{1,18}", value.strip()):
            value = int(value)
        if isinstance(value, bool) or not isinstance(value, int) or not least <= value <= most:
            self.fail(key, f"must be a whole number from {least} to {most}, not {shown(value)}.")
        return value

    def choice(self, key: str, choices: Collection[str], default: str) -> Any:
        value = self.text(key, default).lower()
        if value not in choices:
            self.fail(key, f"unknown value {shown(value)}. {suggestion(value, choices)}")
        return value

    def file(self, key: str) -> str:
        """The absolute path of a file that exists, or empty if the key is unset."""
        if key not in self.values:
            return ""
        value = self.values[key]
        text = str(value) if isinstance(value, Path) else self.text(key)
        try:
            path = self.document.folder / Path(text).expanduser()
            path.stat()
        except (OSError, RuntimeError) as error:
            self.fail(key, f"cannot find {shown(text)}: {error}")
        if not text:
            self.fail(key, "must name a file.")
        return str(path.parent.resolve() / path.name)

    def table(self, key: str, shorthand: str = "") -> "Table":
        """The table at `key`. With `shorthand`, plain text stands for a table of that one key."""
        value = self.values.get(key, {})
        if shorthand and isinstance(value, str):
            value = {shorthand: value}
        if not isinstance(value, Mapping):
            self.fail(key, f"must be a table, not {shown(value)}.")
        return Table(self.document, (*self.keys, key), value)

    def named(self, key: str, most: int, shorthand: str = "") -> Iterator[tuple[str, "Table"]]:
        """The tables under `key`, by the user's names. A list of names stands for empty tables."""
        value = self.values.get(key)
        if isinstance(value, list | tuple) and all(isinstance(name, str) for name in value):
            parent = Table(self.document, (*self.keys, key), {name: {} for name in value})
            if len(parent.values) < len(value):
                twice = next(
                    a for a, b in zip(value, [*parent.values, None], strict=False) if a != b
                )
                self.fail(key, f"{shown(twice)} is listed twice.")
        elif isinstance(value, str):
            self.fail(key, f'must be a table or a list such as ["a", "b"], not {shown(value)}.')
        else:
            parent = self.table(key)
        if len(parent.values) > most:
            self.fail(key, f"there are {len(parent.values)}, and the limit is {most}.")
        for name in parent.values:
            try:
                as_name(name)
            except ValueError as error:
                parent.fail(name, str(error))
            yield name, parent.table(name, shorthand)


def as_text(value: object) -> str:
    if not isinstance(value, str):
        raise ValueError(f"must be text in quotes, not {shown(value)}.")
    if len(value) > MAX_TEXT or re.search(r"[\x00-\x08\x0b-\x1f\x7f]", value):
        raise ValueError(f"text has at most {MAX_TEXT} characters, and no control characters.")
    return value.strip()


def as_name(value: object) -> str:
    """Names end up in file names, metrics and pages, so they are plain."""
    if not isinstance(value, str) or not _NAME.fullmatch(value):
        raise ValueError(
            f'{shown(value)} cannot be a name. Use 1 to 64 ASCII letters, digits, "_" and "-", '
            "beginning with a letter or digit."
        )
    return value
