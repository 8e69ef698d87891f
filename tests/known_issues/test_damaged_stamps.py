"""One of three disks is damaged between jobs, just where it says whose it is."""

from gridlink.wire import stamp
from tests.known_issues.verdict import open_bug, promised
from tests.launch.test_hidden_exits import lone_model
from tests.launch.test_what_counts_as_finished import job, notes


@open_bug("record6/damaged-stamp")
def test_the_next_job_goes_on_without_a_disk_whose_stamp_is_damaged(start_run):
    run = lone_model(start_run, "python ocean.py")
    assert job(run, "--for", "20").wait() == 75
    (damaged := run.folder.data_dir("b1") / stamp.FILE).write_text("damaged")
    if (status := (command := job(run)).wait()) != 0:
        assert "has a damaged stamp.json" in command.output and damaged.read_text() == "damaged"
        damaged.parent.rename(run.path / "away")
        job(run).result()
    assert notes(run, "ocean") == [10, 20, 30, 40]
    promised(status == 0, command.output)
