"""The viewer's process. It makes every read, whether or not a browser looks."""

import logging
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace

from gridlink import Grid, RunHandle
from gridlink.apps import guests
from gridlink.apps.consumer import Consumer, Defaults, OnFrame, Read
from gridlink.apps.monitor.overview import Finding
from gridlink.apps.monitor.screen import live_status
from gridlink.apps.viewer import hooks
from gridlink.apps.viewer.regions import Regions, globe
from gridlink.apps.viewer.server import serving
from gridlink.apps.viewer.site import Edition, Site
from gridlink.apps.viewer.snapshot import snapshot_of
from gridlink.apps.viewer.watcher import Watcher
from gridlink.errors import ConfigError, GridlinkError
from gridlink.util.durable import write_whole

log = logging.getLogger(__name__)
_START_PATIENCE = 20.0
_ENDED = Finding("slow", "The viewer's inputs have ended.")


def view(
    consumer: Consumer,
    port: int = 0,
    on_frame: OnFrame | None = None,
    *,
    history: int = 512 << 20,
    stay: bool = False,
    renewed: Callable[[Consumer], Consumer] = replace,
) -> None:
    """Serve the page until the streams end or the run stops.

    With `stay`, serve it until interrupted, and follow the run whenever it is resumed. It may
    then have another run file, for which the consumer is `renewed`.
    """
    if consumer.spec.ranks != 1:
        raise ConfigError(f"The viewer is one process. Give {consumer.name} ranks = 1.")
    consumer.handle.hold()  # Another run may take its name.
    handle, watcher = consumer.handle, Watcher(consumer.handle)
    site = Site(consumer.run.name, watcher, history)
    site.present(consumer, _grids(consumer, lambda _: iter([globe()]), rejoining=False))
    will = handle.path / f".{consumer.name}.next"
    with watcher.watching(), serving(site, port, will) as address, _closing(site, handle):
        write_whole(file := handle.path / f"{consumer.name}.url", f"{address}\n".encode())
        if stay and consumer.inputs is None:
            hooks.declare_staying(handle, consumer.name)
        if not sys.stdout.isatty():  # Others may read a log.
            address = f"{address.partition('#')[0]}, and its address with the key is in {file}"
        print(f"The viewer is at {address}", flush=True)
        reader = _Reader(site, on_frame, stay)
        while True:
            try:
                reader.read(reading := renewed(consumer))
                while reading.must_attach_again:
                    reader.read(reading)
                site.halt = _ENDED
            except GridlinkError as error:
                site.halt = Finding("fault", f"The viewer has stopped reading. {error}")
                if not (stay and reader.joined):
                    raise
            if not stay:
                return
            if consumer.inputs is None and site.halt is _ENDED and not handle.removed:
                hooks.declare_staying(handle, consumer.name, has_ended=True)
            print(f"{site.halt.text} Press Ctrl-C to stop serving the page.", flush=True)
            reader.await_resumption(watcher)
            print("The run has been resumed.", flush=True)


@contextmanager
def _closing(site: Site, handle: RunHandle) -> Iterator[None]:
    try:
        yield
    except KeyboardInterrupt:
        site.halt = Finding("slow", "The viewer was told to stop.")
        raise
    finally:
        try:
            site.close(
                lambda: hooks.notice(handle), await_ending=site.halt is _ENDED or handle.stopped
            )
        except KeyboardInterrupt:  # Its supervisor has heard only now.
            site.close(lambda: hooks.notice(handle), await_ending=False)
            raise


class _Reader:
    def __init__(self, site: Site, on_frame: OnFrame | None, stay: bool) -> None:
        self._site, self._on_frame, self._stay = site, on_frame, stay
        self.joined = False
        self._generation = 0

    def read(self, consumer: Consumer) -> None:
        guest = consumer.inputs is not None
        if guest or self._stay or consumer.grid is None:
            status = live_status(consumer.handle, max(_START_PATIENCE, consumer.run.lost))
            self._generation = status.generation
            if guest and not consumer.must_attach_again:  # A killed viewer would hold the run.
                for name in guests.dead(status, consumer.name):
                    consumer.handle.detach(name)
        grids = _grids(consumer, Regions(consumer).maps_for)
        given = consumer
        if guest:
            consumer, grids = _with_grids_named_by_content(consumer, grids)
        edition = self._site.present(consumer, grids)
        with hooks.as_viewer(), consumer.joined(grids, leave_on=BaseException) as link:
            edition.follow(link.rewinds)
            self.joined, self._site.halt = True, None
            for read in consumer.reads(link, grids):
                if self._on_frame:
                    self._on_frame(read)
                if read.frame.keys() == consumer.couplings[read.name].input.fields.keys():
                    _keep(edition, consumer, read)  # or else it is from before an edit
        given.must_attach_again = consumer.must_attach_again

    def await_resumption(self, watcher: Watcher) -> None:
        """Abandoned snapshots go at once, since the viewer may never join again."""
        while True:
            self._site.follow((seen := watcher.latest()).rewinds)
            if not seen.old and seen.generation > self._generation:
                break
            time.sleep(0.2)
        self._generation = seen.generation


def _with_grids_named_by_content(
    guest: Consumer, grids: dict[str, Grid]
) -> tuple[Consumer, dict[str, Grid]]:
    """The run tells guests apart by their inputs, so a viewer on another map is another guest."""
    inputs = {
        name: {**keys, "grid": grids[guest.couplings[name].input.grid].digest}
        for name, keys in (guest.inputs or {}).items()
    }
    return replace(guest, inputs=inputs), grids | {grid.digest: grid for grid in grids.values()}


def _keep(edition: Edition, consumer: Consumer, read: Read) -> None:
    coupling = consumer.couplings[read.name]
    snapshot = snapshot_of(consumer.run, coupling, read.frame, read.grid.area)
    edition.kept.add(read.name, snapshot)
    for alarm in edition.alarms.check(read.name, snapshot, read.grid):
        spec, producer, level = coupling.fields[alarm.field], coupling.producer, alarm.level
        if spec.members:
            member, level = divmod(level, spec.levels or 1)
            producer = f"member {member} of " * (member < spec.members) + coupling.source
        log.warning(
            "%s of %s is %s at %s, in level %d near latitude %g, longitude %g.",
            *(alarm.field, producer, alarm.value, alarm.label),
            *(level, alarm.lat, alarm.lon),
        )


def _grids(consumer: Consumer, defaults: Defaults, rejoining: bool = True) -> dict[str, Grid]:
    grids = consumer.grids(defaults, rejoining)
    if not all(grid.is_rectilinear for grid in grids.values()):
        raise ConfigError(
            "The viewer's map is a rectilinear grid, to which sources of any kind are regridded. "
            "Give it one, as in --grid 720x360."
        )
    return grids
