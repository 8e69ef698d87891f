"""A rewind, a branch or an edit is killed at each change of a file. It has done all or nothing."""

import os
import shutil
from itertools import count

import pytest
from msgspec.structs import replace

from gridlink.config.runfile import load
from gridlink.edits.handover import carry_over, complete
from gridlink.folder.stored_run import StoredRun
from gridlink.launch.rewind import branch, rewind
from gridlink.wire.folder import RunFolder
from tests.support.dying import die_at
from tests.support.edits.editing import edit
from tests.support.rewind.past_an_edit import job, source
from tests.support.stories import check


def content(folder, earlier_starts):
    """All that the next job depends on, but for the run's identity and a new start's random id."""
    if not folder.path.exists():
        return None
    complete(folder)
    view, patterns = StoredRun(folder).view, ("inheritance/*/*", "data/*/*.shard")
    files = {
        f.relative_to(folder.path): f.read_bytes() for p in patterns for f in folder.path.glob(p)
    }
    starts = tuple(s if s in earlier_starts else replace(s, id="") for s in view.run.start_list)
    run = replace(view.run, identity=None, start_list=starts)
    return view.spec, run, view.components, view.placements, files


def kill_at_each_change(command, path):
    """In a process with no threads. Gives how often it was killed with nothing done, and all."""
    folder, child, kept = RunFolder(path / "run"), RunFolder(path / "child"), path / "kept"
    act = {
        "rewind": lambda: rewind(folder, 40),
        "branch": lambda: branch(folder, child, 40),
        "edit": lambda: carry_over(load(path / "run.toml"), folder, new_cells=False),
    }[command]
    earlier_starts = StoredRun(folder).view.run.start_list

    def state():
        return content(folder, earlier_starts), content(child, earlier_starts)

    shutil.copytree(folder.path, kept)
    nothing, _, everything, outcomes = state(), act(), state(), [0, 0]
    assert nothing != everything and (command != "branch" or nothing[0] == everything[0])
    for point in count():
        shutil.rmtree(folder.path), shutil.rmtree(child.path, ignore_errors=True)
        shutil.copytree(kept, folder.path)
        if not os.fork():
            try:
                die_at(point)
                act()
            finally:
                os._exit(0)
        status, found = os.wait()[1], state()
        if not status:
            assert found == everything
            return outcomes
        assert found in (nothing, everything), point
        outcomes[found == everything] += 1
        if found == nothing:
            act()
            assert state() == everything, point


@pytest.mark.parametrize("command", ["rewind", "branch", "edit"])
def test_it_can_be_given_again_and_the_next_job_reads_what_it_should(story, command):
    run = story(source(), up=False, brokers=2)
    job(run, 0, 80)
    if command == "edit":
        edit(run, source('["x", "y"]'))
    undone, done = run.spawn(kill_at_each_change, command, run.path).result(timeout=400)
    assert undone > 3 and (done or command == "rewind")
    if command == "branch":
        run.dir, run.folder = run.path / "child", RunFolder(run.path / "child")
    begin = 80 if command == "edit" else 40
    for (_, t), frame in job(run, begin, 120).items():
        check(frame, t - 20)
        assert ("y" in frame) == (command == "edit" and t >= 100)


@pytest.mark.parametrize("command", ["rewind", "edit"])
def test_so_can_a_rewind_across_an_edit_and_an_edit_that_undoes_one(story, command):
    job(run := story(source(), up=False, brokers=2), 0, 80)
    job(edit(run, source('["x", "y"]')), 80, 120 if command == "rewind" else 80)
    edit(run, source())
    undone, done = run.spawn(kill_at_each_change, command, run.path).result(timeout=400)
    assert undone > 3 and done > 3
    frames = job(run, begin := 40 if command == "rewind" else 80, 120)
    assert [t for _, t in frames] == [*range(begin, 120, 10)]
    for (_, t), frame in frames.items():
        check(frame, t - 20)
        assert "y" not in frame
