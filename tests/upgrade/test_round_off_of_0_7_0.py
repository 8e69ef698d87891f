"""Means and merged fractions keep their bounds, from the first read that 0.7.0 had not made.

Never write the archive anew to make this pass. It is what `store` wrote under 0.7.0.
"""

import os
import sys
import tempfile
from unittest.mock import patch

import numpy as np
import pytest

from tests.harness import Run, cli
from tests.support import stored
from tests.support.plan.exchange import dealt, globe, tripolar

ARCHIVE = "round_off_0.7.0.tar.gz"
TEXT = """
[components.ice]
ranks = 2
checkpoint_every = 10
outputs.out = { every = 1, fields = { cover = "%", ice = "1", open = "1" } }
[components.air]
ranks = 2
checkpoint_every = 10
inputs.direct = { from = "ice.out", fields = ["cover"], delivery = "direct" }
inputs.bundled = { from = "ice.out", fields.cover.units = "1", delivery = "bundled" }
inputs.merged.merge.ice = { from = "ice.out", fields.cover.weight_by = "ice" }
inputs.merged.merge.sea = { from = "ice.out", fields.cover.weight_by = "open" }
"""
INPUTS = "direct", "bundled", "merged"
ICE, AIR = tripolar(), globe(17, 9)
SHARE = np.random.default_rng(1).integers(0, 17, ICE.size) / 16


def job(run, puts, reads):
    """Each of the air's ranks makes so many reads. Gives what they got, by time and rank."""

    def join(name, rank, **options):
        with patch.dict(os.environ, GRIDLINK_BROKER=f"b{rank}"):
            return run.join(name, rank, **options)

    links = {
        name: [
            join(name, rank, grid=grid, cells=cells) for rank, cells in enumerate(dealt(grid, 2))
        ]
        for name, grid in (("ice", ICE), ("air", AIR))
    }
    got = {}
    for t in range(puts):
        for link, own in zip(links["ice"], dealt(ICE, 2), strict=True):
            full = np.full(len(own), 100.0)
            link.put("out", t, {"cover": full, "ice": SHARE[own], "open": 1 - SHARE[own]})
        for rank, link in enumerate(links["air"]):
            if t < reads[rank]:
                direct, bundled, merged = (link.get(name, t, timeout=60) for name in INPUTS)
                values = (frame["cover"].filled(0) for frame in (direct, bundled, merged))
                got[t, rank] = np.array([*values, merged.fraction("cover")])
    for link in (*links["ice"], *links["air"]):
        link.close()
    run.down()
    return got


def is_bounded(read):
    """Percent, a share and a merged fraction pass their bounds together, or none does."""
    (verdict,) = {*(read[[0, 1, 3]].max(axis=1) <= [100, 1, 1])}
    return verdict


def store(archive):
    with tempfile.TemporaryDirectory() as scratch:
        run = Run(scratch, TEXT)
        run.dir.mkdir()
        run.folder.token_file.touch(0o600)
        run.folder.token_file.write_text("stored")
        got = job(run.up(), 3, (2, 1))
        np.savez(run.dir / "got.npz", *(got[0, rank] for rank in (0, 1)))
        stored.pack(run.dir, archive, (*stored.RUN_FOLDER, "token", "got.npz"))


def test_a_full_cover_and_a_merged_fraction_stay_within_their_bounds(start_run):
    got = job(start_run(TEXT), 1, (1, 1))
    assert all(map(is_bounded, got.values()))
    assert {*got[0, 1][0]} == {100} and got[0, 1][3].min() > 1 - 1e-12


@pytest.mark.parametrize("then", ["another job", "a rewind"])
def test_the_reads_that_0_7_0_began_keep_their_bits(start_run, then):
    run = start_run(TEXT, up=False)
    stored.unpack(ARCHIVE, run.dir)
    old = [*np.load(run.dir / "got.npz").values()]
    assert not any(map(is_bounded, old))

    def check(got, first_new):
        for (t, rank), read in got.items():
            assert is_bounded(read) if t >= first_new else read.tobytes() == old[rank].tobytes()

    check(job(run.up(), 4, (4, 4)), 2)
    if then == "a rewind":
        assert cli("rewind", "--dir", run.dir, "--to", 0).returncode == 0
    check(job(run.up(), 4, (4, 4)), 0 if then == "a rewind" else 2)


if __name__ == "__main__":
    store(sys.argv[1])
