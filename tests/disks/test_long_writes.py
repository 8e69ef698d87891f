"""A long write gives way to the horizons that gets are waiting for."""

import fcntl
import os
import time

import pytest

from gridlink.broker.storage.own_disk import SHORT_WRITE, OwnDisk
from gridlink.wire.folder import RunFolder, RunManifest
from tests.harness import Run
from tests.support.stories import pair

DATA = os.urandom(1 << 20)


@pytest.mark.parametrize(
    ("seconds_apart", "seconds_since", "longest"),
    [(0.05, 0, SHORT_WRITE), (0.5, 0, len(DATA)), (0.05, 2, len(DATA))],
    ids=["often", "seldom", "no longer"],
)
def test_a_long_write_is_cut_up_only_while_horizons_are_written_often(
    tmp_path, monkeypatch, seconds_apart, seconds_since, longest
):
    folder = RunFolder(tmp_path / "run")
    folder.create(RunManifest(run=Run(tmp_path, pair()).spec))
    folder.data_dir("b0").mkdir(parents=True)
    disk, now, sizes = OwnDisk(folder, "b0", folder.run_id), 0.0, []

    def pwritev(descriptor, buffers, offset, real=os.pwritev):
        if not fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT:
            pytest.skip("this file system has only the page cache")
        sizes.append(len(buffers[0]))
        return real(descriptor, buffers, offset)

    with monkeypatch.context() as patch:
        patch.setattr(time, "monotonic", lambda: now)
        horizons = disk.horizons()
        for record in range(10):
            now += seconds_apart
            horizons.write("b0", 1, record * disk.block, [bytes(disk.block)])
        now += seconds_since
        patch.setattr(os, "pwritev", pwritev)
        disk.write("b0", 1, 0, [DATA[:1000], DATA[1000:]])
    assert max(sizes) == longest
    assert disk.read("b0", 1, 0, len(DATA)).tobytes() == DATA
