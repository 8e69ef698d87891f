"""A get sets a mask only if it is the array's own, or is given beside the values."""

import copy
import gc
import pickle

import numpy as np
import pytest
import xarray

from gridlink import Timeout, UsageError
from tests.harness import PATIENCE
from tests.support.arrays.dlpack import Tensor
from tests.support.arrays.masked_arrays import LENT, MASKLESS_VIEWS, OWN, SHAPE
from tests.support.recordings.tape import tape
from tests.support.stories import GRID, INDEX, pair

__all__ = ["tape"]
MERGED = """
[components.ocean]
ranks = 1
outputs.out = { every = 10, fields = ["x"] }
[components.air]
ranks = 1
inputs.ocean = { merge = { sea = { from = "ocean.out" } }, max_behind = 999 }
"""
KINDS = ["direct", "bundled", "merged", "between", "initial", "replayed"]


def field(read):
    """Read 0 lacks no cell. Each later one lacks other cells than the one before."""
    return np.ma.array(1.0 * INDEX + read, mask=(1 + read % 2 > INDEX) & bool(read))


class Reader:
    def __init__(self, link):
        self._link, self.read = link, 0

    def get(self, out=None):
        frame = self._link.get("ocean", self.read * 10, PATIENCE, out=out and {"x": out[0]})
        self.read += 1
        return frame["x"]

    def fills(self, given, seen=None):
        self.get([given])
        assert as_list(given if seen is None else seen) == as_list(field(self.read - 1))

    def refuses(self, given, message):
        with pytest.raises(UsageError, match=message):
            self.get([given])
        assert self._link.next_time("ocean") == self.read * 10


def as_list(array):
    return np.ma.round(array, 9).tolist()


@pytest.fixture
def reader_of(story, tape, tmp_path):
    def reader(kind, reads):
        text = pair(max_behind=999, **({"delivery": kind} if kind in KINDS[:2] else {}))
        if kind == "initial":
            records = np.ma.stack([field(read) for read in range(reads)]).filled(np.nan)
            xarray.Dataset({"x": (("time", "j", "i"), records)}).to_netcdf(tmp_path / "first.nc")
            text = pair(max_behind=999, lag=10 * reads, initial=str(tmp_path / "first.nc"))
        elif kind == "between":
            text = pair(max_behind=999, every=5, between="hold")
        run = story(MERGED if kind == "merged" else text)
        ocean = run.link("ocean")
        for read in range(reads + 1):
            ocean.put("out", 10 * read, {"x": field(read)})
        if kind == "replayed":
            recorded = Reader(tape.record(run))
            for _ in range(reads):
                recorded.get()
            return Reader(tape.replay())
        link = run.link("air")
        return Reader(EverySecondRead(link) if kind == "between" else link)

    assert GRID.shape == SHAPE
    gc.unfreeze()  # An earlier test may have run a command in this process, which freezes it.
    return reader


class EverySecondRead:
    """Of an input that is read twice for each put."""

    def __init__(self, link):
        self._link, self.next_time = link, link.next_time

    def get(self, input, t, timeout, out):
        frame = self._link.get(input, t, timeout, out)
        self._link.get(input, t + 5, timeout)
        return frame


@pytest.mark.parametrize("kind", KINDS)
def test_an_array_with_a_mask_of_its_own_is_filled_unasked(reader_of, kind):
    reader = reader_of(kind, 2 * len(OWN) + 1)
    reader.get()
    for make in OWN.values():
        reader.fills(array := make())
        row = array[0]
        reader.fills(array)
        assert as_list(row) == as_list(array[0])


@pytest.mark.parametrize("kind", KINDS)
def test_a_shared_mask_is_changed_only_through_a_pair(reader_of, kind):
    reader = reader_of(kind, len(LENT) + 1)
    reader.get()
    for name, make in LENT.items():
        array, other = make()
        reader.refuses(array, r"shares its mask.*copy.*\(array.data, array.mask\)")
        assert not (array.data.any() or array.mask.any()), name
        reader.fills((array.data, array.mask), array)
        assert np.ma.getmask(other).any() or other.any(), name


