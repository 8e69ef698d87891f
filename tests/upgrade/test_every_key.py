"""A release's run with every key of an input goes on, with no edit, as it did under that release.

Never write an archive anew to make this pass: `every_key.py` says how to add one.
"""

import numpy as np
import pytest

from gridlink import ConfigError
from tests.support import stored
from tests.support.upgrade import every_key


@pytest.mark.parametrize("name", sorted(p.name for p in stored.HERE.glob("every_key_*.tar.xz")))
def test_its_frames_are_those_of_the_release(name, tmp_path):
    stored.unpack(name, tmp_path)
    found = every_key.job(tmp_path, name, every_key.END, "edited" in name)
    with np.load(tmp_path / "frames.npz") as expected:
        assert found.keys() == {*expected}
        for key, planes in found.items():
            np.testing.assert_allclose(planes, expected[key], rtol=1e-13, err_msg=key)


def test_its_total_at_a_coast_is_refused_unless_the_run_file_gains_strays(tmp_path, monkeypatch):
    """The releases ran it without that key."""
    stored.unpack(name := "every_key_0.7.0.tar.xz", tmp_path)
    monkeypatch.setattr(every_key, "TEXT", every_key.TEXT.replace('strays = "drop"', ""))
    with pytest.raises(ConfigError, match=r'air\.wind: "total" is extensive'):
        every_key.job(tmp_path, name, every_key.END)
