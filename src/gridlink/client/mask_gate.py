"""Keeps a later job from beginning until its stand-ins have found that the run's masks will do.

A rank that lies wholly over masked cells waits for nobody. It would make the job's reads, with
those cells missing, before a stand-in could say that its new files have values there.
"""

import os
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from gridlink.client.net.discovery import STARTED_BY
from gridlink.config.cuts import own_program
from gridlink.config.spec import RunSpec
from gridlink.errors import GridlinkError, PeerStalled, Timeout
from gridlink.wire.folder import RunFolder


def note_masks(folder: RunFolder, component: str) -> None:
    """The next job is to wait for this component, unless it joins again without saying so."""
    _note(folder, component).touch()


def is_left_by_0_4(folder: RunFolder) -> bool:
    """It must be asked before the brokers start. Their start says what is wrong with a folder."""
    with suppress(GridlinkError, OSError):
        return bool(folder.manifest().left_by_0_4)
    return False


def set_gates(folder: RunFolder, run: RunSpec, shut: bool, after_0_4: bool = False) -> None:
    """0.4.0 did not note which stand-ins mask cells."""
    for name, spec in run.components.items():
        is_unnoted = after_0_4 and own_program(spec) == "stand-in"
        if shut and spec.command and (is_unnoted or _note(folder, name).exists()):
            _gate(folder, name).touch()
        else:
            _gate(folder, name).unlink(missing_ok=True)


def open_gate(folder: RunFolder, component: str) -> None:
    """For this job alone: its command has ended, perhaps without joining."""
    _gate(folder, component).unlink(missing_ok=True)


def open_own_gate(folder: RunFolder, component: str) -> None:
    for file in filter(Path.exists, (_gate(folder, component), _note(folder, component))):
        file.unlink(missing_ok=True)


def await_gates(
    folder: RunFolder, run: RunSpec, timeout: float, is_over: Callable[[], object]
) -> None:
    """Only a supervisor's ranks wait: it has set the gates for this job."""
    began = time.monotonic()
    while STARTED_BY in os.environ and folder.path.exists() and not is_over():
        names = os.listdir(folder.path)  # Over NFS, a listing is fresher than a look at one file.
        shut = [name for name in run.components if _gate(folder, name).name in names]
        if not shut or folder.stopped_file.name in names:
            return
        if (waited := time.monotonic() - began) >= min(timeout, run.stalled):
            kind = Timeout if timeout < run.stalled else PeerStalled
            raise kind(f"{shut[0]} has yet to join this job, and may need a wider mask.", shut[0])
        time.sleep(min(0.1, timeout - waited))


def _note(folder: RunFolder, component: str) -> Path:
    return folder.path / f"{component}.masks"


def _gate(folder: RunFolder, component: str) -> Path:
    return folder.path / f"{component}.awaited"
