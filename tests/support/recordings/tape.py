"""A fixture that records a model's reads."""

from contextlib import contextmanager

import pytest

import gridlink
from tests.support.stories import GRID


@pytest.fixture
def tape(tmp_path, monkeypatch):
    class Tape:
        path = tmp_path / "tape"

        @contextmanager
        def _set(self, variable):
            with monkeypatch.context() as patch:
                patch.setenv(variable, str(self.path))
                yield

        def record(self, run, rank=0, grid=GRID, **options):
            with self._set("GRIDLINK_RECORD"):
                return run.link("air", rank, grid=grid, **options)

        def replay(self, grid=GRID, **options):
            with self._set("GRIDLINK_REPLAY"):
                return gridlink.join("air", grid=grid, **options)

    return Tape()
