"""How the last job on this machine ended, as its folder's `stopped` file has it."""

from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from gridlink.util.durable import write_whole
from gridlink.util.starts import Past
from gridlink.wire.folder import RunFolder
from gridlink.wire.records import ComponentRecord, RunRecord

Ending = Literal["", "finished", "at_cut", "left", "signalled", "failed"]
"""A job that has `left` gave up its time or its machines, and the next one can resume."""


class StopNote(Struct, frozen=True, kw_only=True):
    """A file that is missing or empty vouches for nothing."""

    saved: bool = False
    """The coordinator saw every shard on two disks."""
    finished: bool = False
    """The run was stopped because all its ranks had finished."""
    failed: str = ""
    """The machine whose failure or loss stopped the run, if that did."""
    lost: bool = False
    """It was its loss."""
    cut_short: bool = False
    unsaved: dict[str, int] | None = None
    """As in `RunRecord`, if this stop has recorded it."""
    error: str = ""
    """Why this machine's supervisor gave up, if it did."""
    ending: Ending = ""
    """How that supervisor ended the job. It is empty if someone else stopped the run."""
    generation: int = 0
    rewinds: tuple[int, ...] | None = None
    """The run's, as this machine's broker knew them in that `generation`."""
    detached: tuple[str, ...] | None = None
    """The components that were, then."""
    past: Past = Past()
    """The run's, in that `generation`."""


def of(run: RunRecord, components: Mapping[str, ComponentRecord]) -> StopNote:
    saved = run.saved_in == run.generation
    return StopNote(
        saved=saved,
        finished=run.finished,
        failed=run.failed,
        lost=run.lost,
        cut_short=run.cut_short,
        unsaved=run.unsaved if run.unsaved_in == run.generation else None,
        generation=run.generation,
        rewinds=run.rewinds,
        detached=tuple(name for name, each in components.items() if each.detached),
        past=Past(run.seal, run.start_list, run.rewinds, run.starts),
    )


def read(folder: RunFolder) -> StopNote:
    return in_file(folder.stopped_file)


def in_file(file: Path) -> StopNote:
    with suppress(OSError, ValueError, msgspec.DecodeError):
        return msgspec.json.decode(file.read_bytes(), type=StopNote)
    return StopNote()


def add_ending(folder: RunFolder, ending: Ending, error: str) -> None:
    """It is only for show, so it must not take the error's place."""
    with suppress(OSError):
        if folder.stopped_file.exists():
            write(folder, msgspec.structs.replace(read(folder), ending=ending, error=error))


def write(folder: RunFolder, note: StopNote) -> None:
    write_whole(folder.stopped_file, msgspec.json.encode(note))
