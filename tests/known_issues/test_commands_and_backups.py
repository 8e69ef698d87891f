"""A folder's place may mislead."""

import shutil

from gridlink.wire.folder import RunFolder
from tests.harness import cli, wait_until
from tests.known_issues.verdict import open_bug, promised
from tests.launch.test_folders_name_their_run import _sockets, old, renamed  # noqa: F401
from tests.launch.test_identity_apart import start
from tests.launch.test_voters import voters


@open_bug("jobs32/04")
def test_a_backup_in_its_originals_old_place_does_not_speak_for_it(old):  # noqa: F811
    (old.path / "moved").mkdir()
    (backup := old.path / "disk0").rename(folder := old.path / "moved/renamed")
    shutil.copytree(folder, backup, ignore=_sockets)
    seeds = ",".join(RunFolder(folder).manifest().seeds)
    first = renamed(old, seeds, 0, "--name", "m0", "--dir", folder)
    start(old, seeds, 1), start(old, seeds, 2)
    wait_until(lambda: RunFolder(folder).card("m0").pid == first.pid)
    voters(folder)
    done = cli("detach", "air", "--dir", backup)
    promised(done.returncode, done.stdout)
