"""Keeps a later job from beginning until its stand-ins have found that the run's masks will do.

A rank that lies wholly over masked cells waits for nobody. It would make the job's reads, with
those cells missing, before a stand-in could say that its new files have values there.
"""

import os
import time
from pathlib import Path

from gridlink.client.net.discovery import STARTED_BY
from gridlink.config.spec import RunSpec
from gridlink.wire.folder import RunFolder


def note_masks(folder: RunFolder, component: str) -> None:
    """The next job is to wait for this component, unless it joins again without saying so."""
    _note(folder, component).touch()


def set_gates(folder: RunFolder, run: RunSpec, shut: bool) -> None:
    for name, spec in run.components.items():
        if shut and spec.command and _note(folder, name).exists():
            _gate(folder, name).touch()
        else:
            _gate(folder, name).unlink(missing_ok=True)


def pass_gates(folder: RunFolder, run: RunSpec, component: str, rank: int) -> None:
    """For a rank that has just joined. Only a supervisor's waits, since it has set the gates."""
    own = (_gate(folder, component), _note(folder, component)) if rank == 0 else ()
    for file in filter(Path.exists, own):
        file.unlink(missing_ok=True)
    gates = {_gate(folder, name).name for name in run.components}
    deadline = time.monotonic() + run.stalled
    while STARTED_BY in os.environ and time.monotonic() < deadline:
        names = os.listdir(folder.path)  # Over NFS, a listing is fresher than a look at one file.
        if gates.isdisjoint(names) or folder.stopped_file.name in names:
            return
        time.sleep(0.1)


def _note(folder: RunFolder, component: str) -> Path:
    return folder.path / f"{component}.masks"


def _gate(folder: RunFolder, component: str) -> Path:
    return folder.path / f"{component}.awaited"
