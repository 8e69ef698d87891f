"""Outwaits a full disk, for those who must write a read before they may let it go."""

import errno
import logging
import time
from collections.abc import Callable
from math import inf
from pathlib import Path

from gridlink.util import signals

log = logging.getLogger(__name__)
FULL = errno.ENOSPC, errno.EDQUOT
_REMINDER_SECONDS = 60


def when_there_is_room(
    write: Callable[[], object],
    folder: Path,
    who: str,
    explain: Callable[[str], None],
    deadline: float = inf,
) -> None:
    """Repeat `write` while the disk is full. `explain` tells whoever waits for this rank why.

    Past the `deadline`, a time by `time.monotonic`, the disk's error is raised.
    """
    told = None
    try:
        while True:
            try:
                write()
                break
            except OSError as error:
                if error.errno not in FULL or time.monotonic() > deadline:
                    raise
                explain(f"{error.strerror} in {folder}")
                if told is None or time.monotonic() - told > _REMINDER_SECONDS:
                    told = time.monotonic()
                    log.error(
                        "%s cannot write to %s: %s. Nothing is lost, and the run waits until "
                        "there is room.",
                        *(who, folder, error.strerror),
                    )
                signals.wait(time.sleep, 0.5)
    finally:
        if told is not None:
            explain("")
    if told is not None:
        log.warning("%s has room in %s again.", who, folder)
