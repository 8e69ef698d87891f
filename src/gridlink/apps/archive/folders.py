"""Where the run's folder keeps a spare of the monthly totals, so that a backup has its own."""

import os
from pathlib import Path

from gridlink import Link, RunHandle
from gridlink.util.outside.notes import NOTES, hashed


def spare_folder(handle: RunHandle, link: Link, work: Path) -> Path:
    """For a second copy of the monthly totals in that `work` folder."""
    writer = link.component
    if writer not in handle.spec().components:  # A guest has another name in each job.
        writer = f"@guest{hashed(os.fsencode(work.resolve()))}"
    return handle.path.resolve() / NOTES / f"{writer}.totals" / work.name
