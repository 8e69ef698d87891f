"""A component that has just been given checkpoint_every has no cut, so the run has none."""

from tests.known_issues.verdict import open_bug, promised
from tests.launch.test_what_counts_as_finished import job, write
from tests.runs.stories import model
from tests.runs.test_edits import edit

MEAN = {"ocean": {"every": 20, "reduce": "mean", "lag": 10}}
OCEAN = """
with join() as link:
    for t in link.times(10):
        if t == 40 and once("crashed"):
            os.kill(os.getpid(), signal.SIGKILL)
        link.put("out", t, {"x": [float(t)]})
        if link.checkpoint_due(t + 10):
            link.checkpoint(t + 10)
"""


def run_file(**archiver):
    text = 'run = { start = "2030-01-01", end = 80 }\nstorage.recover = "together"\n'
    text += model("ocean", puts=True, command="python ocean.py", checkpoint_every=20)
    return text + model("archiver", reads=MEAN, command="gridlink archive", **archiver)


@open_bug("archive31/07")
def test_a_job_outlives_a_crash_before_the_archivers_first_checkpoint(start_run):
    write(run := start_run(run_file(), up=False), ocean=OCEAN)
    assert job(run, "--for", "40").wait() == 75
    command = job(edit(run, run_file(checkpoint_every=20)))
    command.wait()
    assert (run.path / "crashed").exists(), command.output
    promised("cannot go back to" not in command.output, command.output)
    command.result()
