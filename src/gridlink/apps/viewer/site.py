"""What the page can ask the viewer, and the answers. `server` carries them over HTTP."""

import threading
import time
from collections.abc import Mapping

import msgspec
import numpy as np

from gridlink import Grid
from gridlink.apps.consumer import Consumer
from gridlink.apps.monitor.overview import Overview, overview
from gridlink.apps.monitor.screen import live_status
from gridlink.apps.polling import ON_SCREEN, interval
from gridlink.apps.viewer.album import Album
from gridlink.config.coupling import Coupling
from gridlink.errors import GridlinkError

Query = Mapping[str, str]


class Site:
    """An answer raises LookupError or ValueError if there is no such thing."""

    def __init__(self, consumer: Consumer, grids: Mapping[str, Grid], album: Album) -> None:
        self._consumer = consumer
        self._grids = grids
        self._album = album
        self._asking = threading.Lock()
        self._status: tuple[float, Overview | str] | None = None
        self.answers = {
            "/api/catalogue": self.catalogue,
            "/api/times": self.times,
            "/api/field": self.field,
            "/api/point": self.point,
            "/api/status": self.status,
        }

    def catalogue(self, _: Query) -> bytes:
        inputs = [self._entry(coupling) for coupling in self._consumer.couplings.values()]
        return msgspec.json.encode({"run": self._consumer.run.name, "inputs": inputs})

    def times(self, query: Query) -> bytes:
        snapshots = self._album.snapshots(query["input"])
        return msgspec.json.encode([{"time": s.time, "label": s.label} for s in snapshots])

    def field(self, query: Query) -> bytes:
        by_time = {each.time: each for each in self._album.snapshots(query["input"])}
        return bytes(by_time[int(query["time"])].fields[query["field"]][int(query["level"])].data)

    def point(self, query: Query) -> bytes:
        """One cell through all the kept snapshots. Null stands for anything but a number."""
        snapshots = self._album.snapshots(query["input"])
        place = int(query["level"]), int(query["cell"])
        bits = np.array([each.fields[query["field"]][place] for each in snapshots], "<u4")
        times = [each.time for each in snapshots]
        return msgspec.json.encode({"times": times, "values": bits.view("<f4").tolist()})

    def status(self, _: Query) -> bytes:
        """The overview, or why there is none. All tabs together ask the run as one would."""
        run, folder = self._consumer.run, self._consumer.folder
        rest = interval(run, ON_SCREEN)
        with self._asking:
            if not self._status or time.monotonic() - self._status[0] > rest:
                answer: Overview | str
                try:
                    answer = overview(run, live_status(folder, 3 * rest))
                except GridlinkError as error:
                    answer = str(error)
                self._status = time.monotonic(), answer
            return msgspec.json.encode(self._status[1])

    def _entry(self, coupling: Coupling) -> dict[str, object]:
        grid = self._grids[coupling.input.grid]
        fields = [
            {"name": name, **msgspec.structs.asdict(coupling.output.fields[read.source])}
            for name, read in coupling.input.fields.items()
        ]
        return {
            "name": coupling.name,
            "source": f"{coupling.producer}.{coupling.input.output}",
            "reduce": coupling.input.reduce,
            "lon": grid.lon.tolist(),
            "lat": grid.lat.tolist(),
            "fields": fields,
        }
