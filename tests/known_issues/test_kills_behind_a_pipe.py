"""A killed rank leaves no word, and a pipe gives the status of its last command."""

from tests.known_issues.verdict import open_bug, promised
from tests.launch.test_what_counts_as_finished import EVERY_READ, job, notes, with_reader


@open_bug("jobs-14-aborted-rank-counts-as-finished")
def test_a_kill_behind_a_pipe_is_no_finish_in_a_run_without_an_end(start_run):
    air = """
        link = join()
        for t in range(link.next_time("ocean"), 200, 10):
            if t == 180 and once("failed"):
                os.kill(os.getpid(), signal.SIGKILL)
            note(link.get("ocean", t).time)
        link.close()
    """
    run = with_reader(start_run, air, "", command="python air.py | cat")
    status = job(run).wait()
    reads = sorted(set(notes(run, "air")))
    assert reads[:18] == EVERY_READ[:18]
    promised(status or reads == EVERY_READ, f"the job gave 0 after {len(reads)} reads")
