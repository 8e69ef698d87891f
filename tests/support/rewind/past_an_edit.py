"""Jobs around an edit that a rewind goes back over."""

from tests.support.edits.editing import steps, text

OUTPUT = '{ x = { units = "K" }, y = { units = "K" } }'
KEPT = "[storage]\nkeep_checkpoints = 4"


def source(fields='["x"]', more="", output=OUTPUT):
    return text(output, fields, more=more + KEPT).replace(
        "ranks = 1\ninputs", "ranks = 1\ncheckpoint_every = 40\ninputs"
    )


def job(run, begin, end, down=True):
    """Air's frames, by input and time."""
    ocean, air, frames = run.up().link("ocean"), run.link("air"), {}
    assert ocean.restart_time == air.restart_time == begin
    for t in range(begin, end, 10):
        steps(ocean, t)
        if t % 40 == 0:
            air.checkpoint(t)
        frames |= {(name, t): air.get(name, t) for name in air.spec.inputs if air.due(name, t)}
    for link in (ocean, air):
        link.checkpoint(end), link.close()
    if down:
        run.down()
    return frames
