"""A reader that has detached itself and closed must still end well."""

from tests.harness import gridlink_command
from tests.support.stories import pair

_MODEL = """
import gridlink, pathlib, sys
with gridlink.join(name := sys.argv[1], grid=gridlink.Grid.rectilinear([0, 1], [0, 1])) as link:
    for t in range(link.restart_time, 600 if name == "ocean" else 70, 10):
        if link.checkpoint_due(t):
            link.checkpoint(t)
        if name == "ocean":
            link.put("out", t, {"x": [[float(t)]]})
        else:
            print("got", link.get("ocean", t)["x"].item())
    if name == "air":
        link.detach()
if name == "air" and not (crashed := pathlib.Path("crashed")).exists():
    crashed.touch()
    sys.exit(3)
"""


def test_it_is_restarted_and_repeats_its_reads(start_run):
    keys = ({"checkpoint_every": 40, "command": f"python model.py {n}"} for n in ("ocean", "air"))
    run = start_run(pair(*keys), up=False)
    (run.path / "model.py").write_text(_MODEL)
    job = run.start(gridlink_command("run", run.file, "--dir", run.dir))
    assert job.wait() == 0, job.output
    assert [job.output.count(f"got {t}.0") for t in (30, 40, 50, 60)] == [1, 2, 2, 2], job.output
