import gridlink
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.runs.test_fields_between_puts import COARSE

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
