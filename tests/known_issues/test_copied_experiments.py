"""Open bugs of copies of a run whose archive is outside its folder."""

import shutil
import tempfile
from pathlib import Path

from gridlink.wire.folder import RunFolder
from tests.apps.test_archive import with_archiver
from tests.apps.test_archive_jobs import job
from tests.harness import results
from tests.known_issues.verdict import open_bug, promised


@open_bug("links51/02")
def test_a_copy_on_another_file_system_of_a_run_just_restored_is_a_run_of_its_own(start_run):
    results(job(run := start_run(with_archiver(1)), 0, 1, "--out", run.path / "out"))
    shutil.copytree(removed := run.dir.rename(run.path / "removed"), run.dir, symlinks=True)
    shutil.rmtree(removed)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as place:
        copy = shutil.copytree(run.dir, Path(place, "copy"), symlinks=True)
        own, far = (RunFolder(each).identify()[0].run for each in (run.dir, copy))
    promised(own != far, "either may take the archive")
