"""One input's reads as one Zarr store, which has the grid once.

It follows version 2 of the specification, and xarray's convention for naming dimensions. It is
written here because the library neither syncs a file nor appends to several arrays at once.
Here a read's chunks go to disk first, and it exists once the consolidated metadata counts it.
"""

import shutil
import zlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
import netCDF4
import numpy as np
from numpy.typing import NDArray

from gridlink.apps.archive.series import order, tell_of_going_back
from gridlink.errors import ConfigError
from gridlink.util.durable import make_folder, sync_folder, write_whole
from gridlink.util.exclusive import unused

_Metadata = dict[str, dict[str, Any]]
"""By the path of each JSON file."""
_Cells = Mapping[tuple[str, ...], NDArray[np.bool_]]
"""By the dimensions of their grid."""
_TIMES = "time", "time_bnds"
_TIMES_A_CHUNK = 1024
_MEANING = "units", "cell_methods", "comment", "regridding", "_ARRAY_DIMENSIONS"


class ZarrStore:
    """It stands for a `Series`. Each record goes by the name that its file would have."""

    def __init__(
        self, input: str, folder: Path, rewound: Path, named: Callable[[int], str]
    ) -> None:
        """`named` gives that name for the time at which a record begins."""
        self._path, self._rewound, self._named = folder / f"{input}.zarr", rewound, named
        self._has_grid = False
        """Whether the store is known to place all of this job's cells."""

    def names(self, first: str = "") -> list[str]:
        metadata = self._metadata()
        times = self._times(metadata, "time_bnds" if "time_bnds/.zarray" in metadata else "time")
        found = (self._named(int(each.min())) for each in times)
        return [name for name in found if order(name) >= order(first)]

    def publish(self, draft: Path, name: str) -> None:
        """Records from that time on are taken back, unless this is the last one over again."""
        with netCDF4.Dataset(draft) as source:
            source.set_auto_maskandscale(False)
            times = self._times(self._metadata(), "time")
            if (at := int(np.searchsorted(times, source["time"][0]))) < len(times):
                if times[at] == source["time"][0] and self._has(source, at):
                    return
                self._cut(at, name)
            old, new = self._metadata(), _metadata_of(source)
            self._refuse_other_meanings(old, new)
            if not old:  # Otherwise a store that is moved just now would be made anew in part.
                make_folder(self._path)
            retired = {} if self._has_grid else self._retired(source, old)
            for key, variable in source.variables.items():
                is_new = not self._has_grid or any(
                    old.get(f"{key}/{n}") != new[f"{key}/{n}"] for n in (".zarray", ".zattrs")
                )
                if is_new or "time" in variable.dimensions:
                    (self._path / key).mkdir(exist_ok=True)
                    for file, content in self._chunks(variable, at, retired):
                        write_whole(file, content, 0o666)
        for key in _with_records(old) - _with_records(new):  # A rewind may have left these.
            for file in (self._path / key).glob(f"{at}.*"):
                file.unlink()
        sync_folder(self._path)
        _commit(self._path, old | new, at + 1)
        self._has_grid = True

    def area_before(self, name: str) -> NDArray[Any] | None:
        """Each cell's, if any record comes before that one."""
        if self.names() == self.names(name):
            return None
        metadata = self._metadata()
        ties = (each["cell_measures"] for each in metadata.values() if "cell_measures" in each)
        key = next(ties).removeprefix("area: ")
        return _unpacked(self._path / key / _key([], len(metadata[f"{key}/.zarray"]["shape"])))

    def _retired(self, source: netCDF4.Dataset, old: _Metadata) -> _Cells:
        """Cells that no rank tells of since the coast moved. Earlier records need their places."""
        if "cell_area/.zarray" not in old:
            return {}
        area = source["cell_area"]
        stored = _unpacked(self._path / area.name / _key([], area.ndim)).reshape(area.shape)
        return {area.dimensions: (stored > 0) & ~(area[:] > 0)}

    def take_back(self, names: Sequence[str]) -> None:
        """They are the last ones."""
        if names and names[0] in (own := self.names()):
            self._cut(own.index(names[0]), names[0])

    def _cut(self, kept: int, name: str) -> None:
        """The store in `rewound` has all the times, but fields only in the records taken back."""
        metadata, copy = self._metadata(), unused(self._rewound / self._path.name)
        count, fields = len(self._times(metadata, "time")), _with_records(metadata) - {*_TIMES}
        for key in {path.partition("/")[0] for path in metadata if "/" in path}:
            make_folder(copy / key)
            for file in (self._path / key).glob("[0-9]*"):
                if key not in fields or kept <= int(file.name.partition(".")[0]) < count:
                    (copy / key / file.name).hardlink_to(file)
            sync_folder(copy / key)
        _commit(copy, metadata, count)
        _commit(self._path, metadata, kept)
        if not kept:
            shutil.rmtree(self._path)
        tell_of_going_back(name, self._rewound, count - kept)

    def _refuse_other_meanings(self, old: _Metadata, new: _Metadata) -> None:
        def meaning(metadata: _Metadata, key: str) -> list[object]:
            array, labels = metadata[f"{key}/.zarray"], metadata[f"{key}/.zattrs"]
            return [array["dtype"], array["shape"][1:], *map(labels.get, _MEANING)]

        for key in sorted(_with_records(old) & _with_records(new)):
            if meaning(old, key) != meaning(new, key):
                raise ConfigError(
                    f'An edit has changed the units or the method of "{key}", and {self._path} can '
                    "have only one of each. Choose another folder with --out: no read is lost."
                )

    def _has(self, source: netCDF4.Dataset, at: int) -> bool:
        fields = (
            v for n, v in source.variables.items() if "time" in v.dimensions and n not in _TIMES
        )
        chunks = (chunk for variable in fields for chunk in self._chunks(variable, at, {}))
        return all(file.exists() and file.read_bytes() == content for file, content in chunks)

    def _chunks(
        self, variable: "netCDF4.Variable[Any]", at: int, retired: _Cells
    ) -> Iterator[tuple[Path, bytes]]:
        """Of a fixed variable, or of the record `at`."""
        folder, shape = self._path / variable.name, _chunk_shape(variable)
        if variable.name in _TIMES:
            number, place = divmod(at, _TIMES_A_CHUNK)
            file = folder / _key([number], len(shape))
            values = _unpacked(file).reshape(shape) if place else np.zeros(shape)
            values[place] = variable[0]
            yield file, _packed(values)
        elif "time" in variable.dimensions:
            for level in np.ndindex(variable.shape[1:-2]):
                yield folder / _key([at, *level], len(shape)), _packed(variable[(0, *level)])
        else:
            file, values = folder / _key([], len(shape)), variable[:]
            for dimensions, cells in retired.items():
                if variable.dimensions[: cells.ndim] == dimensions and file.exists():
                    values[cells] = _unpacked(file).reshape(shape)[cells]
            yield file, _packed(values)

    def _times(self, metadata: _Metadata, key: str) -> NDArray[Any]:
        count, *rest = metadata.get(f"{key}/.zarray", {}).get("shape", [0])
        numbers = range(-(-count // _TIMES_A_CHUNK))
        files = (self._path / key / _key([number], 1 + len(rest)) for number in numbers)
        return np.concatenate([np.empty(0), *map(_unpacked, files)]).reshape(-1, *rest)[:count]

    def _metadata(self) -> _Metadata:
        """Empty for a store with no records."""
        with suppress(FileNotFoundError):
            found = msgspec.json.decode((self._path / ".zmetadata").read_bytes())["metadata"]
            return dict(found) if found["time/.zarray"]["shape"][0] else {}
        return {}


def _metadata_of(source: netCDF4.Dataset) -> _Metadata:
    metadata: _Metadata = {".zgroup": {"zarr_format": 2}, ".zattrs": source.__dict__}
    for key, variable in source.variables.items():
        labels = {name: np.asarray(label).tolist() for name, label in variable.__dict__.items()}
        dtype = variable.dtype.newbyteorder("<")
        metadata[f"{key}/.zarray"] = {
            "zarr_format": 2,
            "shape": list(variable.shape),
            "chunks": _chunk_shape(variable),
            "dtype": dtype.str,
            "order": "C",
            "fill_value": labels.pop("_FillValue", "NaN" if dtype.kind == "f" else None),
            "filters": [{"id": "shuffle", "elementsize": dtype.itemsize}],
            "compressor": {"id": "zlib", "level": 1},
        }
        metadata[f"{key}/.zattrs"] = labels | {"_ARRAY_DIMENSIONS": list(variable.dimensions)}
    return metadata


def _commit(store: Path, metadata: _Metadata, records: int) -> None:
    for key in _with_records(metadata):
        metadata[f"{key}/.zarray"]["shape"][0] = records
    whole = {".zmetadata": {"zarr_consolidated_format": 1, "metadata": metadata}}
    for path, entry in (metadata | whole).items():
        file, content = store / path, msgspec.json.encode(entry, order="sorted")
        if not (file.exists() and file.read_bytes() == content):
            write_whole(file, content, 0o666)


def _with_records(metadata: _Metadata) -> set[str]:
    paths = (path for path, each in metadata.items() if "time" in each.get("_ARRAY_DIMENSIONS", ()))
    return {path.partition("/")[0] for path in paths}


def _chunk_shape(variable: "netCDF4.Variable[Any]") -> list[int]:
    if variable.name in _TIMES:
        return [_TIMES_A_CHUNK, *variable.shape[1:]]
    singles = max(1, variable.ndim - 2) if "time" in variable.dimensions else 0
    return [1] * singles + list(variable.shape[singles:])


def _key(numbers: list[int], dimensions: int) -> str:
    return ".".join(map(str, numbers + [0] * (dimensions - len(numbers))))


def _unpacked(chunk: Path) -> NDArray[Any]:
    shuffled = np.frombuffer(zlib.decompress(chunk.read_bytes()), np.uint8)
    return shuffled.reshape(8, -1).T.copy().view("<f8").ravel()


def _packed(values: NDArray[Any]) -> bytes:
    little = np.ascontiguousarray(values, values.dtype.newbyteorder("<")).reshape(-1, 1)
    return zlib.compress(little.view(np.uint8).T.tobytes(), 1)
