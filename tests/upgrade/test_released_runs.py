"""A run that a release stopped in mid-day goes on here as it did there, with its recording and its
archive. Never write an archive anew to make this pass: `released.py` says how to add one."""

import numpy as np
import pytest
import xarray

from gridlink.wire.folder import RunFolder
from tests.support import stored
from tests.support.upgrade import released
from tests.support.upgrade.file_systems import as_if_from_another_file_system


def assert_as_released(found, expected):
    for key in found:
        np.testing.assert_allclose(found[key], expected[key], rtol=1e-13, err_msg=key)


@pytest.mark.parametrize(
    "archive", sorted(stored.HERE.glob("released_*.tar.xz")), ids=lambda path: path.name
)
def test_its_frames_recording_and_archive_are_those_of_the_release(archive, tmp_path, monkeypatch):
    stored.unpack(archive, tmp_path)
    as_if_from_another_file_system(RunFolder(tmp_path / "run"))
    with np.load(tmp_path / "frames.npz") as file:
        expected = dict(file)
    found = released.job(tmp_path, released.END)
    noon = released.STOP - 2 * released.STEP
    assert found.keys() == {key for key in expected if int(key.split()[-1]) >= noon}
    assert_as_released(found, expected)

    monkeypatch.setenv("GRIDLINK_REPLAY", str(tmp_path / "recording"))
    replayed = {}
    for rank in range(2):
        with released.join("air", rank)[0] as link:
            for t in range(0, released.COMPARED, released.STEP):
                replayed |= released.read(link, t)
    assert replayed.keys() == {key for key in expected if key.startswith("air")}
    assert_as_released(replayed, expected)

    files = sorted((tmp_path / "archive").rglob("*.nc"))
    assert len(files) == 28 + 1
    for file in files:
        ours = xarray.load_dataset(tmp_path / "run" / file.relative_to(tmp_path))
        xarray.testing.assert_equal(ours, xarray.load_dataset(file))
