"""Reads of one meaning as one Zarr store, which has the grid once.

It follows version 2 of the specification, and xarray's convention for naming dimensions. It is
written here because the library neither syncs a file nor appends to several arrays at once.
Here a read's chunks go to disk first, and it exists once the consolidated metadata counts it.
"""

import shutil
import zlib
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
import netCDF4
import numpy as np
from numpy.typing import NDArray

from gridlink.apps.archive.dataset import dataset
from gridlink.apps.archive.series import Move, Record, tell_of_going_back
from gridlink.util.durable import make_folder, sync_folder, write_whole
from gridlink.util.exclusive import unused

_Metadata = dict[str, dict[str, Any]]
"""By the path of each JSON file."""
_Cells = Mapping[tuple[str, ...], NDArray[np.bool_]]
"""By the dimensions of their grid."""
_TIMES = "time", "time_bnds"
_TIMES_A_CHUNK = 1024
_COUNT = "time/.zarray"
_OPTIONAL = {"standard_name", "units", "comment", "positive", "bounds", "ancillary_variables"}
"""Attributes that an edit may take away. Any other that a draft lacks was added by a user."""


class ZarrStore:
    def __init__(self, path: Path, rewound: Path, named: Callable[[int], str]) -> None:
        """`named` gives a record's name for the time at which it begins."""
        self._path, self._rewound, self._named = path, rewound, named
        self._has_grid = False
        """Whether the store is known to place all of this job's cells."""

    def names(self) -> list[str]:
        return [self._named(int(each.min())) for each in self._bounds()]

    def ends(self) -> dict[str, int]:
        """Of each record's bounds."""
        return {self._named(int(each.min())): int(each.max()) for each in self._bounds()}

    def written(self) -> dict[str, int]:
        """When each record's first field was last changed, in nanoseconds."""
        metadata, found = self._metadata(), {}
        for key in sorted(_with_records(metadata) - {*_TIMES}):
            dimensions = len(metadata[f"{key}/.zarray"]["shape"])
            for at, name in enumerate(self.names()):
                if (
                    name not in found
                    and (file := self._path / key / _key([at], dimensions)).exists()
                ):
                    found[name] = file.stat().st_mtime_ns
        return {name: found[name] for name in self.names() if name in found}

    def record(self, name: str) -> Record:
        """Without the fields that cannot be read."""
        metadata, at = self._metadata(), self.names().index(name)
        found = {"time_bnds": self._bounds()[at]} if "time_bnds/.zarray" in metadata else {}
        for key in _with_records(metadata) - {*_TIMES}:
            shape, dtype = (metadata[f"{key}/.zarray"][each] for each in ("shape", "dtype"))
            chunks = (_key([at, *level], len(shape)) for level in np.ndindex(*shape[1:-2]))
            with suppress(FileNotFoundError, zlib.error):
                values = [_unpacked(self._path / key / chunk, dtype) for chunk in chunks]
                found[key] = np.reshape(values, [1, *shape[1:]])
        return found

    def export(self, name: str, file: Path) -> None:
        """The grid and one record, as a netCDF file."""
        metadata, record = self._metadata(), self.record(name)
        with dataset(file, "w") as out:
            for key in sorted({path.partition("/")[0] for path in metadata if "/" in path}):
                array, labels = metadata[f"{key}/.zarray"], dict(metadata[f"{key}/.zattrs"])
                dimensions, dtype = labels.pop("_ARRAY_DIMENSIONS"), array["dtype"]
                sizes = dict(zip(dimensions, array["shape"], strict=True))
                if "time" not in sizes:
                    record[key] = _unpacked(self._path / key / _key([], len(sizes)), dtype)
                for each in sizes.keys() - out.dimensions.keys():
                    out.createDimension(each, 1 if each == "time" else sizes[each])
                if key in record:
                    fill = None if array["fill_value"] == "NaN" else array["fill_value"]
                    variable = out.createVariable(key, dtype, dimensions, fill_value=fill)
                    variable.setncatts(labels)
                    variable.set_auto_chartostring(False)
                    variable[:] = record[key].reshape(variable.shape)

    def has(self, draft: Path) -> bool:
        with dataset(draft) as source:
            times = self._times(metadata := self._metadata(), "time")
            same = np.flatnonzero(times == source["time"][0])
            return any(
                self._has(source, int(at)) and not self._changed(source, metadata) for at in same
            )

    def make_way(self, draft: Path, name: str) -> None:
        """Takes back the records from the draft's time on."""
        with dataset(draft) as source:
            times = self._times(self._metadata(), "time")
            if (at := int(np.searchsorted(times, source["time"][0]))) < len(times):
                self._cut(at, name)

    def obstacle(self, draft: Path) -> str:
        """Why the draft cannot be added without harm to what is here."""
        if not (old := self._metadata()):
            is_damaged = any(self._path.glob("*/[1-9]*"))
            return f"{self._path.name} has lost its metadata" * is_damaged
        with dataset(draft) as source:
            key = self._changed(source, old)
        return key and f'An edit has changed what "{key}" means'

    def append(self, draft: Path) -> None:
        with dataset(draft) as source:
            new = _metadata_of(source, old := self._metadata())
            at = old[_COUNT]["shape"][0] if old else 0
            if not old:  # Otherwise a store that is moved just now would be made anew in part.
                if self.obstacle(draft) or self._metadata():  # It was out of sight for a moment.
                    raise FileNotFoundError(self._path)
                make_folder(self._path)
            retired = {} if self._has_grid else self._retired(source, old)
            for key, variable in source.variables.items():
                is_new = not self._has_grid or any(
                    old.get(f"{key}/{n}") != new[f"{key}/{n}"] for n in (".zarray", ".zattrs")
                )
                if is_new or "time" in variable.dimensions:
                    (self._path / key).mkdir(exist_ok=True)
                    for scrap in () if self._has_grid else (self._path / key).glob(".[0-9]*"):
                        scrap.unlink()
                    for file, content in self._chunks(variable, at, retired):
                        write_whole(file, content, 0o666)
        for key in _with_records(old) - _with_records(new):  # A rewind may have left these.
            for file in (self._path / key).glob(f"{at}.*"):
                file.unlink()
        sync_folder(self._path)
        if before := old.get(".zattrs", {}).get("source"):
            now = new[".zattrs"]["source"]
            new[".zattrs"]["source"] = before + f"; later {now}" * (not before.endswith(now))
        _commit(self._path, old | new, at + 1)
        self._has_grid = True

    def _retired(self, source: netCDF4.Dataset, old: _Metadata) -> _Cells:
        """Cells that no rank tells of since the coast moved. Earlier records need their places."""
        if "cell_area/.zarray" not in old:
            return {}
        area = source["cell_area"]
        stored = _unpacked(self._path / area.name / _key([], area.ndim)).reshape(area.shape)
        return {area.dimensions: (stored > 0) & ~(area[:] > 0)}

    def take_back(self, names: Collection[str]) -> list[Move]:
        """The last records are cut off. One that others follow stays, but loses its fields."""
        wanted, own = set(names), self.names()
        kept = max((at + 1 for at, name in enumerate(own) if name not in wanted), default=0)
        if holes := {at for at in range(kept) if own[at] in wanted}:
            self._empty(holes, own[min(holes)])
        return [self._cut(kept, own[kept])] if kept < len(own) else []

    def _empty(self, records: Collection[int], name: str) -> None:
        metadata, copy = self._metadata(), unused(self._rewound)
        self._link(metadata, records, copy)
        _commit(copy, metadata, len(self.names()))
        for key in _with_records(metadata) - {*_TIMES}:
            for file in (self._path / key).glob("[0-9]*"):
                if int(file.name.partition(".")[0]) in records:
                    file.unlink()
            sync_folder(self._path / key)
        tell_of_going_back(name, copy.parent, len(records))

    def _cut(self, kept: int, name: str) -> Move:
        """The store in `rewound` has all the times, but fields only in the records taken back."""
        metadata, copy = self._metadata(), unused(self._rewound)
        count = len(self._times(metadata, "time"))
        if kept:
            self._link(metadata, range(kept, count), copy)
            _commit(copy, metadata, count)
            _commit(self._path, metadata, kept)
        else:
            make_folder(copy.parent)
            self._path.rename(copy)
            sync_folder(copy.parent)
            sync_folder(self._path.parent)
        tell_of_going_back(name, copy.parent, count - kept)
        return Move(self._path, copy, is_whole=not kept)

    def _link(self, metadata: _Metadata, records: Collection[int], copy: Path) -> None:
        fields = _with_records(metadata) - {*_TIMES}
        for key in {path.partition("/")[0] for path in metadata if "/" in path}:
            make_folder(copy / key)
            for file in (self._path / key).glob("[0-9]*"):
                if key not in fields or int(file.name.partition(".")[0]) in records:
                    (link := copy / key / ".link").unlink(missing_ok=True)
                    link.hardlink_to(file)
                    link.replace(copy / key / file.name)
                    link.unlink(missing_ok=True)  # It stays if both were one file already.
            sync_folder(copy / key)

    def _changed(self, source: netCDF4.Dataset, old: _Metadata) -> str:
        """A variable that would say something else of the stored records, if there is one."""
        new = _metadata_of(source, old)

        def meaning(metadata: _Metadata, key: str) -> list[object]:
            array = metadata[f"{key}/.zarray"]
            return [array["dtype"], array["shape"][1:], metadata[f"{key}/.zattrs"]]

        for key, variable in source.variables.items():
            if f"{key}/.zarray" not in old:
                continue
            is_level = variable.dimensions == (key,) and key.startswith("level_")
            if (is_level or "time" in variable.dimensions) and meaning(old, key) != meaning(
                new, key
            ):
                return key
            kind = new[f"{key}/.zattrs"].get("standard_name")
            if is_level or (kind == "cell_area" and "time" not in variable.dimensions):
                was, now = (
                    _unpacked(self._path / key / _key([], variable.ndim), variable.dtype),
                    variable[:].ravel(),
                )
                both = is_level | ((was > 0) & (now > 0))  # A coast may move.
                if not np.allclose(was[both], now[both], rtol=1e-9, atol=0):
                    return key
        return ""

    def _bounds(self) -> NDArray[Any]:
        metadata = self._metadata()
        return self._times(metadata, "time_bnds" if "time_bnds/.zarray" in metadata else "time")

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
        """Empty for a store with no records. The summary is optional, so users may drop it."""
        try:
            found = msgspec.json.decode((self._path / ".zmetadata").read_bytes())["metadata"]
        except (FileNotFoundError, msgspec.DecodeError):
            patterns = ".zgroup", ".zattrs", "*/.zarray", "*/.zattrs"
            found = {
                str(file.relative_to(self._path)): msgspec.json.decode(file.read_bytes())
                for pattern in patterns
                for file in self._path.glob(pattern)
            }
        return dict(found) if _COUNT in found and found[_COUNT]["shape"][0] else {}


