"""What to tell users when a stream ends inside a window, whose puts then reach no file."""

from gridlink import RunHandle
from gridlink.dates import time_label
from gridlink.spec import Coupling, RunSpec, count_due, duration_text


def unfinished(handle: RunHandle, run: RunSpec, coupling: Coupling, t: int) -> str:
    """What the read at `t` lacks; empty if none of its puts was made."""
    read, period = coupling.input, coupling.output.every
    ranks = [rank for rank in handle.status().ranks if rank.component == coupling.producer]
    unput = min(
        (rank.outputs[read.output] for rank in ranks if read.output in rank.outputs), default=0
    )
    first, last = coupling.window(t)
    cause = f"{coupling.producer} has ended, and"
    if 0 < coupling.output.end <= last:  # The stream then ends before its producer does.
        unput, cause = coupling.output.end, "The run ends first, so"
    if not first < unput <= last:
        return ""
    lacking = count_due(period, unput, last) + 1
    what = "its last put" if lacking == 1 else f"its last {lacking} puts"
    text = f"{cause} it lacks {what}, up to {time_label(run, last)}. "
    if coupling.consumer in run.components:
        text += "A later job that puts on from there completes it."
    else:
        text += (
            "A guest's reads end with the job, so no later one can write it. An archiver in the "
            "run file misses nothing."
        )
    if lacking == 1 and not read.lag:
        text += (
            " If each put stands for the period that it begins, as in a loop over range(0, end), "
            f'then lag = "{duration_text(period)}", one period, gives a new run all its files.'
        )
    return text
