"""Under `--share`, the run is over only when the ranks' processes have exited well."""

import os
import signal

import pytest

from gridlink.client import admin
from gridlink.wire.folder import RunFolder
from tests.harness import wait_until
from tests.support.launch.runs import EVERY_STEP, STEPS, coupled, free_seeds, reads, start_machine


@pytest.mark.parametrize("component", ["viewer", "ocean"])
def test_a_rank_that_crashes_well_after_its_close_is_restarted(start_run, component):
    late = "if mkdir crashed; then sleep 5; exit 3; fi; echo >> finished"
    text = coupled(checkpoints=True, viewer=True)
    text = text.replace(f'{component} {STEPS}"', f'{component} {STEPS} || exit; {late}"')
    run, seeds = start_run(text, up=False), free_seeds()
    machines = [start_machine(run, seeds, index, f"{index}/3") for index in range(3)]
    outputs = [machine.result() for machine in machines]
    assert any("Restarting" in output for output in outputs)
    assert len((run.path / "finished").read_text()) == (2 if component == "viewer" else 3)
    assert reads(run, "viewer") == EVERY_STEP


def test_a_reader_that_is_restarted_late_does_not_restart_its_producer_again(start_run):
    late = "if mkdir crashed; then until [ -e go ]; do sleep 0.05; done; exit 3; fi; echo >> done"
    text = coupled(checkpoints=True).replace(f'ocean {STEPS}"', f'ocean {STEPS} || exit; {late}"')
    run, seeds = start_run(text, up=False), free_seeds()
    (done := run.path / "done").touch()
    machines = [start_machine(run, seeds, index, f"{index}/3") for index in range(3)]
    wait_until(lambda: len(done.read_text()) == 1)
    folder = RunFolder(run.path / "disk0")
    wait_until(lambda: {rank.state for rank in admin.status(folder).ranks} == {"closed"})
    os.kill(machines[2].pid, signal.SIGSTOP)  # The atmosphere's supervisor, but not its broker.
    try:
        (run.path / "go").touch()
        wait_until(lambda: len(done.read_text()) == 3)
    finally:
        os.kill(machines[2].pid, signal.SIGCONT)
    outputs = [machine.result() for machine in machines]
    assert "Restarting atmosphere, which may have seen ocean close" in outputs[0] + outputs[1]
    assert outputs[2].count("atmosphere 0 begins") == 2
    assert len(done.read_text()) == 3
