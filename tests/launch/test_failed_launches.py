"""A launch that fails for a node's slurmd is no crash of the model."""

import pytest

from tests.launch.runs import MODEL, coupled
from tests.launch.test_hidden_exits import lone_model
from tests.launch.test_slurm import submit  # noqa: F401
from tests.launch.test_slurm_losses import output, require_finished_in_one_job
from tests.launch.test_what_counts_as_finished import job, notes
from tests.runs.stories import model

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


def unwritable_log_of_task_4(run):
    """Its node then fails to launch it. Gives srun's setting, by its new name and its old."""
    for task in range(4):
        (run.path / f"task{task}").mkdir()
    return 'env = { SRUN_OUTPUT = "task%t/out", SLURM_STDOUTMODE = "task%t/out" }'


@pytest.mark.parametrize("launcher", ["", "srun "])
def test_a_step_that_lacks_a_task_is_restarted(start_run, submit, launcher):  # noqa: F811
    """srun lets the other tasks go on, even with --kill-on-bad-exit."""
    run = start_run(coupled(True, 5), up=False)
    plain = f'command = "{MODEL} ocean'
    failing = f'{unwritable_log_of_task_4(run)}\ncommand = "{launcher}{MODEL} ocean'
    run.file.write_text(run.file.read_text().replace(plain, failing))
    steer = "until grep -qs 'launch failed' run/logs/ocean.all.log; do sleep 0.1; done; mkdir task4"
    submit(run, steer=steer).result()
    assert "Slurmd could not connect IO" in output(run) and "Restarting it" in output(run)
    require_finished_in_one_job(run)


def test_nor_has_it_finished_when_the_others_have(start_run, submit):  # noqa: F811
    """srun gives 0 then."""
    run = start_run('timeouts = { lost = "1h", stalled = "2h" }\n' + model("ocean", 5), up=False)
    (run.path / "ocean.py").touch()
    keys = f'command = "python ocean.py"\n{unwritable_log_of_task_4(run)}\n'
    run.file.write_text(f'{run.file.read_text()}{keys}outputs.o = {{ every = 1, fields = ["x"] }}')
    submit(run).result()
    assert "RunFailed: ocean was launched only in part" in output(run)
