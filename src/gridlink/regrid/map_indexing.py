"""Writes the copy of a map that `map_index` reads. It holds only a batch of links at a time."""

import math
import os
from contextlib import suppress
from pathlib import Path

import numpy as np

from gridlink.errors import ConfigError
from gridlink.grids import mapped
from gridlink.grids.arrays import starts_of
from gridlink.grids.block_file import BATCH, made_once, writing
from gridlink.grids.files.netcdf import MAX_VALUES, File, open_file
from gridlink.regrid import mapfile
from gridlink.regrid.map_grids import side_of, size_of
from gridlink.regrid.map_index import LINKS, PER_CELL, STARTS, Header, MapIndex, index_of, place_in
from gridlink.util.file_versions import Version, file_version
from gridlink.util.spill import spilling

_LINK = np.dtype([("row", np.int64), ("entry", np.float64, 2)])


def ensure_index(run: Path, path: str, digest: str) -> None:
    """For a large map with that digest. Whatever is wrong with the map, its planners will say."""

    def find() -> MapIndex | None:
        return found if (found := index_of(path, run)) and found.header.digest == digest else None

    def make() -> None:
        version = file_version(path)
        with open_file(path) as file:
            _write(place, file, digest, version)

    with suppress(OSError, ConfigError):
        if os.path.getsize(path) >= mapped.LARGE:
            made_once(place := place_in(run, path), find, make)


def _write(place: Path, file: File, digest: str, version: Version) -> None:
    sides = side_of(file, "target"), side_of(file, "source")
    targets, sources = (size_of(file, side) for side in sides)
    if not 0 < targets <= MAX_VALUES:
        return
    variables = {
        name: file.shape(name)
        for side, size in zip(sides, (targets, sources), strict=True)
        for name in (*side.centres, side.area, side.fraction, side.mask)
        if name in file and file.shape(name) == (size,)
    }
    with spilling(place.parent) as spill:
        count = 0
        for weight, row, column in mapfile.links(file, target=targets, source=sources):
            links = np.empty(len(row), _LINK)
            links["row"], links["entry"] = row, np.column_stack([column, weight])
            spill.deal(row // BATCH, links)
            count += len(row)
        shapes = {STARTS: (targets + 1,), LINKS: (count, 2)}
        shapes |= {PER_CELL + name: shape for name, shape in variables.items()}
        header = Header(digest, version, targets, sources, mapfile.extremes(file))
        with writing(place, shapes, header) as draft:
            draft.append(STARTS, ends := np.zeros(1, np.int64))
            for batch in range(math.ceil(targets / BATCH)):
                links = spill.records(batch, _LINK)
                draft.append(LINKS, links["entry"][np.argsort(links["row"], kind="stable")])
                rows = min(BATCH, targets - batch * BATCH)
                ends = ends[-1] + starts_of(np.bincount(links["row"] % BATCH, minlength=rows))[1:]
                draft.append(STARTS, ends)
            for name in variables:
                for some in file.batches(name):
                    draft.append(PER_CELL + name, file.numbers(name, file.along(name, some)))
