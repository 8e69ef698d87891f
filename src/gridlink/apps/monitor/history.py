"""Samples of a run's progress, kept in its folder for the report's timeline."""

import logging
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from gridlink.apps.monitor.overview import by_component, delaying_causes, total_timing
from gridlink.apps.polling import IN_BACKGROUND, interval
from gridlink.client import admin
from gridlink.config.spec import Duration, RunSpec
from gridlink.errors import GridlinkError
from gridlink.wire.folder import RunFolder
from gridlink.wire.status import Status, Timing

log = logging.getLogger(__name__)
FILE = "history.jsonl"


class Reading(Struct):
    """One component at one moment."""

    time: Duration | None
    timing: Timing
    """Summed over its ranks."""


class Sample(Struct):
    at: Annotated[float, Meta(ge=0, le=1e11)]
    """Unix time."""
    components: dict[str, Reading]
    cause: str = ""


def sample_of(run: RunSpec, status: Status, at: float) -> Sample:
    ranks = by_component(status)
    readings = {c.name: Reading(c.time, total_timing(ranks[c.name])) for c in status.components}
    return Sample(at, readings, next((cause.text for cause in delaying_causes(run, status)), ""))


def record(folder: RunFolder, enough: threading.Event) -> None:
    """Sample until `enough` is set: each second at first, if the run is small, then each minute."""
    began, least = time.monotonic(), 1.0
    while not enough.wait(max(least, min((time.monotonic() - began) / 100, 60.0))):
        try:
            run = folder.manifest().run
            least = interval(run, IN_BACKGROUND)
            sample = sample_of(run, admin.status(folder, 2 * least), time.time())
            with (folder.path / FILE).open("ab") as file:
                file.write(msgspec.json.encode(sample) + b"\n")
        except (GridlinkError, OSError) as error:
            log.debug("No sample for the timeline: %s", error)


@contextmanager
def recording(folder: RunFolder) -> Iterator[None]:
    """Sample in the background, whenever the run's brokers answer."""
    enough = threading.Event()
    threading.Thread(target=record, args=(folder, enough), name="history", daemon=True).start()
    try:
        yield
    finally:
        enough.set()


def follow(folder: RunFolder) -> None:
    """Sample until the run stops or the user interrupts."""
    folder.manifest()
    with recording(folder), suppress(KeyboardInterrupt):
        while not folder.stopped_file.exists():
            time.sleep(0.2)


def samples(folder: RunFolder) -> list[Sample]:
    """In order of time. A line that a crash cut short is left out."""
    found = []
    with suppress(FileNotFoundError), (folder.path / FILE).open("rb") as file:
        for line in file:
            with suppress(msgspec.DecodeError, ValueError, RecursionError):
                found.append(msgspec.json.decode(line, type=Sample))
    return sorted(found, key=lambda sample: sample.at)
