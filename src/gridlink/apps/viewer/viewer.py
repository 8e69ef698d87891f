"""The viewer's process. It makes every read, whether or not a browser looks."""

import signal

from gridlink.apps.choices import regular_grid
from gridlink.apps.consumer import Consumer, OnFrame
from gridlink.apps.dates import time_label
from gridlink.apps.viewer.album import Album
from gridlink.apps.viewer.server import serving
from gridlink.apps.viewer.site import Site
from gridlink.errors import ConfigError
from gridlink.wire.folder import write_whole


def view(
    consumer: Consumer,
    port: int = 0,
    on_frame: OnFrame | None = None,
    *,
    history: int = 512 << 20,
    stay: bool = False,
) -> None:
    """Serve the page until the streams end or the run stops, or with `stay`, until interrupted."""
    if consumer.spec.ranks != 1:
        raise ConfigError(f"The viewer is one process. Give {consumer.name} ranks = 1.")
    grids = consumer.grids(lambda _: regular_grid(360, 180))
    if not all(grid.is_rectilinear for grid in grids.values()):
        raise ConfigError(
            "The viewer's map is a rectilinear grid, to which sources of any kind are regridded. "
            "Give it one, as in --grid 720x360."
        )
    album = Album(history)
    with serving(Site(consumer, grids, album), consumer.folder.token(), port) as address:
        write_whole(consumer.folder.path / f"{consumer.name}.url", f"{address}\n".encode())
        print(f"The viewer is at {address}", flush=True)
        with consumer.reads(grids, patient=True, leave_on=BaseException) as reads:
            for read in reads:
                if on_frame:
                    on_frame(read)
                t = consumer.couplings[read.name].window(read.time)[1]
                album.add(read.name, t, time_label(consumer.run, t), read.frame)
        if stay:
            print("The run has ended. Press Ctrl-C to stop serving the page.", flush=True)
            signal.pause()
