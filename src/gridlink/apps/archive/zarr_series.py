"""One input's Zarr stores. A store has one meaning for each name, so an edit may begin the next."""

import logging
import re
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

from gridlink.apps.archive.series import Move, Record, Series, order
from gridlink.apps.archive.zarr_store import ZarrStore

log = logging.getLogger(__name__)


class ZarrSeries:
    """It stands for a `Series`. Each record goes by the name that its file would have."""

    def __init__(
        self, input: str, folder: Path, rewound: Path, named: Callable[[int], str]
    ) -> None:
        """`named` gives that name for the time at which a record begins."""
        self._input, self._folder, self._rewound, self._named = input, folder, rewound, named
        self._opened: dict[int, ZarrStore] = {}

    def names(self, first: str = "") -> list[str]:
        found = (name for store in self._stores().values() for name in store.names())
        return sorted((name for name in found if order(name) >= order(first)), key=order)

    def ends_from(self, time: int) -> dict[str, int]:
        ends = (each for store in self._stores().values() for each in store.ends().items())
        return {name: end for name, end in ends if end >= time}

    def end_of(self, name: str) -> int | None:
        return self.ends_from(0).get(name)

    def written(self) -> dict[str, int]:
        return {n: t for store in self._stores().values() for n, t in store.written().items()}

    def contradicts(self, draft: Path, name: str) -> bool:
        stores = self._stores().values()
        return name in self.names(name) and not any(store.has(draft) for store in stores)

    def record(self, name: str) -> Record:
        holders = (store for store in self._stores().values() if name in store.names())
        return next((store.record(name) for store in holders), {})

    @contextmanager
    def file(self, name: str) -> Iterator[Path]:
        """One that has the record and the grid, for the while."""
        store = next(each for each in self._stores().values() if name in each.names())
        with TemporaryDirectory() as scratch:
            store.export(name, file := Path(scratch, "record.nc"))
            yield file

    def publish(self, draft: Path, name: str) -> None:
        """Records from that time on are taken back, unless this is one of them over again."""
        if any(store.has(draft) for store in self._stores().values()):
            return
        for store in reversed(self._stores().values()):
            store.make_way(draft, name)
        last = max(self._stores(), default=1)
        if obstacle := self._store(last).obstacle(draft):
            last += 1
            log.warning("%s, so %s goes on in %s.", obstacle, self._input, self._name(last))
        self._store(last).append(draft)

    def insert(self, draft: Path, name: str) -> None:
        """A store only grows at its end, so a record that later ones follow begins the next."""
        if not self.names(name):
            return self.publish(draft, name)
        last = max(self._stores()) + 1
        log.warning("%s comes late, so %s goes on in %s.", name, self._input, self._name(last))
        self._store(last).append(draft)

    def take_back(self, names: Sequence[str]) -> list[Move]:
        stores = [*self._stores().values()] if names else []
        return [move for store in reversed(stores) for move in store.take_back(names)]

    def _stores(self) -> dict[int, ZarrStore]:
        pattern = re.compile(rf"{re.escape(self._input)}(?:\.([1-9]\d?\d?))?\.zarr")
        found = filter(None, (pattern.fullmatch(each.name) for each in self._folder.glob("*.zarr")))
        return {number: self._store(number) for number in sorted(int(m[1] or 1) for m in found)}

    def _store(self, number: int) -> ZarrStore:
        path, rewound = self._folder / self._name(number), self._rewound / self._name(1)
        return self._opened.setdefault(number, ZarrStore(path, rewound, self._named))

    def _name(self, number: int) -> str:
        return self._input + f".{number}" * (number > 1) + ".zarr"


def every_series(input: str, root: Path, part: str = "") -> list[Series | ZarrSeries]:
    """An input's files and its stores, for those who do not know its format or its times."""
    where = input, root / part, root / "rewound" / part
    return [Series(*where), ZarrSeries(*where, f"{input} at t={{}}".format)]
