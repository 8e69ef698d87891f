"""A launch that fails for a node's slurmd is no crash of the model."""

import pytest

from tests.launch.test_hidden_exits import lone_model
from tests.launch.test_what_counts_as_finished import job, notes

# What Slurm 22.05's srun says and gives while a node's slurmd is stopped.
FAILING = """
echo >> tries
[ $(wc -l < tries) -gt {} ] && exec python ocean.py
echo "srun: error: Application launch failed: {}" >&2
exit 233
"""


def launched_after(start_run, failures, why="Communication connection failure"):
    run = lone_model(start_run, "sh ocean.sh")
    (run.path / "ocean.sh").write_text(FAILING.format(failures, why))
    return run


def test_failed_launches_are_not_one_crash_that_repeats(start_run):
    job(run := launched_after(start_run, 3)).result()
    assert notes(run, "ocean") == [10, 20, 30, 40]


@pytest.mark.parametrize(
    ("why", "status"), [("Communication connection failure", 75), ("Invalid job credential", 1)]
)
def test_a_node_that_stays_out_of_reach_leaves_the_run_to_the_next_job(start_run, why, status):
    assert job(launched_after(start_run, 9, why), "--restarts", "2").wait() == status
