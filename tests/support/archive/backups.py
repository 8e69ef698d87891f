"""An archived ocean with many cuts, and a backup of its run."""

import shutil

from tests.support.archive.tape import MEANS

OCEAN = MEANS.partition("[components.archiver]")[0]
MANY_CUTS = "storage.keep_checkpoints = 9"


def back_up(run, tmp_path):
    shutil.copytree(run.dir, tmp_path / "backup", symlinks=True)
