"""The note of the seams that 0.6.0 left without twins, and that a rewind can still reach.

A mean that a rewind opens again in such a seam would lack the new mask's cells. A start mends
that by an edit, which needs a run that was stopped in order. Until then no rank may join.
"""

import msgspec

from gridlink.config.coupling import couplings
from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError
from gridlink.util.durable import write_whole
from gridlink.wire.folder import RunFolder

_FILE = "lone-seams.json"


class _Note(msgspec.Struct):
    edits: int
    """How many the run had had. The next one gives every seam its twin."""
    ends: dict[str, int]
    """By coupling, the first read after its seams."""


def noted(folder: RunFolder, run: RunSpec) -> dict[str, int]:
    """By coupling, the first read after its lone seams."""
    try:
        note = msgspec.json.decode((folder.path / _FILE).read_bytes(), type=_Note)
    except FileNotFoundError:
        return {}
    except msgspec.DecodeError:
        raise ConfigError(f"{folder.path / _FILE} is damaged. Restore or delete it.") from None
    return note.ends if note.edits == (run.edits or 0) else {}


def note(folder: RunFolder, run: RunSpec, ends: dict[str, int]) -> None:
    if ends == noted(folder, run):
        return
    try:
        write_whole(folder.path / _FILE, msgspec.json.encode(_Note(run.edits or 0, ends)), 0o666)
    except OSError as error:
        raise ConfigError(f"Cannot write {folder.path / _FILE}: {error.strerror}.") from None


def refuse_reopened(folder: RunFolder, run: RunSpec, rewinds: tuple[int, ...]) -> None:
    """Raises `ConfigError` if one of the run's rewinds has opened such a mean again."""
    since = [to for to in rewinds if run.edited_at and to >= run.edited_at]
    for key, end in noted(folder, run).items() if since else ():
        if couplings(run.components)[key].first_after(min(since)) < end:
            raise ConfigError(
                f"After the rewind to t={min(since)}, a mean of {key} would lack the cells of a "
                "mask that an earlier release changed. Stop the run with `gridlink down`, and "
                "start it again, which mends that. If that start warns that it cannot, do as it "
                "says, or first run `gridlink rewind`."
            )
