"""A grid file to map into memory."""

from unittest.mock import Mock

import pytest

from gridlink.grids import files, mapped
from tests.support.grids import shapes


@pytest.fixture
def path(tmp_path, monkeypatch):
    (tmp_path / "run.json").touch()
    monkeypatch.setenv("GRIDLINK_RUN", str(tmp_path))
    monkeypatch.setattr(mapped, "LARGE", 0)
    monkeypatch.setattr(mapped, "SETTLED", 0.05)
    monkeypatch.setattr(files, "read_grid", Mock(wraps=files.read_grid))
    shapes.save(shapes.with_land(shapes.rotated(80)), tmp_path / "grid.nc")
    return tmp_path / "grid.nc"
