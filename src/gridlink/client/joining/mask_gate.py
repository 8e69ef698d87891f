"""Keeps a later job from beginning until its stand-ins have found that the run's masks will do.

A rank that lies wholly over masked cells waits for nobody. It would make the job's reads, with
those cells missing, before a stand-in could say that its new files have values there.
"""

import os
import time
from collections.abc import Callable, Collection
from contextlib import suppress
from pathlib import Path

from gridlink.client.net.discovery import STARTED_BY
from gridlink.config.spec import RunSpec, own_program
from gridlink.errors import GridlinkError, PeerStalled, Timeout
from gridlink.util import signals
from gridlink.wire.folder import RunFolder


def note_masks(folder: RunFolder, component: str) -> None:
    """The next job is to wait for this component, unless it joins again without saying so."""
    _note(folder, component).touch()


def has_noted_masks(folder: RunFolder, component: str) -> bool:
    """If so, it is a stand-in, or its first rank has not joined since it was one."""
    return _note(folder, component).exists()


def lacks_notes(folder: RunFolder) -> bool:
    """It must be asked before the brokers start. Their start says what is wrong with a folder."""
    with suppress(GridlinkError, OSError):
        return bool(folder.manifest().unnoted)
    return False


def note_unknown(folder: RunFolder, run: RunSpec) -> None:
    """For a folder with no note of which stand-ins mask cells. Their next joins tell."""
    for name, spec in run.components.items():
        if spec.outputs:
            _unknown(folder, name).touch()


def set_gates(
    folder: RunFolder, run: RunSpec, shut: bool, is_timeless: Callable[[str], bool]
) -> None:
    """With no note, a stand-in with checkpoints, inside a script, has the records of a model.

    Only the readers of such a component wait for it, as those with sources would anyway.
    """
    for name, spec in run.components.items():
        open_gate(folder, name)
        if not (shut and spec.command):
            continue
        if _note(folder, name).exists():
            _gate(folder, name).touch()
        elif _unknown(folder, name).exists():
            if own_program(spec) == "stand-in" or is_timeless(name):
                _gate(folder, name).touch()
            elif spec.checkpoint_every:
                _readers_gate(folder, name).touch()


def open_gate(folder: RunFolder, component: str) -> None:
    """For this job alone: its command has ended, perhaps without joining."""
    _remove(_gate(folder, component), _readers_gate(folder, component))


def open_own_gate(folder: RunFolder, component: str) -> None:
    if _unknown(folder, component).exists():
        with suppress(OSError):  # If the folder is read-only here, the supervisor does it.
            know(folder, component)
    else:
        open_gate(folder, component)
    _remove(_note(folder, component))


def awaited_unknowns(folder: RunFolder, run: RunSpec) -> set[str]:
    return {
        name
        for name in run.components
        if _unknown(folder, name).exists()
        and (_gate(folder, name).exists() or _readers_gate(folder, name).exists())
    }


def know(folder: RunFolder, component: str) -> None:
    """It has joined for the first time since the folder has had notes."""
    open_gate(folder, component)
    _remove(_unknown(folder, component))


def await_gates(
    folder: RunFolder,
    run: RunSpec,
    producers: Collection[str],
    timeout: float,
    is_over: Callable[[], object],
) -> None:
    """Only a supervisor's ranks wait: it has set the gates for this job. A get has `producers`."""
    began = time.monotonic()
    while STARTED_BY in os.environ and folder.path.exists() and not is_over():
        names = os.listdir(folder.path)  # Over NFS, a listing is fresher than a look at one file.
        shut = [name for name in run.components if _gate(folder, name).name in names]
        shut += [name for name in producers if _readers_gate(folder, name).name in names]
        if not shut or folder.stopped_file.name in names:
            return
        if (waited := time.monotonic() - began) >= min(timeout, run.stalled):
            kind = Timeout if timeout < run.stalled else PeerStalled
            raise kind(f"{shut[0]} has yet to join this job, and may need a wider mask.", shut[0])
        signals.wait(time.sleep, min(0.1, timeout - waited))


def _remove(*files: Path) -> None:
    for file in filter(Path.exists, files):
        file.unlink(missing_ok=True)


def _unknown(folder: RunFolder, component: str) -> Path:
    return folder.path / f"{component}.may_mask"


def _note(folder: RunFolder, component: str) -> Path:
    return folder.path / f"{component}.masks"


def _gate(folder: RunFolder, component: str) -> Path:
    return folder.path / f"{component}.awaited"


def _readers_gate(folder: RunFolder, component: str) -> Path:
    return folder.path / f"{component}.awaited_by_readers"
