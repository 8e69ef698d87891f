"""A stopped run is edited, and something fails at one of the messages of the next job's start.

The tests take a sample of the messages. Run this file for each of them.
"""

from contextlib import nullcontext
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from gridlink.client import join
from gridlink.cluster import metadata
from gridlink.config.spec import ReadField
from gridlink.edits import draft as drafting
from gridlink.folder import stored_run
from gridlink.wire.folder import RunFolder, RunManifest
from tests.simulator.clock import Breach, until
from tests.simulator.histories import FAULTS, OTHER, STEPS, play, sweep, sweep_every_message
from tests.simulator.media import Folder, Store
from tests.simulator.scenario import FIELD, INPUT, component

CUT = 8


def edited(run):
    """Fields are added and redefined, an input is added, and the ocean has one rank more."""
    plain, other = ReadField(source=FIELD), ReadField(source=OTHER)

    def reading(name, **fields):
        spec = run.components[name]
        return replace(spec, inputs={INPUT: replace(spec.inputs[INPUT], fields=fields)})

    archive = reading("archive", f=plain, g=other)
    more = component(1, "air", every=2, reduce="mean").inputs[INPUT]
    components = {
        "ocean": replace(reading("ocean", f=other), ranks=3),
        "air": reading("air", f=other, g=plain),
        "archive": replace(archive, inputs=archive.inputs | {"more": more}),
    }
    return replace(run, components=components)


def carry_over(world):
    """The launcher's own code, on the simulated disks and store. Only the carryovers are files."""
    disks, keys = [(disk, disk.files()) for disk in world.disks.values()], {}
    world.scratch = TemporaryDirectory()
    draft = RunFolder(Path(world.scratch.name))

    def store(keys):
        opened = Store(keys, world.random, lambda: True)
        opened.close = lambda: None
        return lambda _: opened

    with (
        patch.object(stored_run, "open_copy", lambda path: nullcontext(store(world.keys)(path))),
        patch.object(stored_run.StoredRun, "_listed", lambda _: disks),
        patch.object(drafting, "SqliteStore", store(keys)),
    ):
        stored = stored_run.StoredRun(world.folder)
        run = drafting.Edit(edited(world.before), stored, drafting.Joins()).write(draft)
    world.edited_at = run.components["air"].inputs[INPUT].versions[-1].until
    if world.edited_at != CUT:
        raise Breach("edit", f"it holds from t={world.edited_at}, not {CUT}")
    for disk in world.disks.values():
        disk.become("empty")
    world.keys, world.scenario.run = keys, run
    world.folder = Folder(RunManifest(run=run, local=world.names))
    world.carryovers = {place.name: place for place in draft.inheritance_dir.iterdir()}


def next_job(world):
    world.stop_level(CUT)
    carry_over(world)
    world.start()


def require_the_new_input(world, rewinds):
    first = world.edit_time(rewinds) + 1
    reads = sorted(time for _, name, time in world.seen if name == "more")
    if reads != [*range(first + first % 2, STEPS, 2)]:
        raise Breach("gap", f"the input that was added at t={first - 1} had the reads {reads}")


def as_its_ranks_take_over(world, fault, point):
    next_job(world)
    world.in_background()
    struck = world.strike_and_finish(fault, point, ())
    require_the_new_input(world, ())
    return struck


def and_rewound_to_before_that(world, fault, point):
    next_job(world)
    until(lambda: world.ranks["ocean", 0].time >= 15, 60, 0.01)
    world.in_background(cut := CUT if point % 2 else 0)
    struck = world.strike_and_finish(fault, point, (cut,))
    require_the_new_input(world, (cut,))
    return struck


def and_rewound_while_they_take_over(world, fault, point):
    next_job(world)
    world.in_background(cut := CUT if point % 2 else 0)
    struck = world.strike_and_finish(fault, point, (cut,))
    require_the_new_input(world, (cut,))
    return struck


STORIES = as_its_ranks_take_over, and_rewound_to_before_that, and_rewound_while_they_take_over


@pytest.mark.parametrize("durability", ["auto", "disk"])
@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("story", STORIES)
def test_no_fault_at_any_message_gives_a_frame_the_wrong_fields(story, fault, durability):
    messages, breaches = sweep(story, fault, durability, stride=47)
    assert not breaches and messages > 100


@pytest.mark.parametrize("who", [join, metadata])
def test_an_edit_that_kept_its_time_after_a_rewind_would_be_noticed(monkeypatch, who):
    monkeypatch.setattr(who, "in_history", lambda run, _: run)
    with pytest.raises(Breach, match=r"fields|value|gap"):
        play(and_rewound_to_before_that, "pause", "auto", 2)


if __name__ == "__main__":
    sweep_every_message(*STORIES)
