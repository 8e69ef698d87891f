"""`checkpoint(t, wait=False)`, with real brokers."""

import pytest

from gridlink import Grid
from gridlink.errors import NotSaved, RunStopped, UsageError
from tests.harness import wait_until

GRID = Grid.rectilinear([0, 10], [0, 10])
MODEL = "[components.model]\nranks = 1\ncheckpoint_every = 10\n"
OUTPUT = 'outputs.out = { every = 10, fields = ["x"] }\ninputs.in = "model.out"\n'


@pytest.mark.parametrize("storage", ["", 'storage.recover = "together"\n'])
def test_the_next_checkpoint_and_close_finish_it(start_run, storage):
    run = start_run(storage + MODEL + OUTPUT)
    with run.join("model", grid=GRID) as link:
        with pytest.raises(UsageError, match="has to come first"):
            link.checkpoint(10, wait=False)
        for t in range(0, 50, 10):
            link.put("out", t, {"x": [[t + 1.0]]}, wait=False)
            assert link.get("in", t)["x"] == t + 1
            receipt = link.checkpoint(t + 10, wait=False)
            assert link.restart_time >= t
    receipt.wait()
    run.down()
    run.up()
    with run.join("model", grid=GRID) as link:
        assert link.restart_time == 50


def test_one_that_was_not_saved_in_time_stays_on_its_way(start_run):
    run = start_run('timeouts.lost = "3s"\n' + MODEL)
    link, brokers = run.join("model", grid=GRID), list(run.broker_processes())
    for name in brokers:
        run.pause_broker(name)
    receipt = link.checkpoint(10, wait=False)
    with pytest.raises(NotSaved, match=r"checkpoint\(t=10\)"):
        link.close()
    assert link.restart_time == 0
    for name in brokers:
        run.resume_broker(name)
    wait_until(lambda: link.restart_time == 10)
    receipt.wait()


def test_close_and_the_receipt_raise_its_error(start_run):
    run = start_run(MODEL)
    link = run.join("model", grid=GRID)
    run.down()
    receipt = link.checkpoint(10, wait=False)
    for call in (link.close, receipt.wait):
        with pytest.raises(RunStopped, match=r"checkpoint\(t=10\)"):
            call()
