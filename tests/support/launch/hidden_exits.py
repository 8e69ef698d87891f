"""Commands that hide a rank's exit status from its supervisor."""

from tests.support.launch.scripts import write
from tests.support.stories import model

PIPED, SCRIPT = "python air.py | cat", "sh air.sh"
KILL = "os.kill(os.getpid(), signal.SIGKILL)"
READER = """
link = join()
for t in range(link.next_time("ocean"), 200, 10):
    if t == 180 and once("failed"):
        {}
    note(link.get("ocean", t).time)
link.close()
"""
CHECKPOINTING = """
{before}
with join() as link:
    for t in link.times(10):
        link.put("out", t, {{"x": [0.0]}})
        {after}
        link.checkpoint(t + 10), note(t + 10)
"""


def lone_model(start_run, command, before="", after="", **keys):
    text = model("ocean", puts=True, command=command, checkpoint_every=10, **keys)
    run = start_run(f"run.end = 40\n{text}", up=False)
    write(run, ocean=CHECKPOINTING.format(before=before, after=after))
    (run.path / "ocean.sh").write_text("python ocean.py | cat")
    return run
