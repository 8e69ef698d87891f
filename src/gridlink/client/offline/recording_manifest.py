"""A recording's frames, as the manifest's rules move them.

Frames move only when the run records into the folder again. Until then it replays the history that
it has, whatever becomes of the run.
"""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from msgspec import UNSET
from msgspec.structs import replace

from gridlink.client.link import Link
from gridlink.client.offline.recording import read_label
from gridlink.client.offline.recording_file import (
    end_of_frames,
    first_replaced,
    replacements,
    take_back,
    take_back_coverages,
)
from gridlink.config.coupling import Coupling, gets_of
from gridlink.upgrade.recordings import (
    converted,
    origins,
    refuse_another_runs,
    refuse_unsigned_replacements,
)
from gridlink.util.fence import Fence, as_visitor
from gridlink.util.outside import manifest
from gridlink.util.outside.claims import Claim, Claimant
from gridlink.util.outside.hold import Hold, give_seal
from gridlink.util.outside.manifest import DamagedManifest, Move, Page
from gridlink.util.outside.stretches import Verdict
from gridlink.wire.folder import RunFolder

PASSES = ".passes"


@dataclass
class _Frames:
    """One input's. The recording at `path` is reached by `root`."""

    folder: RunFolder
    claimant: Claimant
    path: Path
    root: Path
    coupling: Coupling

    def time_of(self, read: int) -> int:
        """The time by which the manifest knows that frame: that of its last put."""
        spec = self.coupling.input
        return read - (spec.lag if spec.merge_lag is UNSET else spec.merge_lag)

    def first_from(self, time: int) -> int:
        """The first read that has that time or a later one."""
        read = self.coupling.round_up(time)
        while self.time_of(read) < time:
            read += self.coupling.input.every
        return read

    def page(self) -> Page | None:
        if page := self.stored_page():
            return page
        if not (self.root / self.coupling.name).exists():
            return None
        refuse_another_runs(self.folder, self.path)
        return self.first_page()

    def stored_page(self) -> Page | None:
        """The frames themselves tell how far the latest start came."""
        if page := manifest.read(self.root, self.coupling.name):
            page.extend(self._last())
        return page

    def first_page(self) -> Page:
        """For frames that have never had one."""
        page, replaced = self.converted_page(), replacements(self.root, self.coupling)
        for cut in page.rewinds:
            replaced -= Counter(
                {self.coupling.first_after(cut), self.coupling.first_abandoned(cut)}
            )
        refuse_unsigned_replacements(self.path, page, {t: self.time_of(t) for t in replaced})
        return page

    def converted_page(self) -> Page:
        name = self.coupling.name
        last, replaced = self._last(), partial(first_replaced, self.root, self.coupling)
        return converted(self.folder, self.claimant, self.path, name, last, self.time_of, replaced)

    def take_back(self, verdict: Verdict) -> list[Move]:
        take_back(self.root, self.coupling, self.first_from(verdict.stale[0].first))
        return []

    def put_back(self, moves: list[Move]) -> None:
        """There are none, since the writer that moves frames goes on at once."""

    def _last(self) -> int:
        end = end_of_frames(self.root, self.coupling)
        return self.time_of(end - self.coupling.input.every) if end else -1


def hold_input(
    link: Link, claimant: Claimant, fence: Fence, path: Path, coupling: Coupling
) -> Callable[[int], None]:
    """Take back the frames that the run has abandoned. What follows is this start's.

    Returns what the rank must call before it replaces the frames from some read on.
    """
    frames = _Frames(link.folder, claimant, path, fence.root, coupling)
    hold = Hold(claimant, fence, path, coupling.name, frames)

    def go_back(page: Page, cuts: tuple[int, ...]) -> None:
        times = [
            cut if coupling.checkpoint_every else coupling.first_abandoned(cut) for cut in cuts
        ]
        times += [frames.first_from(taking.stretches[0].first) for taking in page.taken]
        if times:
            take_back_coverages(fence.root, coupling, min(times))
        hold.begin(page, 0, page.stretches[-1].last if page.stretches else -1)

    hold.take("", False, lambda: frames.time_of(link.next_time(coupling.name)), go_back)
    return lambda read: hold.take_over_from(frames.time_of(read))


def pages(folder: RunFolder, claimant: Claimant, path: Path) -> dict[str, Page]:
    """Those that the recording's manifest has, by input."""
    found = {
        name: each.stored_page() for name, each in _inputs(folder, claimant, path, path).items()
    }
    return {name: page for name, page in found.items() if page}


def adopt(folder: RunFolder, claimant: Claimant, path: Path) -> list[str]:
    """Give the frames the folder's seal name, if they are of its run. Returns their inputs."""
    if read_label(path).origin not in origins(folder):
        return []

    def work(name: str, fence: Fence) -> None:
        frames, past = _inputs(folder, claimant, path, fence.root)[name], claimant.past()
        try:
            page = frames.stored_page() or frames.first_page()
        except DamagedManifest:
            page = frames.converted_page()
            page.stretches = [replace(s, rewinds=len(past.rewinds)) for s in page.stretches]
        if page.holder.seal != past.seal:
            fence.revoke(lambda life: life.run != past.seal)
        give_seal(page, past.seal)
        # With no start as its holder, the page is judged by the next writer.
        page.holder = replace(Claim(claimant, past, path, name, page).as_holder(), start="")
        manifest.write(fence.root, name, page)

    names = [*_inputs(folder, claimant, path, path)]
    for name in names:
        as_visitor(path, PASSES, partial(work, name))
    return names


def _inputs(folder: RunFolder, claimant: Claimant, path: Path, root: Path) -> dict[str, _Frames]:
    label = read_label(root)
    inputs = gets_of(label.run.components, label.component)
    return {name: _Frames(folder, claimant, path, root, each) for name, each in inputs.items()}
