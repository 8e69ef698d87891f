"""A viewer with `--stay` outlives its job. If that fails, its history shows what went wrong.

It says so with a file in the run's folder, which the supervisor clears before each start. The file
is empty until the viewer's inputs have ended.
"""

import os
import time
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

from gridlink.client import admin
from gridlink.errors import GridlinkError
from gridlink.wire.folder import RunFolder

_PATIENCE = 5.0


def marker(folder: RunFolder, component: str) -> Path:
    return folder.path / f"{component}.stays"


def declare(folder: RunFolder, component: str, has_ended: bool) -> None:
    marker(folder, component).write_text("ended" * has_ended)


def has_ended(folder: RunFolder, component: str) -> bool:
    with suppress(OSError):
        return bool(marker(folder, component).read_text())
    return False


def is_replaced(folder: RunFolder) -> bool:
    """Another run has the folder's name, as after a restore, and cannot ask this one to leave."""
    return bool(folder.displacement()) and os.path.exists(RunFolder(folder.given_path).token_file)


def await_last_reads(folder: RunFolder, components: Collection[str]) -> None:
    """Give them a moment to read the steps that led to the failure."""
    deadline = time.monotonic() + _PATIENCE
    with suppress(GridlinkError):
        while components and time.monotonic() < deadline:
            inputs = admin.status(folder, _PATIENCE).inputs
            if not any(each.behind for each in inputs if each.consumer in components):
                return
            time.sleep(0.2)
