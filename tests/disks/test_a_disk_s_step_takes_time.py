"""Calls allow a disk's step the time that its broker does, or they would give up before a move."""

from types import SimpleNamespace

from gridlink.broker.disk import FolderDisk


def test_a_step_counts_as_advancing_for_as_long_as_its_size_allows(tmp_path, monkeypatch):
    disk, now = FolderDisk(tmp_path), 100.0
    with monkeypatch.context() as patch:
        patch.setattr("gridlink.broker.disk.time", SimpleNamespace(monotonic=lambda: now))
        with disk._watched():
            disk._step(4_000_000)
            now += 3
            assert disk.quiet() == 0
            now += 5
            assert disk.quiet() == 4
        assert disk.quiet() == 8
