from pathlib import Path

import pytest


@pytest.fixture
def real_grids():
    folder = Path(__file__).parents[3] / "shared" / "grids"
    if not folder.is_dir():
        pytest.skip("the real grid files are not beside the repository")
    return folder
