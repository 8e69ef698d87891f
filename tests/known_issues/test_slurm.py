"""Open bugs of jobs under Slurm."""

from gridlink.wire import stamp
from tests.harness import wait_until
from tests.known_issues.verdict import open_bug, promised
from tests.launch.runs import coupled
from tests.launch.test_slurm import submit  # noqa: F401
from tests.launch.test_slurm_spares import lose


@open_bug("storage/10")
def test_a_job_goes_on_without_a_broker_that_cannot_start(start_run, submit):  # noqa: F811
    run = start_run(coupled().replace('"60s"', '"10s"'), up=False)
    (run.path / "hold-atmosphere-5").touch()
    cluster = submit(run)
    wait_until((run.path / "atmosphere.0.held").exists)
    (run.folder.data_dir("b0") / stamp.FILE).write_text("damaged")
    run.kill_broker("b0")
    wait_until(lambda: "damaged" in run.folder.log_file("b0").read_text())
    (run.path / "hold-atmosphere-5").unlink()
    cluster.wait()
    output = (run.path / "slurm-1.out").read_text()
    promised("All components finished" in output, output)


@open_bug("faults/09")
def test_a_spare_replaces_a_node_that_is_dead_from_the_start(start_run, submit):  # noqa: F811
    run = start_run(coupled(checkpoints=True).replace('"60s"', '"10s"'), up=False)
    pause = "touch began; until [ -e go ]; do sleep 0.1; done"
    within = f"sed -i '/^gridlink run/i {pause}' chain.sbatch;"
    steer = f"until [ -e began ]; do sleep 0.1; done {lose('node2', False)} touch go"
    submit(run, nodes=4, spares=1, within=within, steer=steer)
    wait_until((run.path / "go").exists)
    log, ends = run.path / "slurm-1.out", ("All components finished", "CANCELLED")
    wait_until(lambda: any(end in log.read_text() for end in ends))
    promised(ends[0] in log.read_text(), log.read_text())
