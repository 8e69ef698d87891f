"""What the page can ask the viewer, and the answers. `server` carries them over HTTP."""

import math
import secrets
import time
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import msgspec

from gridlink import Grid
from gridlink.apps.consumer import Consumer
from gridlink.apps.monitor.overview import Finding
from gridlink.apps.viewer.alarms import Alarms
from gridlink.apps.viewer.history import SnapshotHistory
from gridlink.apps.viewer.snapshot import Picture
from gridlink.apps.viewer.succession import Access
from gridlink.apps.viewer.watcher import Watcher
from gridlink.spec import Coupling

Query = Mapping[str, str]
_PAGE_TURN = 1.5
"""Seconds in which an open page asks for the status, and then for the latest snapshot."""
_LAST_LOOK = 5.0
_ASKING = Finding("slow", "Asking the run for its state.")


class Outdated(Exception):
    """The page holds another catalogue, by which it would misread the answer."""


class Edition:
    """One catalogue of grids and fields, and the snapshots that fit it."""

    def __init__(self, inputs: list[dict[str, Any]], history: int) -> None:
        self.name = secrets.token_hex(8)
        self.inputs = inputs
        self.kept = SnapshotHistory(history)
        self.alarms = Alarms()
        self.rewinds: int | None = None
        """How many the run had had when the viewer last looked."""

    def succeeded_by(self, inputs: list[dict[str, Any]], history: int) -> "Edition":
        """It keeps the pictures of the fields that are listed alike in both, on the same map."""
        new, before = Edition(inputs, history), {each["name"]: each for each in self.inputs}
        new.rewinds = self.rewinds
        for entry in inputs:
            name, old = entry["name"], before.get(entry["name"], {})
            if old | {"fields": []} != entry | {"fields": []}:
                continue
            fields = [each["name"] for each in entry["fields"] if each in old["fields"]]
            new.alarms.inherit(self.alarms, name, fields)
            for snapshot in self.kept.snapshots(name):
                if pictures := {n: each for n, each in snapshot.fields.items() if n in fields}:
                    new.kept.add(name, msgspec.structs.replace(snapshot, fields=pictures))
        return new

    def follow(self, rewinds: Sequence[int]) -> None:
        """Forget what the run's rewinds have abandoned."""
        if unheeded := rewinds[self.rewinds or 0 :]:
            self.kept.take_back(min(unheeded))
            self.alarms.take_back(min(unheeded))
        self.rewinds = max(len(rewinds), self.rewinds or 0)


class Site:
    def __init__(self, run: str, watcher: Watcher, history: int) -> None:
        self._run = run
        self._watcher = watcher
        self._history = history
        self._edition = Edition([], history)
        self._asked = -math.inf
        self._closing = False
        self._parting: Finding | None = None
        """What has befallen the run, if that is why the viewer exits."""
        self.halt: Finding | None = None
        """Why the viewer makes no reads, while it makes none."""
        self.successor: Access | None = None

    def present(self, consumer: Consumer, grids: Mapping[str, Grid]) -> Edition:
        """The edition for this consumer's reads. Earlier snapshots stay if they fit."""
        inputs = [_entry(each, grids[each.input.grid]) for each in consumer.couplings.values()]
        if inputs != self._edition.inputs:
            self._edition = self._edition.succeeded_by(inputs, self._history)
        return self._edition

    def follow(self, rewinds: Sequence[int]) -> None:
        self._edition.follow(rewinds)

    def close(self, notice: Callable[[], str], await_ending: bool) -> None:
        """Give any open page the time to learn why the viewer exits, and to show the last read."""
        if time.monotonic() > self._asked + 2 * _PAGE_TURN:
            return
        deadline = time.monotonic() + _LAST_LOOK
        while True:
            seen, words = self._watcher.latest(), notice()
            known = self._edition.rewinds
            if known is not None and len(seen.rewinds) > known:
                self.follow(seen.rewinds)
                words = "The run was rewound, so its latest steps are abandoned."
            if words:
                self._parting = Finding("fault", words)
            if words or seen.over or not await_ending or time.monotonic() > deadline:
                break
            time.sleep(0.1)
        self._closing = True
        time.sleep(_PAGE_TURN)

    def answer(self, path: str, query: Query) -> bytes:
        """Raises LookupError or ValueError if there is no such thing."""
        edition, answer = self._edition, object()
        if query.get("edition", edition.name) != edition.name:
            raise Outdated
        match path:
            case "/api/catalogue":
                answer = {"run": self._run, "edition": edition.name, "inputs": edition.inputs}
            case "/api/status":
                answer = self._status(edition)
            case "/api/times":
                snapshots = edition.kept.snapshots(query["input"], query.get("field", ""))
                answer = [{"time": s.time, "label": s.label, "serial": s.serial} for s in snapshots]
            case "/api/field":
                picture, level = _picture(edition.kept, query), int(query["level"])
                return b"".join((picture.values[level], picture.missing[level]))
            case "/api/figures":
                answer = _picture(edition.kept, query).figures[int(query["level"])]
            case "/api/point":
                answer = _series(edition.kept, query)
            case _:
                raise LookupError(path)
        return msgspec.json.encode(answer)

    def _status(self, edition: Edition) -> dict[str, Any]:
        self._asked = time.monotonic()
        seen, halt = self._watcher.latest(), self.halt
        found = seen.overview.findings[0] if seen.overview and not seen.old else _ASKING
        headline = seen.standstill or halt or found
        if halt and halt.severity == "fault":
            headline = Finding("fault", f"{headline.text} {halt.text}") if seen.over else halt
        elif headline is halt and found.severity == "fault":
            headline = Finding("fault", f"{halt.text} {found.text}")
        return {
            "headline": self._parting or headline,
            "live": not (halt or seen.standstill),
            "closing": self._closing,
            "successor": self.successor,
            "rewinds": edition.rewinds,
            "alarms": edition.alarms.raised,
            "seen": seen,
        }


def _picture(kept: SnapshotHistory, query: Query) -> Picture:
    by_time = {each.time: each for each in kept.snapshots(query["input"])}
    return by_time[int(query["time"])].fields[query["field"]]


def _series(kept: SnapshotHistory, query: Query) -> dict[str, list[float]]:
    """One cell through all the kept snapshots. In JSON, null stands for anything but a number."""
    snapshots = kept.snapshots(query["input"], query["field"])
    place = int(query["level"]), int(query["cell"])
    values = [float(each.fields[query["field"]].values[place]) for each in snapshots]
    return {"times": [each.time for each in snapshots], "values": values}


def _entry(coupling: Coupling, grid: Grid) -> dict[str, Any]:
    fields = []
    for name, spec in coupling.fields.items():
        read = coupling.input.fields[name]
        fields.append(
            {key: getattr(spec, key) for key in ("units", "dtype", "levels", "long_name")}
            | {"name": name, "extensive": spec.extensive is True, "members": spec.members or 0}
            | {"method": "map file" if coupling.input.weights else read.method}
        )
    return {
        "name": coupling.name,
        "source": coupling.source,
        "lon": grid.lon.tolist(),
        "lat": grid.lat.tolist(),
        "fields": fields,
    }
