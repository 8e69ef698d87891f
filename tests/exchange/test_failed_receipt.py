import pytest

import gridlink
from tests.support.stories import pair, values


def test_a_receipt_raises_its_puts_own_error_each_time(story):
    """An interrupt may have taken the place of the first."""
    run = story(pair())
    ocean = run.link("ocean")
    ocean.put("out", 0, {"x": values(0)})
    run.down()
    receipt = ocean.put("out", 10, {"x": values(10)}, wait=False)
    said = []
    for _ in range(2):
        with pytest.raises(gridlink.RunStopped) as caught:
            receipt.wait()
        said.append(str(caught.value))
    assert said[0] == said[1] and 'put("out", t=10)' in said[0]
