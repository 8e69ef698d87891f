"""One input's finished files, as the manifest's rules move them."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from os.path import relpath
from pathlib import Path

from gridlink import RunHandle
from gridlink.apps.archive.series import Series
from gridlink.apps.archive.upgrade.pages import Writer, converted
from gridlink.apps.archive.zarr_series import ZarrSeries
from gridlink.apps.archive.zarr_store import rejoin
from gridlink.util.durable import sync_folder
from gridlink.util.outside import manifest
from gridlink.util.outside.manifest import Move, Page
from gridlink.util.outside.stretches import EARLIER, Verdict


def page_of(
    handle: RunHandle, root: Path, out: Path, name: str, writer: Writer | None = None
) -> Page | None:
    """The archive `out` is reached by `root`. Until a page is held, older notes may outdate it."""
    page = manifest.read(root, name)
    if page is None or page.holder.start == EARLIER:
        return converted(handle, out, name, writer) or page
    return page


@dataclass
class InputFiles:
    root: Path
    series: Sequence[Series | ZarrSeries]
    read_page: Callable[[], Page | None]

    def page(self) -> Page | None:
        return self.read_page()

    def take_back(self, verdict: Verdict) -> list[Move]:
        moves = []
        for series in self.series:
            ends = series.ends_from(verdict.stale[0].first)
            moves += series.take_back([name for name in ends if not verdict.keeps(ends[name])])
        return [(relpath(old, self.root), relpath(new, self.root), w) for old, new, w in moves]

    def put_back(self, moves: list[Move]) -> None:
        """Unless a user has since taken either end away, or filled the place."""
        for old, new, is_whole in reversed(moves):
            source, to = self.root / old, self.root / new
            if to.exists() and source.exists() != is_whole:
                if is_whole:
                    to.rename(source)
                else:
                    rejoin(source, to)
                sync_folder(source.parent)
