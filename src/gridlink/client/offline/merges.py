"""What a recording holds beside frames: the fractions of a merge's parts, and coverages.

Each is a track of its own, so that it too can be replayed on other cells.
"""

from contextlib import suppress
from functools import partial
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from gridlink.client.frame import Frame
from gridlink.client.offline.playback import Playback
from gridlink.client.offline.recording import read_label
from gridlink.client.offline.recording_file import Track, coverages
from gridlink.config.coupling import Coupling, MergedCoupling
from gridlink.errors import ConfigError, EndOfStream
from gridlink.grids.arrays import Floats
from gridlink.plan.coverage import plain
from gridlink.plan.registration import LocalCells


class PartTrack(Track):
    """It has the merged values, with one part's fractions."""

    def write(self, frame: Frame) -> None:
        if frame._parts:
            share = frame._parts[self.path.parent.name.partition(".")[2]]
            super().write(Frame(frame.time, frame.window, dict(frame), share))


class MergedPlayback(Playback):
    def __init__(self, root: Path, coupling: MergedCoupling, share: LocalCells, rank: int) -> None:
        super().__init__(root, coupling, share, rank)
        self._parts = {n: Playback(root, part, share, rank) for n, part in coupling.parts.items()}

    def frame(self, t: int) -> Frame:
        frame = super().frame(t)
        if t >= self.coupling.first:
            frame._parts = {name: partial(self._share, name, t) for name in self._parts}
        return frame

    def _share(self, part: str, t: int, field: str) -> Floats:
        return self._parts[part].frame(t).fraction(field)


def record_coverage(
    root: Path, coupling: Coupling, share: LocalCells, coverage: Floats, since: int
) -> None:
    """Each job has its own, since the producer's mask may have changed."""
    named = replace(plain(coupling), name=f"{coupling.name}+coverage@{since}")
    track, t = Track.create(root, named, share), read_label(root).begin
    track.write(Frame(t, (t, t), {"x": np.ma.MaskedArray(coverage)}, lambda _: coverage))


def recorded_coverage(root: Path, coupling: Coupling, share: LocalCells, time: int) -> Floats:
    """That of the job which made the read at this time."""

    def stored(name: str) -> Floats:
        playback = Playback(root, replace(plain(coupling), name=name), share, 0)
        return playback.frame(read_label(root).begin).fraction("x")

    found = sorted(coverages(root, coupling.name).items())
    for folder in reversed([folder for since, folder in found[1:] if since <= time]):
        with suppress(ConfigError, EndOfStream):  # Only other ranks were started again then.
            return stored(folder.name)
    return stored(found[0][1].name if found else f"{coupling.name}+coverage")
