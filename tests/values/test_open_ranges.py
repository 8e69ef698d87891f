import numpy as np
import pytest

import gridlink
from tests.support.stories import INDEX, pair


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("dtype", ["float32", "float64"])
def test_a_valid_range_may_have_only_one_end(story, dtype):
    run = story(pair().replace('units = "1"', f'dtype = "{dtype}", valid = [0, inf]'))
    ocean, largest = run.link("ocean"), np.finfo(dtype).max
    for bad in (-1, np.inf):
        with pytest.raises(gridlink.OutOfRange):
            ocean.put("out", 0, {"x": np.full(INDEX.shape, bad, dtype)})
    ocean.put("out", 0, {"x": np.full(INDEX.shape, largest)})
    run.down()
    assert (run.up().link("air").get("ocean", 0)["x"] == largest).all()
