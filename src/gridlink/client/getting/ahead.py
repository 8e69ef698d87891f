"""Large frames are built before their get, by the progress thread, while the model computes.

It pays only where that thread may run on another core. journal/the-step.md has the figures.
"""

import os
from contextlib import suppress

from gridlink.client.frame import Frame
from gridlink.client.getting.assembler import FrameAssembler, Layout
from gridlink.client.getting.source import Source
from gridlink.errors import GridlinkError

LEAST_BYTES = 2 << 20


def pays(assembler: FrameAssembler) -> bool:
    return assembler.frame_bytes >= LEAST_BYTES and len(os.sched_getaffinity(0)) > 1


def build(assembler: FrameAssembler, layout: Layout, source: Source, time: int) -> Frame | None:
    """If its rows have come. Whatever goes wrong here, its get meets again, and reports."""
    with suppress(ValueError, MemoryError, GridlinkError):
        if rows := source.await_rows(time, 0):
            frame = assembler.frame(time, layout, rows)
            return frame if source.is_intact() else None
    return None
