"""What an input's files hold: the times that each stands for, and a name for their kind."""

import hashlib

import msgspec
from msgspec.structs import replace

from gridlink import RunHandle
from gridlink.spec import Coupling, InputSpec, Months, inputs_of

HIDDEN = ".gridlink"
"""The folder in an archive for all that is no finished file."""
PASSES = f"{HIDDEN}/passes"


def ends_are_open(coupling: Coupling) -> bool:
    """Whether a file lacks the put at the end of its bounds."""
    return coupling.window(coupling.first)[1] < bounds_of(coupling, coupling.first)[1]


def stretch_lags(lag: int | Months) -> tuple[int, int]:
    """The time from a file's last put to its end, as a stretch's `lag` and `lag_months`."""
    return (1, lag.months) if isinstance(lag, Months) else (lag, 0)


def bounds_of(coupling: Coupling, t: int) -> tuple[int, int]:
    """The model times that a read stands for. In a merge, each part has its own period."""
    if not coupling.reduced:
        return (coupling.window(t)[1],) * 2
    parts = [p.stands_for(*p.window(t)) for p in coupling.each_part() if p.reduced]
    return min(begin for begin, _ in parts), max(end for _, end in parts)


def before_edits(handle: RunHandle, component: str, name: str) -> list[Coupling]:
    """An input in each earlier run file that is kept, and has it."""
    runs = (run.components for run in handle.earlier_specs() if component in run.components)
    return [found for each in runs if (found := inputs_of(each, component).get(name))]


def content_hash(token: str, read: InputSpec, digest: str) -> str:
    read = replace(read, max_behind=1, delivery="auto", grid="", gained_vectors=msgspec.UNSET)
    read = replace(read, first_read=msgspec.UNSET, repeats_from=msgspec.UNSET)
    read = replace(read, drops_strays=msgspec.UNSET)
    return hashlib.sha256(msgspec.json.encode([token, read, digest], order="sorted")).hexdigest()
