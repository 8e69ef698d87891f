"""The global attributes that tell whose a file is. None depends on when it is written."""

from importlib.metadata import version
from pathlib import Path

from gridlink import Link
from gridlink.dates import time_label
from gridlink.util.provenance import Attributes, provenance_of

_NAME_BYTES = 256
"""Machines may differ in the run's name, but not in the header's size. Readers drop the padding."""


class Logbook:
    def __init__(self, folder: Path, link: Link) -> None:
        """In a replay there is no run, and so no `run_id`."""
        self._past, self._link = provenance_of(folder), link
        name, cut = link.run.name.encode()[:_NAME_BYTES], self._past.branched_at
        own = {
            "run_name": name.ljust(_NAME_BYTES, b"\0").decode(errors="ignore"),
            "run_id": link.run_id,
            "gridlink_version": version("gridlink"),
            "parent_run_id": self._past.parent,
            "branch_date": "" if cut is None else time_label(link.run, cut),
        }
        self._own: Attributes = {key: text for key, text in own.items() if text}

    def at(self, put: int) -> Attributes:
        """For a file whose last put is at that time."""
        earlier = self._past.earlier_at(put, self._link.rewinds)
        return self._own | (earlier.attributes if earlier else self._link.run.attributes or {})
