"""Samples of a run's progress, kept in its folder for the report's timeline."""

import logging
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from gridlink import RunHandle
from gridlink.apps.monitor.overview import by_component, delaying_causes, total_timing
from gridlink.apps.polling import IN_BACKGROUND, interval
from gridlink.errors import GridlinkError
from gridlink.spec import Duration, RunSpec
from gridlink.status import Status, Timing
from gridlink.util.checked_json import checked, with_digest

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


def record(handle: RunHandle, enough: threading.Event) -> None:
    """Sample until `enough` is set: each second at first, if the run is small, then each minute."""
    began, least = time.monotonic(), 1.0
    while not enough.wait(max(least, min((time.monotonic() - began) / 100, 60.0))):
        try:
            run = handle.spec()
            least = interval(run, IN_BACKGROUND)
            sample = sample_of(run, handle.status(2 * least), time.time())
            with (handle.path / FILE).open("ab") as file:
                file.write(with_digest(msgspec.json.encode(sample)) + b"\n")
        except (GridlinkError, OSError) as error:
            log.debug("No sample for the timeline: %s", error)


@contextmanager
def recording(handle: RunHandle) -> Iterator[None]:
    """Sample in the background, whenever the run's brokers answer."""
    enough = threading.Event()
    threading.Thread(target=record, args=(handle, enough), name="history", daemon=True).start()
    try:
        yield
    finally:
        enough.set()


def follow(handle: RunHandle) -> None:
    """Sample until the run stops or the user interrupts."""
    handle.spec()  # Raises if there is no run.
    with recording(handle), suppress(KeyboardInterrupt):
        while not handle.stopped:
            time.sleep(0.2)


def samples(handle: RunHandle) -> list[Sample]:
    """In order of time. A line that is damaged or cut short is left out."""
    found = []
    with suppress(FileNotFoundError), (handle.path / FILE).open("rb") as file:
        for line in file:
            with suppress(msgspec.DecodeError, ValueError, RecursionError):
                found.append(msgspec.json.decode(checked(line), type=Sample))
    return sorted(found, key=lambda sample: sample.at)
