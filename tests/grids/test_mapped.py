"""In a run, one rank reads a large grid's file, and all map the result."""

import multiprocessing
import os
import pickle
import tracemalloc
from copy import copy, deepcopy
from unittest.mock import Mock

import numpy as np
import pytest

from gridlink import Grid
from gridlink.config.spec import ComponentSpec
from gridlink.errors import ConfigError
from gridlink.grids import files
from gridlink.plan import codec
from gridlink.plan.registration import register
from tests.support.grids import shapes
from tests.support.grids.gridfiles import axes, write
from tests.support.grids.mapped import path  # noqa: F401
from tests.support.plan.exchange import couple


def content(grid, index=None):
    return grid.digest, bytes(codec.encode(grid.cells(index))), bytes(grid.packed_mask())


def copy_of(path):  # noqa: F811
    (found,) = (each for each in (path.parent / "grids").iterdir() if not each.suffix)
    return found


def test_it_is_read_once_and_is_the_same_grid(path):  # noqa: F811
    grids = [Grid.from_file(path), Grid.from_file(path)]
    assert files.read_grid.call_count == 1
    for grid in [*grids, pickle.loads(pickle.dumps(grids[0]))]:
        for index in ([5, 9000, 12_799], [], None):
            assert content(grid, index) == content(Grid._read(path, {}), index)


def test_the_rank_that_reads_it_does_not_hold_it_twice(tmp_path):
    shapes.save(shapes.rotated(500), tmp_path / "large.nc")
    tracemalloc.start()
    try:
        grid = Grid.from_file(tmp_path / "large.nc")
        held, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert grid.lon.nbytes < held and peak < 1.75 * held


def test_of_ranks_that_start_together_one_reads(path):  # noqa: F811
    def rank():
        start.wait()
        reads.put((Grid.from_file(path).digest, files.read_grid.call_count))

    fork = multiprocessing.get_context("fork")
    start, reads = fork.Barrier(4), fork.Queue()
    ranks = [fork.Process(target=rank) for _ in range(4)]
    for each in ranks:
        each.start()
    digests, counts = zip(*(reads.get(timeout=120) for _ in ranks), strict=True)
    for each in ranks:
        each.join()
    assert (len(set(digests)), sum(counts)) == (1, 1)


def test_other_options_and_changed_files_are_read_anew(path):  # noqa: F811
    def check(**options):
        assert content(Grid.from_file(path, **options)) == content(Grid._read(path, options))

    check()
    check(mask=False)
    shapes.save(shapes.with_land(shapes.rotated(80), seed=1), path)
    check()
    for every in (2, 3):
        wet = (np.arange(80 * 160).reshape(80, 160) % every == 0) * 1
        write(path.with_name("mask.nc"), {"wet": ("y x", wet)})
        check(mask_file=path.with_name("mask.nc"), mask="wet", mask_keep=1)


def test_a_file_that_appears_beside_an_oasis_grid_counts(path):  # noqa: F811
    lon, lat = np.meshgrid(np.arange(2.0, 60, 4), np.arange(-28.0, 30, 4))
    write(path.with_name("grids.nc"), {"air.lon": ("y x", lon + lat / 9), "air.lat": ("y x", lat)})
    own = 1.01 * Grid.from_file(path.parent, mask=False).area
    write(path.with_name("areas.nc"), {"air.srf": ("y x", own)})
    assert (Grid.from_file(path.parent, mask=False).cells().model_area == own.ravel()).all()


@pytest.mark.parametrize("cut", [False, True])
@pytest.mark.parametrize("at", [0, 7, 12, 300, 50_000, -1])
def test_a_damaged_copy_is_passed_over_and_made_again(path, at, cut):  # noqa: F811
    true = content(Grid.from_file(path))
    stored = bytearray(copy_of(path).read_bytes())
    stored[at] ^= 1
    copy_of(path).write_bytes(stored[:at] if cut else stored)
    assert content(Grid.from_file(path)) == content(Grid.from_file(path)) == true
    files.read_grid.reset_mock()
    assert content(Grid.from_file(path)) == true
    assert not files.read_grid.called


@pytest.mark.parametrize("name", ["lon", "lat", "area"])
@pytest.mark.parametrize("copied", [copy, deepcopy, lambda grid: pickle.loads(pickle.dumps(grid))])
def test_no_attribute_shows_a_damaged_copy(path, name, copied):  # noqa: F811
    true = getattr(Grid.from_file(path), name).copy()
    stored = bytearray(copy_of(path).read_bytes())
    stored[50_000::4096] = bytes(len(stored[50_000::4096]))
    copy_of(path).write_bytes(stored)
    grid = Grid.from_file(path)
    assert not grid.is_rectilinear and copy_of(path)  # That needs no corner, so none is checked.
    for each in copied(grid), grid:
        assert getattr(each, name).tobytes() == true.tobytes()


def test_a_full_disk_costs_only_memory(path, monkeypatch):  # noqa: F811
    monkeypatch.setattr(os, "link", Mock(side_effect=OSError))
    assert content(Grid.from_file(path)) == content(Grid._read(path, {}))
    assert [each.suffix for each in (path.parent / "grids").iterdir()] == [".lock"]


def test_a_rectilinear_grid_and_a_refused_one_are_as_outside_a_run(path):  # noqa: F811
    write(path, axes())
    for _ in range(2):
        assert Grid.from_file(path).is_rectilinear
        with pytest.raises(ConfigError, match="no variable"):
            Grid.from_file(path, mask="wet")


def test_a_rank_with_a_budget_fetches_only_its_own_blocks(path, monkeypatch):  # noqa: F811
    shapes.save(whole := shapes.with_land(shapes.folded(190)), path)
    index = np.r_[: whole.size : 9001, whole.size - 400 : whole.size]
    true = whole.cells().repeats()[index]
    assert true.any() and (Grid.from_file(path).repeats(index) == true).all()
    monkeypatch.setattr(os, "pread", Mock(wraps=os.pread))
    spec = ComponentSpec(ranks=2, inputs={"in": couple(budget=True).input})
    share = register(spec, {"": Grid.from_file(path)}, {"": index}, {}).grids[""]
    assert (share.repeats == true).all()
    assert 0 < sum(call.args[1] for call in os.pread.call_args_list) < path.stat().st_size / 10
