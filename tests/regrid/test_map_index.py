"""A large map is indexed once, and a broker then reads only its own rows."""

import os
from unittest.mock import Mock

import netCDF4
import numpy as np
import pytest

from gridlink.grids import mapped
from gridlink.grids.files.netcdf import File
from gridlink.regrid import map_index, mapfile
from gridlink.regrid.export import write_map
from gridlink.regrid.map_indexing import ensure_index
from tests.support.grids import shapes

SOURCE, TARGET = shapes.with_land(shapes.regular(100)), shapes.regular(140, west=7)
OWN = TARGET.cells(np.asarray(TARGET.index)[110:125, 30:70])


@pytest.fixture
def path(tmp_path, monkeypatch):
    """Its links are in no order, and some come twice."""
    monkeypatch.setattr(mapped, "LARGE", 0)
    monkeypatch.setattr(map_index, "_run", tmp_path)
    write_map(path := tmp_path / "map.nc", "conservative", SOURCE.cells(), TARGET.cells(), 1)
    with netCDF4.Dataset(path, "r+") as file:
        file["col"][:] = np.where(
            np.diff(file["row"][:], prepend=0), *(np.roll(file["col"][:], n) for n in (0, 1))
        )
        order = np.random.default_rng(0).permutation(len(file["S"]))
        for name in "row", "col", "S":
            file[name][:] = file[name][:][order]
    return path


def rows(path):
    source = SOURCE.cells(mapfile.needed(path, OWN))
    found = mapfile.read_rows(path, source, OWN)
    parts = found.starts, found.sources, found.weights
    return [each.tobytes() for each in parts], mapfile.has_negatives(path)


def test_its_rows_have_the_maps_bits_and_little_else_is_read(path, monkeypatch):
    true = rows(path)
    ensure_index(path.parent, str(path), "digest")
    monkeypatch.setattr(os, "pread", Mock(wraps=os.pread))
    monkeypatch.setattr(File, "along", Mock(side_effect=AssertionError("the map itself is read")))
    assert rows(path) == true
    assert 0 < sum(call.args[1] for call in os.pread.call_args_list) < path.stat().st_size / 10


def test_a_damaged_or_outdated_index_is_passed_over_and_made_again(path):
    true, place = rows(path), map_index.place_in(path.parent, path)
    ensure_index(path.parent, str(path), "digest")
    content = place.read_bytes()
    place.write_bytes(content[:2000].ljust(len(content), b"\0"))
    assert rows(path) == true and not place.exists()
    ensure_index(path.parent, str(path), "digest")
    write_map(new := path.with_name("new.nc"), "nearest", SOURCE.cells(), TARGET.cells(), 1)
    true = rows(new)
    new.replace(path)
    assert not map_index.index_of(path) and rows(path) == true
    ensure_index(path.parent, str(path), "another")
    assert map_index.index_of(path) and rows(path) == true


def test_a_map_with_a_wrong_address_is_left_for_its_planner_to_refuse(path):
    with netCDF4.Dataset(path, "r+") as file:
        file["col"][5] = SOURCE.size + 1
    ensure_index(path.parent, str(path), "digest")
    assert not map_index.index_of(path)
