"""A rank that has detached need not join a later job."""

from tests.known_issues.verdict import open_bug, promised
from tests.launch.test_what_counts_as_finished import job, notes, write
from tests.runs.stories import model

OCEAN = """
with join() as link:
    for t in link.times(10):
        link.put("out", t, {"x": [float(t)]})
        link.checkpoint(t + 10)
"""
AIR = """
if rank and not once("detached"):
    sys.exit()
with gridlink.join(name, grid=gridlink.Grid.rectilinear([0, 1], [0, 1]), cells=[0][rank:]) as link:
    if rank:
        link.detach(), link.checkpoint(10)
    else:
        for t in link.times(10):
            note(link.get("ocean", t).time)
            link.checkpoint(t + 10)
"""


@open_bug("jobs51/04")
def test_its_siblings_do_not_wait_for_it_after_an_edit(start_run):
    ocean = model("ocean", puts=True, command="python ocean.py", checkpoint_every=10)
    air = model("air", 2, reads={"ocean": {}}, command="python air.py", checkpoint_every=10)
    write(run := start_run(f"run.end = 30\n{ocean}{air}", up=False), ocean=OCEAN, air=AIR)
    assert job(run, "--for", "10").wait() == 75
    assert notes(run, "air") == [0]
    run.file.write_text(f'timeouts.stalled = "10s"\n{run.file.read_text()}method = "nearest"\n')
    status = (last := job(run, "--restarts", "0")).wait()
    promised("air rank 1, which has not joined" not in last.output, last.output)
    assert status == 0 and notes(run, "air") == [0, 10, 20]
