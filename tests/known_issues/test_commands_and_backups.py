"""Commands for a copy that has not been started."""

from msgspec.structs import replace

from gridlink.wire import identity
from tests.known_issues.verdict import open_bug, promised


@open_bug("links41/01")
def test_a_copy_with_its_originals_freed_inode_is_known_where_inodes_have_no_generation(
    tmp_path, monkeypatch
):
    """As on NFS. The copy is in its original's place, with the inode that is on record."""
    monkeypatch.setattr(identity, "_inode_generation", lambda _: 0)
    (folder := tmp_path / "m0").mkdir()
    home = identity.home_at(folder, "nonce")
    folder.rmdir(), folder.mkdir()
    home = replace(home, inode=folder.stat().st_ino)
    promised(identity.is_unstarted(folder, home), "it passes for its original")
