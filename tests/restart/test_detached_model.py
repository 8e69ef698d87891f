"""A detached model's outputs go on, and so must its checkpoints."""

import pytest

import gridlink
from tests.harness import cli
from tests.support.stories import model, put, read


def test_its_checkpoints_no_longer_wait_for_its_gets(story):
    air = model("air", puts=True, reads={"ocean": {}}, checkpoint_every=20)
    run = story(model("ocean", puts=True) + air + model("log", reads={"air": {}}))
    _, air, log = map(run.link, ("ocean", "air", "log"))
    assert cli("detach", "air", "--dir", run.dir).returncode == 0
    with pytest.raises(gridlink.StepReleased, match="detached"):
        air.get("ocean", 0)
    for t in (0, 20):
        put(air, t, t + 10)
        read(log, t, t + 10, input="air")
        air.checkpoint(t + 20)
        air.abort()
        air = run.link("air")
        assert air.restart_time == t + 20