@pytest.mark.parametrize("kind", KINDS)
def test_a_view_with_no_mask_takes_no_missing_cells(reader_of, kind):
    reader = reader_of(kind, 3)
    view, big = MASKLESS_VIEWS["big[1:-1]"]()
    reader.fills(view)
    reader.refuses(view, "has no mask")
    assert as_list(big[1:-1]) == as_list(field(0))
    for name, make in MASKLESS_VIEWS.items():
        array, other = make()
        reader.refuses(array, r"big\.mask = False.*mask=False")
        assert not np.ma.getdata(other).any(), name
    big.mask = False
    reader.fills((big.data[1:-1], big.mask[1:-1]), big[1:-1])
    reader.fills(np.ma.array(big.data[1:-1], mask=False))


@pytest.mark.parametrize("kind", KINDS)
def test_a_frames_field_has_its_own_mask_but_does_not_lend_it(reader_of, kind):
    reader = reader_of(kind, 6)
    kept = reader.get()
    row = kept[0]
    for lent in -kept, kept[...], np.ma.array(np.zeros(SHAPE), mask=kept.mask):
        reader.refuses(lent, "shares its mask")
    for array in kept, kept, pickle.loads(pickle.dumps(kept)), copy.deepcopy(kept):
        reader.fills(array)
    assert as_list(row) == as_list(field(2)[0])


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("made", ["np.ma.zeros", "mask=land.copy()", "a frame's field"])
def test_what_was_computed_from_an_array_keeps_its_mask_while_views_follow(reader_of, kind, made):
    reader = reader_of(kind, 4)
    first = reader.get()
    reader.fills(sst := OWN[made]() if made in OWN else first)
    for _ in range(2):
        results = [-sst, abs(sst), np.exp(sst), np.ma.exp(sst), sst.round(), (-sst)[0]]
        results += [np.ma.array(np.zeros(SHAPE), mask=sst.mask), (-sst).T[::-1]]
        before = [*map(as_list, results)]
        views, masks = [sst[:], sst.squeeze()], [sst.mask, np.ma.getmask(sst)]
        reader.fills(sst)
        assert [*map(as_list, results)] == before
        assert [*map(as_list, views)] == [as_list(sst)] * 2
        assert [each.tolist() for each in masks] == [sst.mask.tolist()] * 2


def test_the_heap_is_not_searched_for_known_views_or_for_a_mask_that_stays(reader_of, monkeypatch):
    reader = reader_of("direct", 7)
    reader.get()
    reader.fills(sst := np.ma.masked_all(SHAPE))
    row = sst[0]
    reader.fills(sst)
    with monkeypatch.context() as patch:
        patch.delattr(gc, "get_referrers")
        reader.fills(sst)
        sst.mask, result = field(4).mask, -sst
        reader.fills(sst)
    del result
    like_the_row = np.ma.array(np.zeros(row.shape), mask=row.mask)
    before = as_list(like_the_row)
    reader.fills(sst)
    assert as_list(like_the_row) == before and as_list(row) == as_list(sst[0])


def test_a_borrower_and_its_own_views_go_on_sharing_their_mask(reader_of):
    reader = reader_of("direct", 3)
    reader.get()
    reader.fills(sst := np.ma.masked_all(SHAPE))
    flux = np.ma.array(np.zeros(SHAPE), mask=sst.mask)
    last_row = flux[-1]
    reader.fills(sst)
    flux[-1, 0] = np.ma.masked
    assert last_row.mask[0] and as_list(sst) == as_list(field(2))


def test_a_parent_that_the_collector_hides_is_not_taken_for_absent(reader_of):
    reader, big = reader_of("direct", 2), np.ma.zeros((6, 6))
    reader.get()
    gc.freeze()
    try:
        reader.refuses(big[1:-1], "has no mask")
    finally:
        gc.unfreeze()


