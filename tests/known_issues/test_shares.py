"""Open bugs of `gridlink broker --share`."""

import subprocess
from contextlib import suppress

from tests.harness import cli, wait_until
from tests.known_issues.verdict import open_bug, promised
from tests.launch.runs import STEPS, free_seeds, start_machine
from tests.launch.test_hearing_of_the_end import held  # noqa: F401
from tests.launch.test_run_needs_evidence import LAGGING, only_the_viewer_is_left


@open_bug("tools9/04")
def test_after_down_a_machine_ends_its_rank_that_hangs(held):  # noqa: F811
    run, _, machines = held
    cli("down", "--dir", run.path / "disk0")
    assert machines[0].wait() == 1
    with suppress(subprocess.TimeoutExpired):
        machines[1].wait(3 * run.spec.lost)
    stayed = machines[1].alive
    machines[1].popen.terminate()
    machines[1].wait()
    promised(not stayed, "it left only on SIGTERM")


@open_bug("core14/05")
def test_the_last_rank_may_work_on_after_its_close_on_a_drained_machine(start_run):
    text = LAGGING.replace(f"viewer {STEPS}", f"viewer {STEPS} && sleep 20")
    run, seeds = start_run(text, up=False), free_seeds()
    (hold := run.path / "hold-viewer-6").touch()
    machines = [start_machine(run, seeds, index, f"{index}/4") for index in range(4)]
    only_the_viewer_is_left(run)
    wait_until(lambda: cli("drain", "m3", "--dir", run.path / "disk0").returncode == 0)
    hold.unlink()
    promised(machines[0].wait() == 0, machines[0].output)
