"""A launch that fails for a node's slurmd is no crash of the model."""

import re

import pytest

from tests.support.launch.hidden_exits import lone_model
from tests.support.launch.runs import EVERY_STEP, MODEL, coupled, reads
from tests.support.launch.scripts import job, notes, write
from tests.support.slurm.cluster import submit  # noqa: F401
from tests.support.slurm.failed_launches import lacking_task_4
from tests.support.slurm.losses import output
from tests.support.stories import model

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


LONE_OCEAN = """
import gridlink, os
grid = gridlink.Grid.rectilinear(range(6), [0, 1])
with gridlink.join("ocean", grid=grid, cells=[int(os.environ["SLURM_PROCID"])]) as link:
    for t in link.times(10):
        link.put("o", t, {"x": [0.0]})
"""


def lone_ocean_lacking_a_task(start_run, command):
    """Nobody waits for it, so its other tasks finish, and srun gives 0."""
    run = start_run("run.end = 20\n" + model("ocean", 5, command=command), up=False)
    output = 'outputs.o = { every = 10, fields = ["x"] }'
    run.file.write_text(f"{run.file.read_text()}{lacking_task_4(run)}\n{output}")
    (run.path / "ocean.py").write_text(LONE_OCEAN)
    return run


@pytest.mark.parametrize("command", ["srun python ocean.py", "python ocean.py"])
def test_a_step_that_lacked_a_task_has_not_finished(start_run, submit, command):  # noqa: F811
    submit(run := lone_ocean_lacking_a_task(start_run, command)).result()
    assert "launch failed" in output(run)
    assert re.search("RunFailed: ocean gave the status 0, but .*had not joined", output(run))


def test_its_partners_do_not_wait_until_they_stall(start_run, submit):  # noqa: F811
    one_way = coupled(True, 5).replace('inputs.partner = "atmosphere.state"', "")
    run = start_run(one_way.replace('lost = "60s"', 'stalled = "15s"'), up=False)
    (run.path / "hold-ocean-0").touch()
    ocean = f'"{MODEL} ocean {len(EVERY_STEP)}"'
    run.file.write_text(run.file.read_text().replace(ocean, f"{ocean}\n{lacking_task_4(run)}"))
    submit(run, "--restarts", "0").result()
    assert "task 4 launch failed" in output(run)
    assert "PeerStalled" not in output(run) and "has hung" not in output(run)
    assert "srun could not reach a node to start ocean" in output(run)


def test_a_models_own_words_about_a_launch_restart_nothing(start_run, submit):  # noqa: F811
    ocean, words = f"{MODEL} ocean {len(EVERY_STEP)}", "srun: error: task 1 launch failed: old"
    chatty = f"printf '%s\\\\n' '{words}' '{words}' >&2; {ocean}"
    submit(run := start_run(coupled(True).replace(ocean, chatty), up=False)).result()
    assert words in output(run) and "Restarting" not in output(run)
    assert reads(run, "ocean") == reads(run, "atmosphere") == EVERY_STEP


def test_a_rank_that_exits_with_a_listed_status_does_not_end_its_step(start_run, submit):  # noqa: F811
    ocean = model("ocean", 2, puts=True, command="python ocean.py", ok_statuses=[99])
    run = start_run(f"run.end = 20\n{ocean}", up=False)
    program = """
        with join(2) as link:
            for t in link.times(10): link.put("out", t, {"x": [0.0]})
        if rank:
            pathlib.Path("shell").write_text(str(os.getppid())), once("closed")
        else:
            until("closed")
            while os.path.exists(f"/proc/{pathlib.Path('shell').read_text()}"): time.sleep(0.05)
            gridlink.RunHandle(os.environ["GRIDLINK_RUN"]).status(60), once("summary")
        sys.exit(99)
    """
    write(run, ocean=program)
    submit(run, "--restarts", "0").result()
    assert "All components finished" in output(run) and "Exited with exit code" not in output(run)
    assert (run.path / "summary").exists()


@pytest.mark.parametrize(
    "command",
    ["srun {} >> ocean.log 2>&1 && cat ocean.log", "(srun {} && srun -o absent/%t true) || true"],
    ids=["an earlier job's", "a forgiven later step's"],
)
def test_another_launchs_failure_restarts_no_model(start_run, submit, command):  # noqa: F811
    ocean = f"{MODEL} ocean {len(EVERY_STEP)}"
    run = start_run(coupled(True).replace(ocean, command.format(ocean)), up=False)
    (run.path / "ocean.log").write_text("srun: error: task 1 launch failed: Unspecified error\n")
    submit(run, "--restarts", "1").result()
    assert "launch failed" in output(run) and "Restarting" not in output(run)
    assert "All components finished" in output(run)
    assert reads(run, "ocean") == reads(run, "atmosphere") == EVERY_STEP
