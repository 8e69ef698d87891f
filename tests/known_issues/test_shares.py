"""Open bugs of `gridlink broker --share`."""

import subprocess
from contextlib import suppress

from tests.harness import cli
from tests.known_issues.verdict import open_bug, promised
from tests.launch.test_hearing_of_the_end import held  # noqa: F401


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
