"""One rank of the archiver. It asks for a read only when the one before is on disk."""

import errno
import logging
import time
from collections.abc import Sequence
from functools import partial
from pathlib import Path

from gridlink import Grid
from gridlink.apps.archive.shelf import Shelf
from gridlink.apps.consumer import Consumer, OnFrame, Read
from gridlink.client import control
from gridlink.config.coupling import Coupling
from gridlink.errors import ConfigError
from gridlink.wire.folder import RunFolder

log = logging.getLogger(__name__)
_FULL = errno.ENOSPC, errno.EDQUOT
_REMINDER_SECONDS = 60


def archive(
    consumer: Consumer, out: Path, monthly: bool = False, on_frame: OnFrame | None = None
) -> None:
    """Write every read into `out`, until the streams end or the run stops."""
    grids = consumer.grids(partial(_source_grid, consumer.folder))
    shelves = {}
    for name, coupling in consumer.couplings.items():
        grid = grids[coupling.input.grid]
        token, cells = consumer.folder.token(), consumer.share(grid)
        shelves[name] = Shelf(
            consumer.run, coupling, grid, cells, out, token=token, monthly=monthly
        )
    guest = consumer.inputs is not None
    with consumer.reads(grids, patient=guest, leave_on=KeyboardInterrupt) as reads:
        for read in reads:
            if on_frame:
                on_frame(read)
            _store_when_there_is_room(shelves[read.name], read, out)


def _source_grid(folder: RunFolder, couplings: Sequence[Coupling]) -> Grid:
    sources = dict.fromkeys((each.producer, each.output.grid) for each in couplings)
    grids = [control.grid(folder, producer, grid) for producer, grid in sources]
    if len({grid.digest for grid in grids}) > 1:
        raise ConfigError(
            f"{' and '.join(each.key for each in couplings)} share one grid, but their sources do "
            'not. Give each input a grid name of its own, as in grid = "sea", or choose one '
            "grid for all with --grid."
        )
    return grids[0]


def _store_when_there_is_room(shelf: Shelf, read: Read, out: Path) -> None:
    who = f"{read.link.component} rank {read.link.rank}"
    told = None
    while True:
        try:
            shelf.store(read.time, read.frame)
            break
        except OSError as error:
            if error.errno not in _FULL:
                raise
            read.link.explain(f"{error.strerror} in {out}")
            if told is None or time.monotonic() - told > _REMINDER_SECONDS:
                told = time.monotonic()
                log.error(
                    '%s cannot write "%s" at t=%d to %s: %s. Nothing is lost, and the run waits '
                    "until there is room.",
                    *(who, read.name, read.time, out, error.strerror),
                )
            time.sleep(0.5)
    if told is not None:
        read.link.explain("")
        log.warning("%s has room in %s again.", who, out)
