"""A rank's link to the run, with OASIS's habits: a missing cell is 0."""

import sys
from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

import numpy as np

from gridlink.client.join import join
from gridlink.client.link import Link
from gridlink.errors import PeerStalled
from gridlink.grids.arrays import Floats
from gridlink.oasis.exchange.team import Team
from gridlink.oasis.roles import Role, Store

T = TypeVar("T")


def say(message: str) -> None:
    sys.stderr.write(f"gridlink: {message}\n")
    sys.stderr.flush()


class Connection:
    """Fields are shaped (levels, cells). A rank with no cells never joins, and makes no calls."""

    _link: Link

    def __init__(
        self, folder: Path, role: Role, rank: int, teams: Mapping[str, Team], is_patient: bool
    ) -> None:
        self._is_patient = is_patient
        self._store = store = Store(folder)
        self._has_joined = rank in role.ranks
        if not self._has_joined:
            return
        cells, halo = {}, {}
        for name, domain in role.domains.items():
            team = teams[domain.partition]
            if domain.extra and team.is_root:
                cells[name] = np.append(team.cells, store[domain.extra])
            elif domain.copies:
                cells[name] = np.ravel(team.cells + team.size * np.arange(domain.copies)[:, None])
                halo[name] = ~np.tile(team.owned, domain.copies)
            else:
                cells[name] = np.zeros(int(team.is_member), np.int64)
                halo[name] = np.full(int(team.is_member), not team.is_root)
        grids = {name: domain.grid(store) for name, domain in role.domains.items()}
        self._link = join(role.name, role.ranks.index(rank), grids, cells, halo, folder)

    def put(self, output: str, time: int, fields: Mapping[str, Floats]) -> None:
        """It does not wait to be saved. The output's next put does, or `close`."""
        plain = {name: values if len(values) > 1 else values[0] for name, values in fields.items()}
        self._patiently(self._link.put, output, time, plain, False)

    def get(self, input: str, time: int) -> dict[str, Floats]:
        fields = {}
        for name, field in self._patiently(self._link.get, input, time).items():
            values, missing = np.asarray(field, np.float64), np.ma.getmask(field)
            if missing.any():
                np.copyto(values, 0, where=missing)
            fields[name] = values.reshape(-1, values.shape[-1])
        return fields

    def has_sources(self, input: str) -> bool:
        """Whether this rank's gets wait for any put."""
        return bool(self._link.has_sources(input))

    def close(self, is_early: bool) -> None:
        """A model that ends before its last get must not hold its partners."""
        if self._has_joined:
            if is_early:
                self._link.detach()
            self._patiently(self._link.close)

    def _patiently(self, call: Callable[..., T], *arguments: Any) -> T:
        """With no run file to set a limit, there is none. One rank that waits says for whom."""
        while True:
            try:
                return call(*arguments)
            except PeerStalled as error:
                if not self._is_patient:
                    raise
                with suppress(OSError):
                    note = self._store.path / f"waited-for-{error.component}-{error.time}"
                    note.touch(exist_ok=False)
                    say(f"Still waiting. {error}")