def _labels(of: object) -> dict[str, Any]:
    return {name: np.asarray(label).tolist() for name, label in vars(of).items()}


def _metadata_of(source: netCDF4.Dataset, old: _Metadata) -> _Metadata:
    """With the attributes that users have added to the store."""
    metadata: _Metadata = {".zgroup": {"zarr_format": 2}, ".zattrs": _labels(source)}
    for key, variable in source.variables.items():
        labels = _labels(variable)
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
    for path in metadata.keys() & old.keys():
        if path.endswith(".zattrs"):
            added = {name: label for name, label in old[path].items() if name not in _OPTIONAL}
            metadata[path] = added | metadata[path]
    return metadata


def rejoin(path: Path, rest: Path) -> None:
    """Give a store back the records that were last cut off it, unless it has had others since."""
    source = ZarrStore(rest, rest, str)
    metadata, count = source._metadata(), len(source.names())
    chunks = (f for key in _with_records(metadata) - {*_TIMES} for f in rest.glob(f"{key}/[0-9]*"))
    first = min((int(chunk.name.partition(".")[0]) for chunk in chunks), default=count)
    if len(ZarrStore(path, rest, str).names()) != first:
        return
    source._link(metadata, range(count), path)
    _commit(path, metadata, count)
    shutil.rmtree(rest.rename(unused(rest.with_name(".rejoined"))))


def _commit(store: Path, metadata: _Metadata, records: int) -> None:
    for key in _with_records(metadata):
        metadata[f"{key}/.zarray"]["shape"][0] = records
    whole = {".zmetadata": {"zarr_consolidated_format": 1, "metadata": metadata}}
    parts = sorted(metadata.items(), key=lambda part: part[0] == _COUNT)  # It tells of the rest.
    for path, entry in [*parts, *whole.items()]:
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


def _unpacked(chunk: Path, dtype: Any = "f8") -> NDArray[Any]:
    little = np.dtype(dtype).newbyteorder("<")
    shuffled = np.frombuffer(zlib.decompress(chunk.read_bytes()), np.uint8)
    return np.ravel(shuffled.reshape(little.itemsize, -1).T.copy().view(little))


def _packed(values: NDArray[Any]) -> bytes:
    little = np.ascontiguousarray(values, values.dtype.newbyteorder("<")).reshape(-1, 1)
    return zlib.compress(little.view(np.uint8).T.tobytes(), 1)
