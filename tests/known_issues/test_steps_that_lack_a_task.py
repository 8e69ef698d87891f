"""After a task's launch has failed, srun lets the other tasks run, and gives their status."""

from tests.support.launch.runs import MODEL, STEPS, coupled
from tests.support.slurm.cluster import submit  # noqa: F401
from tests.support.slurm.failed_launches import lacking_task_4
from tests.support.slurm.losses import output
from tests.support.verdict import open_bug, promised

OCEAN = f"{MODEL} ocean {STEPS}"


@open_bug("jobs51/03")
def test_its_partners_do_not_wait_until_they_stall(start_run, submit):  # noqa: F811
    command, log = f"srun {OCEAN} > ocean.log 2>&1", "ocean.log"
    one_way = coupled(True, 5).replace('inputs.partner = "atmosphere.state"', "")
    run = start_run(one_way.replace('lost = "60s"', 'stalled = "15s"'), up=False)
    (run.path / "hold-ocean-0").touch()
    failing = f'"{command}"\n{lacking_task_4(run)}'
    run.file.write_text(run.file.read_text().replace(f'"{OCEAN}"', failing))
    submit(run, "--restarts", "0").result()
    assert "task 4 launch failed" in (run.path / log).read_text()
    promised("PeerStalled" not in output(run) and "has hung" not in output(run), output(run))