def test_a_borrower_that_the_collector_hides_keeps_its_mask(reader_of):
    reader = reader_of("direct", 6)
    reader.get()
    reader.fills(sst := np.ma.masked_all(SHAPE))
    borrowers = []
    try:
        for _ in range(2):
            borrowers += [np.ma.array(np.zeros(SHAPE), mask=sst.mask), -sst]
            before, row = [*map(as_list, borrowers)], sst[0]
            gc.freeze()
            reader.fills(sst)
            assert [*map(as_list, borrowers)] == before and as_list(row) == as_list(sst[0])
        assert not any(each is borrowers for each in gc.get_objects()), "It is frozen no longer"

        late = -sst
        before = as_list(late)
        reader.fills(sst)
        assert as_list(late) == before
        assert any(each is late for each in gc.get_objects()), "The get froze a later object"
    finally:
        gc.unfreeze()


def test_a_slice_of_a_plain_array_takes_missing_cells_after_a_freeze(reader_of):
    reader, plain = reader_of("direct", 2), np.zeros((6, 6))
    reader.get()
    gc.freeze()
    try:
        reader.fills(np.ma.array(plain[1:-1]))
    finally:
        gc.unfreeze()


def test_a_shared_mask_that_the_read_leaves_as_it_is_needs_no_word(reader_of):
    reader, land = reader_of("direct", 3), field(1).mask.copy()
    reader.fills(np.ma.array(np.zeros((6, 6)), mask=False)[1:-1])
    reader.fills(sst := np.ma.array(np.zeros(SHAPE), mask=land))
    reader.refuses(sst, "shares its mask")


def test_an_array_with_no_mask_yet_may_have_a_named_row(reader_of):
    reader, sst = reader_of("direct", 2), np.ma.zeros(SHAPE)
    reader.get()
    north = sst[-1]
    reader.fills(sst)
    assert as_list(north) == as_list(field(1)[-1])


def test_a_mask_that_numpy_has_replaced_is_examined_again(reader_of):
    reader, sst = reader_of("direct", 2), np.ma.masked_all(SHAPE)
    reader.fills(sst)
    np.negative(other := np.ma.array(np.zeros(SHAPE), mask=False), out=sst)
    assert np.shares_memory(sst.mask, other.mask)
    reader.refuses(sst, "shares its mask")


def test_the_error_of_an_earlier_get_does_not_share_a_mask(story):
    run, sst = story(pair()), np.ma.masked_all(SHAPE)
    ocean, air = run.link("ocean"), run.link("air")
    with pytest.raises(Timeout) as _kept:
        air.get("ocean", 0, timeout=0, out={"x": sst})
    ocean.put("out", 0, {"x": field(1)})
    air.get("ocean", 0, out={"x": sst})
    assert as_list(sst) == as_list(field(1))


def test_a_pair_holds_plain_values_and_booleans_of_any_library(reader_of):
    reader, values, mask = reader_of("direct", 3), np.zeros(SHAPE), np.zeros(SHAPE, bool)
    reader.fills((values, mask), np.ma.array(values, mask=mask))
    before = values.copy()
    for given, message in [
        ((values, mask.astype(int)), "mask of .* must be a writable bool array"),
        ((values, mask[0]), r"mask of .* shape \(4, 6\)"),
        ((values, None), "mask of .* NoneType"),
        ((values, np.broadcast_to(False, SHAPE)), "read-only"),
        ((values, np.ma.zeros(SHAPE).mask), r"\.mask = False first"),
        ((np.ma.array(values), mask), "plain arrays"),
        ((mask, values), "writable float64"),
        ((values, values.view(bool)[:, ::8]), "share memory"),
        ((values, mask, mask[0]), "but is tuple"),
        ([values, mask[0]], "but is list"),
    ]:
        reader.refuses(given, message)
    assert np.array_equal(values, before) and not mask.any()
    reader.fills((values, mask), np.ma.array(values, mask=mask))
    foreign = Tensor(values), Tensor(mask)
    foreign[1].values = mask
    if np.from_dlpack(mask).flags.writeable:  # Before numpy 2.1, DLPack gives only read-only views.
        reader.fills(foreign, np.ma.array(foreign[0].values, mask=mask))
    else:
        reader.refuses(foreign, "read-only")
