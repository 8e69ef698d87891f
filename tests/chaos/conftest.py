import pytest

from tests.support.grids.shapes import REAL_GRIDS


@pytest.fixture
def real_grids():
    if not REAL_GRIDS.is_dir():
        pytest.skip("the real grid files are not beside the repository")
    return REAL_GRIDS
