"""Small model scripts, and jobs that run them under a supervisor."""

import textwrap

from tests.harness import gridlink_command
from tests.support.stories import pair

_HEAD = """
import gridlink, os, pathlib, signal, sys, time
name, rank = os.environ["GRIDLINK_COMPONENT"], int(os.environ["GRIDLINK_RANK"])
def join(ranks=1):
    grid = gridlink.Grid.rectilinear(range(ranks + 1), [0, 1])
    return gridlink.join(name, grid=grid, cells=[rank])
def once(word):
    return not os.path.exists(word) and not pathlib.Path(word).touch()
def until(word):
    while not os.path.exists(word):
        time.sleep(0.05)
def note(word):
    with open(f"{name}.{rank}.notes", "a") as file:
        print(word, file=file)
"""
OCEAN = """
with join() as link:
    for t in range(0, 200, 10):
        link.put("out", t, {"x": [float(t)]})
once("all-put")
"""
EVERY_READ = list(range(0, 200, 10))


def write(run, **programs):
    for name, text in programs.items():
        (run.path / f"{name}.py").write_text(_HEAD + textwrap.dedent(text))


def notes(run, component, rank=0):
    return list(map(int, (run.path / f"{component}.{rank}.notes").read_text().split()))


def with_reader(start_run, air, settings="run.end = 200", **keys):
    text = pair({"command": "python ocean.py"}, {"command": "python air.py", **keys})
    run = start_run(f"{settings}\n{text}", up=False)
    write(run, ocean=OCEAN, air=air)
    return run


def job(run, *options):
    return run.start(gridlink_command("run", run.file, "--dir", run.dir, *options))
