"""Under `together`, a lagged archiver's last read of a job is at the job's cut."""

from tests.support.launch.scripts import job, write
from tests.support.stories import model
from tests.support.verdict import open_bug, promised

OCEAN = """
with join() as link:
    for t in link.times(10):
        link.put("out", t, {"x": [float(t)]})
        t % 20 and link.checkpoint(t + 10)
"""


@open_bug("tools50/lagged-archiver")
def test_a_job_that_has_ended_at_its_cut_is_not_rewound(start_run):
    ocean = model("ocean", puts=True, command="python ocean.py", checkpoint_every=20)
    reads = {"ocean": {"every": 20, "reduce": "mean", "lag": 10}}
    command = "gridlink archive --component archiver"
    archiver = model("archiver", reads=reads, command=command, checkpoint_every=20)
    settings = 'run = { start = "2000-01-01", end = 80 }\nstorage.recover = "together"'
    write(run := start_run(f"{settings}\n{ocean}{archiver}", up=False), ocean=OCEAN)
    assert job(run, "--for", "40").wait() == 75
    output = job(run).result()
    assert len([*(run.dir / "archive").glob("*.nc")]) == 4
    promised("Rewound" not in output, output)
