"""Checkpoints that are completed while a live run is copied do not make the copy useless."""

from contextlib import suppress

import pytest

from gridlink import DataLost
from gridlink.errors import NotSaved
from tests.harness import wait_until
from tests.support.copies.backups import (
    CUTS,
    ON_ONE_MACHINE,
    RECORDS,
    STEPS,
    copy,
    copy_around_a_checkpoint,
    copy_live,
    goes_on_from,
    restore,
)
from tests.support.stories import exchange, pair

THREE_DISKS = {"brokers": 3, "simulate_machines": False}
ALL_BUT_ONE_DISK, LAST_DISK = [*RECORDS, "data/b[!{}]"], ["data/b{}"]


def copy_slowly(run, first, last, checkpoints):
    """The first part is copied after the cut at t=40, and the last after these checkpoints.

    Gives the producer's broker, whose disk is the last. It has none of the consumer's steps.
    """
    air = run.link("air", broker="b0")
    wait_until(lambda: "b0" in run.holders("air"))
    (other,) = {"b1", "b2"} - {*run.holders("air")}
    links = {"ocean": run.link("ocean", broker=other), "air": air}
    wait_until(lambda: other in run.holders("ocean"))
    latest = max(map(max, checkpoints.values()))
    for start, end, patterns in (0, 60, first), (60, latest + 20, last):
        for t in range(start, end, 10):
            for name, link in links.items():
                if link.spec.checkpoint_every and t in (40, *checkpoints.get(name, ())):
                    link.checkpoint(t)
            exchange(*links.values(), t)
        copy_live(run, [pattern.format(other[1]) for pattern in patterns])
    for link in links.values():
        link.close()
    run.down()
    for disk in [*(run.path / "backup").glob("b?")]:
        (disk.parent / "data").mkdir(0o700, exist_ok=True)
        disk.rename(disk.parent / "data" / disk.name)
    restore(run)
    return other


def restart_times(run, broker):
    """Of the job after the one that may tell of lost steps. It exchanges right values."""
    with suppress(DataLost):
        run.up().link("ocean", broker=broker).close(), run.link("air", broker="b0").close()
    with suppress(NotSaved):
        run.down()
    ocean, air = run.up().link("ocean", broker=broker), run.link("air", broker="b0")
    exchange(ocean, air, *range(air.restart_time, 80, 10))
    return ocean.restart_time, air.restart_time


@pytest.mark.parametrize("checkpoints", [{"air": [80]}, {"air": [80, 120], "ocean": [80, 120]}])
@pytest.mark.parametrize("first, last", [(STEPS, RECORDS), (ALL_BUT_ONE_DISK, LAST_DISK)])
def test_it_goes_on_from_the_cut_that_its_steps_reach(story, first, last, checkpoints):
    broker = copy_slowly(run := story(pair(CUTS, CUTS), **THREE_DISKS), first, last, checkpoints)
    assert restart_times(run, broker) == (40, 40)


def test_a_run_that_cannot_rewind_goes_on_from_the_checkpoint_that_its_steps_reach(story):
    broker = copy_slowly(run := story(pair({}, CUTS), **THREE_DISKS), STEPS, RECORDS, {"air": [80]})
    assert restart_times(run, broker)[1] == 40


def test_it_does_without_a_disk_that_has_heard_of_a_later_checkpoint(story):
    run = story(pair({}, CUTS), **THREE_DISKS)
    broker = copy_slowly(run, ALL_BUT_ONE_DISK, LAST_DISK, {"air": [80]})
    assert restart_times(run, broker)[1] == 40
    assert [each.name for each in run.dir.glob("copied-late-*/*")] == [broker]


@pytest.mark.parametrize("origin", ["an earlier backup", "down"])
def test_a_stopped_file_does_not_hide_that_the_run_was_live(story, origin):
    copy_around_a_checkpoint(run := story(pair(CUTS, CUTS), **ON_ONE_MACHINE), RECORDS, STEPS)
    if origin == "down":
        with suppress(NotSaved):
            restore(run).down()
    else:
        copy(run, "stopped"), restore(run)
    assert run.folder.stopped_file.exists()
    assert goes_on_from(run) == 80
