"""An axis of levels keeps the name under which it was first archived, whatever is edited."""

from contextlib import suppress
from itertools import count
from pathlib import Path

import msgspec

from gridlink.spec import Axis, Coupling, Levels, dimension_names
from gridlink.util.durable import write_whole

_FILE = "levels.json"


def axes_in(coupling: Coupling) -> dict[Axis, str]:
    """Those that the input's files define, with their default names: the output's, and others."""
    return dimension_names([*coupling.output.fields.values(), *coupling.fields.values()])


def level_names(work: Path, coupling: Coupling) -> dict[Axis, str]:
    """The same for every rank, whether or not another has yet kept them."""
    names: dict[Axis, str] = {}
    with suppress(FileNotFoundError, msgspec.DecodeError):
        text = (work / _FILE).read_bytes()
        stored = msgspec.json.decode(text, type=dict[str, tuple[int, Levels | None]])
        names = {(size, given or msgspec.UNSET): name for name, (size, given) in stored.items()}
    for axis in (*axes_in(coupling), *axes_in(coupling.with_all_versions())):
        choices = (f"level_{axis[0]}" + f"_{k}" * (k > 1) for k in count(1))
        names.setdefault(axis, next(name for name in choices if name not in names.values()))
    return names


def keep_level_names(work: Path, names: dict[Axis, str]) -> None:
    stored = {name: (size, given or None) for (size, given), name in names.items()}
    if stored:
        write_whole(work / _FILE, msgspec.json.encode(stored), 0o666)
