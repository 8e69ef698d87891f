"""A chain that a release left in mid-month goes on here as it did there. Never write its archive
anew to make this pass: `released_chain.py` says how to add one."""

import json

import numpy as np
import pytest
import xarray

import gridlink
from gridlink.wire.folder import RunFolder
from tests.support import stored
from tests.support.upgrade import released_chain
from tests.support.upgrade.file_systems import as_if_from_another_file_system


def assert_same_reads(found, expected):
    assert found.keys() == expected.keys()
    for key in found:
        np.testing.assert_allclose(found[key], expected[key], rtol=1e-13, err_msg=key)


@pytest.mark.parametrize("name", sorted(path.name for path in stored.HERE.glob("chain_*.tar.xz")))
def test_its_reads_recording_files_and_stores_are_those_of_the_release(name, tmp_path, monkeypatch):
    stored.unpack(name, tmp_path)
    as_if_from_another_file_system(RunFolder(tmp_path / "run"))
    expected = tmp_path / "expected"
    first, second = (
        json.loads((expected / name).read_text()) for name in ("first_reads.json", "reads.json")
    )
    assert released_chain.job(tmp_path) == 0
    assert_same_reads(json.loads((tmp_path / "reads.json").read_text()), second)

    outputs = [*expected.rglob("*.nc"), *expected.rglob("*.zarr")]
    assert len(outputs) == 30 + 1 + 2
    for theirs in outputs:
        ours = tmp_path / theirs.relative_to(expected)
        engine = "zarr" if theirs.is_dir() else "netcdf4"
        both = (xarray.load_dataset(path, engine=engine) for path in (ours, theirs))
        xarray.testing.assert_allclose(*both, rtol=1e-13, atol=0)

    monkeypatch.setenv("GRIDLINK_REPLAY", str(tmp_path / "recording"))
    replayed = {}
    with gridlink.join("ocean", rank=0, grid=released_chain.OCEAN) as link:
        for t in range(0, released_chain.END, released_chain.DAY // 4):
            replayed |= released_chain.ocean_reads(link, t)
    assert_same_reads(replayed, first | second)
