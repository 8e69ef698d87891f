"""A rank that cannot write to the run's folder leaves no note of its own exit."""

from tests.known_issues.verdict import open_bug, promised
from tests.launch.test_hidden_exits import PIPED, READER
from tests.launch.test_what_counts_as_finished import EVERY_READ, job, notes, with_reader


@open_bug("exits/01")
def test_no_pipe_hides_its_failure_after_its_close(start_run):
    run = with_reader(start_run, READER.format("pass") + "sys.exit(3)", command=PIPED)
    run.dir.mkdir(0o700)
    (run.dir / "exits").touch()  # No mode would keep root from writing there.
    status = (command := job(run, "--restarts", "0")).wait()
    assert notes(run, "air") == EVERY_READ
    promised(status != 0, command.output)
