import pytest

import gridlink
from tests.support.launch.runs import coupled


def test_a_path_given_as_the_grid_is_refused_with_the_way_to_read_it(start_run):
    with pytest.raises(gridlink.ConfigError, match=r"of type str.*Grid\.from_file"):
        gridlink.join("ocean", rank=0, grid="ocean.nc", run=start_run(coupled()).dir)
