"""A rewind leaves the producer of a reader between puts less room than it had at the cut."""

from tests.harness import cli
from tests.known_issues.verdict import open_bug, promised
from tests.launch.test_what_counts_as_finished import job, write

COMPONENT = '[components.{}]\nranks = 1\ncommand = "python model.py"\ncheckpoint_every = 12\n'
RUN = f"""
run.end = 96
storage.recover = "together"
{COMPONENT.format("ice")}
outputs.out = {{ every = 2, fields = ["x"] }}
{COMPONENT.format("ocean")}
outputs.out = {{ every = 8, fields = ["x"] }}
inputs.ice = {{ from = "ice.out", every = 1, between = "next", lag = 10, max_behind = 8 }}
{COMPONENT.format("air")}
inputs.sea = {{ from = "ocean.out", every = 2, between = "hold", lag = 40, max_behind = 4 }}
inputs.ice = {{ from = "ice.out", max_behind = 8 }}
"""
MODEL = """
with join() as link:
    for t in link.times(1):
        if name != "air" and link.due("out", t):
            link.put("out", t, {"x": [0.0]})
        for each in link.couplings:
            if link.due(each, t):
                link.get(each, t)
        if link.checkpoint_due(t + 1):
            link.checkpoint(t + 1)
"""


@open_bug("record5/03")
def test_a_tight_run_goes_on_after_a_rewind_to_its_cut(start_run):
    write(run := start_run(RUN, up=False), model=MODEL)
    assert job(run, "--for", "48").wait() == 75
    cli("rewind", "--dir", run.dir).check_returncode()
    status = (command := job(run, "--for", "48")).wait()
    assert not status or "Deadlock" in command.output, command.output
    promised(not status, command.output)
