"""A broker that is still writing is not killed."""

from types import SimpleNamespace

from gridlink.launch import local
from gridlink.wire.folder import RunFolder


def test_though_another_shard_has_removed_more_than_it_writes(tmp_path, monkeypatch):
    folder, clock = RunFolder(tmp_path), SimpleNamespace(now=0)
    (disk := folder.data_dir("b0")).mkdir(parents=True)
    (old := disk / "b0.000000001.shard").write_bytes(bytes(1000))

    def sleep(_):
        clock.now += 2
        (disk / "b1.000000001.shard").write_bytes(bytes(min(clock.now, 200)))
        if clock.now == 10:
            old.unlink()

    monkeypatch.setattr(local, "time", SimpleNamespace(monotonic=lambda: clock.now, sleep=sleep))
    assert not local.await_writers(folder, lambda: True)
    assert 200 + local.STOP_TIMEOUT <= clock.now < 210 + local.STOP_TIMEOUT
