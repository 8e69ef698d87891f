"""A disk tells a read that fails from a file that ends."""

import pytest

from gridlink.broker.disk import FolderDisk


def test_a_read_error_is_not_a_short_file(tmp_path):
    """Nothing is mapped at the start of a process's memory, so reading it gives EIO."""
    (tmp_path / "s.000000001.shard").symlink_to("/proc/self/mem")
    with pytest.raises(OSError, match="Input/output error"):
        FolderDisk(tmp_path).read("s", 1, 0, 16)


def test_a_read_is_short_where_the_file_ends(tmp_path):
    (tmp_path / "s.000000001.shard").write_bytes(b"abcdef")
    assert FolderDisk(tmp_path).read("s", 1, 4, 16).tobytes() == b"ef"
    assert FolderDisk(tmp_path).read("s", 1, 9, 16).tobytes() == b""
