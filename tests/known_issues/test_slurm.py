"""Open bugs of jobs under Slurm."""

from gridlink.wire import stamp
from tests.harness import wait_until
from tests.known_issues.verdict import open_bug, promised
from tests.launch.runs import coupled
from tests.launch.test_slurm import submit  # noqa: F401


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
