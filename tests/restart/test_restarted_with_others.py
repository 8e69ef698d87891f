"""A healthy rank whose component is restarted from elsewhere."""

import pytest

import gridlink
from gridlink.client import admin
from tests.support.stories import Pending, cause, exchange, pair, read


@pytest.mark.parametrize("call", ["checkpoint", "get"])
def test_its_call_says_so(story, call):
    run = story(pair(air={"checkpoint_every": 10}))
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0)
    if call == "get":
        pending = Pending(air.get, "ocean", 10)
        cause(run, "computing")
    admin.restart(run.folder, run.folder.card("b0"), "air", 0, 60)
    with pytest.raises(gridlink.PeerLost, match="is being restarted from its last checkpoint"):
        pending.result() if call == "get" else air.checkpoint(10)
    read(again := run.link("air"), 0)
    exchange(ocean, again, 10)
