"""An archiver reads a lagged input past a job's end, so its inputs stop at different times."""

from tests.support.launch.scripts import job, write
from tests.support.verdict import open_bug, promised

RUN = """
run.end = 40
[components.ocean]
ranks = 1
command = "python ocean.py"
checkpoint_every = 20
outputs.out = { every = 10, fields.x = "1" }
[components.archiver]
ranks = 1
command = "gridlink archive"
inputs.now = "ocean.out"
inputs.late = { from = "ocean.out", lag = 20 }
"""
OCEAN = """
with join() as link:
    for t in link.times(10):
        link.put("out", t, {"x": [float(t)]})
        if link.checkpoint_due(t + 10):
            link.checkpoint(t + 10)
"""


@open_bug("record6/01")
def test_an_archiver_with_a_plain_and_a_lagged_input_gains_checkpoints_at_a_cut(start_run):
    write(run := start_run(RUN, up=False), ocean=OCEAN)
    assert (command := job(run, "--for", "20")).wait() == 75, command.output
    run.file.write_text(RUN + "checkpoint_every = 20\n")
    status = (command := job(run)).wait()
    assert not status or "only some of its calls" in command.output, command.output
    promised(not status, command.output)
