"""A job that stops, or a shard that moves, while a live run is copied does not spoil the copy."""

import pytest

from gridlink import ConfigError, DataLost, GridlinkError
from gridlink.launch.rewind import rewind
from tests.harness import wait_until
from tests.support.copies.backups import (
    CUTS,
    RECORDS,
    STEPS,
    copy,
    copy_live,
    goes_on_from,
    restore,
)
from tests.support.stories import exchange, pair


@pytest.mark.parametrize("machines", [False, True], ids=["synced", "in memory"])
@pytest.mark.parametrize("event", ["stop", "move", "move and stop"])
@pytest.mark.parametrize("first, last, time", [(RECORDS, STEPS, 80), (STEPS, RECORDS, 40)])
def test_it_goes_on_from_the_cut_that_its_steps_reach(story, first, last, time, event, machines):
    run = story(pair(CUTS, CUTS), brokers=3, simulate_machines=machines)
    with run.link("ocean") as ocean, run.link("air", broker="b2") as air:

        def go_past(cut):
            exchange(ocean, air, *range(ocean.next_time("out"), cut, 10))
            ocean.checkpoint(cut), air.checkpoint(cut)
            exchange(ocean, air, cut, cut + 10)

        go_past(40)
        copy_live(run, first)
        if "move" in event:
            run.kill_broker(gone := run.holders("ocean")[1])
            wait_until(lambda: len({*run.holders("ocean")} - {gone}) == 2)
        go_past(80)
        if "stop" not in event:
            copy_live(run, last)
    run.down()
    if "stop" in event:
        copy(run, *last, "stopped")
    restore(run)
    if first == STEPS:  # Saved steps are missing, which only the user may give up.
        with pytest.raises(DataLost, match="gridlink rewind"):
            run.up().link("ocean")
        with pytest.raises(GridlinkError):
            run.down()
        with pytest.raises(ConfigError, match=f"--to {time}"):
            rewind(run.folder, None)
        rewind(run.folder, time)
    assert goes_on_from(run) == time
