import numpy as np
import pytest

import gridlink
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.runs.stories import exchange, pair, values
from tests.runs.test_fields_between_puts import COARSE
from tests.runs.test_replays_after_a_power_cut import cut_the_power, put_other_values

LAGGED = """
storage.recover = "together"

[components.air]
ranks = 1
checkpoint_every = 4
outputs.gases = { every = 2, scalars = true, fields = ["co2"] }

[components.sea]
ranks = 1
checkpoint_every = 4
inputs.gases = { from = "air.gases", every = 1, lag = 2, between = "linear" }
"""


@open_bug("a-mismatching-replay-is-served")
def test_a_replay_that_differs_after_a_power_cut_is_not_served(story):
    run = story(pair(max_behind=20), brokers=4)
    ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b2")
    exchange(ocean, air, 0)
    ocean.abort(), air.abort()
    ocean, air = cut_the_power(run, 0), run.link("air", broker="b2")
    with pytest.raises(gridlink.ReplayMismatch):
        put_other_values(ocean, 0)
    got = outcome(air.get, "ocean", 0, timeout=60)
    promised(isinstance(got, gridlink.GridlinkError) or np.allclose(got["x"], values(0)), got)


@open_bug("between-put-ahead-of-a-cut")
def test_a_cut_needs_no_put_that_no_reader_has_used(start_run):
    run = start_run(LAGGED)
    with run.join("air", grid=COARSE) as air, run.join("sea", grid=COARSE) as sea:
        for t in range(4):
            if air.due("gases", t):
                air.put("gases", t, {"co2": 400.0})
            if sea.due("gases", t):
                sea.get("gases", t)
        air.checkpoint(4), sea.checkpoint(4)
    run.down()
    run.up()
    link = outcome(run.join, "air", grid=COARSE)
    if is_joined := isinstance(link, gridlink.Link):
        link.close()
    promised(is_joined and link.restart_time == 4, link)
