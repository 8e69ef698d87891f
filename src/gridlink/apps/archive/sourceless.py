"""Keeps a rank whose cells need no producer, as over land, near the archiver's other ranks.

Its gets return at once, from the run's first read on. The `Pacer` holds it to the fastest producer
rank, but that too may be one that nobody needs, and so be a year ahead.
"""

import time
from contextlib import suppress
from functools import cached_property

from gridlink import RunHandle
from gridlink.apps.archive.input_writer import InputWriter
from gridlink.apps.consumer import Read
from gridlink.apps.pacer import has_ended
from gridlink.apps.polling import IN_BACKGROUND
from gridlink.errors import Timeout
from gridlink.spec import Coupling

_LONGEST_PAUSE = 0.5


def earliest_guest_read(handle: RunHandle, coupling: Coupling) -> int:
    """No rank of a guest that has yet to attach can begin with a source before this read."""
    ranks, first = handle.status(max(20, handle.spec().lost)).ranks, []
    for part in coupling.each_part():
        unput = (r.outputs.get(part.input.output, 0) for r in ranks if r.component == part.producer)
        slowest = min(filter(None, unput), default=0)  # One that nobody needs may never put.
        first.append(slowest + part.input.lag - (part.input.max_behind + 2) * part.input.every)
    return min(first)


class Siblings:
    def __init__(self, handle: RunHandle) -> None:
        self._handle = handle
        self._free_to: dict[str, int] = {}
        """For each input, the last read that may be made wherever the other ranks are."""

    def keep_near(self, writer: InputWriter, read: Read) -> None:
        """After storing a read. It returns too if the other ranks' streams may have ended."""
        pause, looked = 0.01, time.monotonic()
        while read.time > self._free_to.get(read.name, -1) and writer.is_far_ahead(read):
            self._handle.raise_if_stopped()
            time.sleep(pause := min(2 * pause, _LONGEST_PAUSE))
            if time.monotonic() - looked > self._rest:
                with suppress(Timeout):
                    self._look(read.link.component, read.link.couplings[read.name], read.time)
                looked = time.monotonic()

    @cached_property
    def _rest(self) -> float:
        return max(1, self._handle.spec().ranks / IN_BACKGROUND)

    def _look(self, consumer: str, coupling: Coupling, t: int) -> None:
        """The archive does not tell of a rank that still awaits its first read, but this does."""
        status, spec = self._handle.status(), coupling.input
        own = [rank for rank in status.ranks if rank.component == consumer]
        cursors = (rank.inputs.get(part.name, 0) for rank in own for part in coupling.each_part())
        unread = min(cursors, default=t + spec.every)  # A guest that was dropped has none.
        self._free_to[coupling.name] = unread + (spec.max_behind - 1) * spec.every
        for part in coupling.each_part():
            ranks = [rank for rank in status.ranks if rank.component == part.producer]
            unput = [rank.outputs.get(part.input.output, 0) for rank in ranks]
            ends = [each for each, rank in zip(unput, ranks, strict=True) if has_ended(rank)]
            if len(ends) == len(ranks) or any(end <= part.window(t)[1] for end in ends):
                self._free_to[coupling.name] = max(unput, default=0) + part.input.lag
