"""A job with a recorded model."""

from tests.support.stories import put, read


def recorded_job(tape, run, *times):
    put(run.up().link("ocean"), *times)
    read(tape.record(run), *times)
    run.down()
