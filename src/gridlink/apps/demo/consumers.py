"""Gridlink's own archiver and viewer as components of the demo, with all that they see checked."""

from collections.abc import Callable
from pathlib import Path

from gridlink import RunHandle
from gridlink.apps.consumer import Consumer, Read
from gridlink.apps.demo.answers import Answer
from gridlink.apps.demo.audit import check_read
from gridlink.apps.demo.ledger import Records
from gridlink.apps.demo.wiring import FEEDS
from gridlink.apps.demo.world import World


def run_consumer(world: World, component: str, rank: int, record: Records, directory: Path) -> None:
    handle, check = RunHandle(directory), _checker(world, component, record)
    if component == "archiver":
        from gridlink.apps.archive.archiver import archive

        grids = {name: world.domains[name].grid for name in FEEDS[component]}
        consumer = Consumer(handle, component, rank=rank, grid=grids)
        if world.scenario.apart:  # Its ranks need a shared folder to write their one file.
            with consumer.joined(grids, leave_on=KeyboardInterrupt) as link:
                for read in consumer.reads(link, grids):
                    check(read)
        else:
            archive(consumer, directory / "archive", on_frame=check)
    else:
        from gridlink.apps.viewer.viewer import view

        consumer = Consumer(handle, component, rank=rank, grid=world.domains[component].grid)
        view(consumer, port=0, on_frame=check)


def _checker(world: World, component: str, record: Records) -> Callable[[Read], None]:
    answers: dict[str, Answer] = {}

    def check(read: Read) -> None:
        if read.name not in answers:
            feed = FEEDS[component][read.name]
            domain = world.domains[feed.producer if component == "archiver" else component]
            answers[read.name] = world.answer(feed, domain, read.cells)
        check_read(record, component, read.name, read.time, read.frame, answers[read.name])

    return check
