"""A get into a view changes no other array's mask, and leaves no missing cell unmasked."""

import gc
import pickle

import numpy as np
import pytest

from gridlink import UsageError
from tests.bindings.test_arrays_as_meant import GRID, TRUTH, run_of

HALOED, INNER = (6, 12), np.s_[1:-1, 1:-1]


@pytest.fixture
def get(start_run):
    """The read at t has 3 * t missing cells."""
    run = run_of(start_run, '["t"]')
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        for t in range(3):
            a.put("out", t, {"t": np.ma.masked_less(TRUTH, 3 * t)})
        yield lambda t, array: b.get("in", t, out={"t": array})


@pytest.mark.parametrize(
    "made",
    [
        lambda lender: [np.ma.array(np.zeros(HALOED)[INNER], mask=lender.mask[INNER])],
        lambda lender: [np.ma.array(np.zeros(HALOED)[INNER], mask=lender.data[INNER])],
        lambda lender: [big := np.ma.array(np.zeros(HALOED), mask=lender.data), big[INNER]],
        lambda lender: [big := np.ma.array(np.zeros(HALOED), mask=lender.mask), big[INNER]],
    ],
    ids=["a field's mask", "land", "its parent has land", "its parent has a field's mask"],
)
def test_a_slice_leaves_the_array_that_lent_its_mask_alone(get, made):
    lender = np.ma.array(np.zeros(HALOED, bool), mask=False)
    *_, view = made(lender)
    get(0, view)
    with pytest.raises(UsageError, match="shares its mask"):
        get(1, view)
    assert not lender.mask.any() and not lender.data.any()
    get(1, view[...])
    assert view.mask.sum() == 3


@pytest.mark.parametrize("frozen", [False, True])
def test_a_view_of_an_array_with_no_mask_is_refused_once_cells_are_missing(get, frozen, request):
    big = np.ma.zeros(HALOED)
    if frozen:
        gc.freeze()
        request.addfinalizer(gc.unfreeze)
    get(0, view := big[INNER])
    assert np.allclose(big[INNER], TRUTH)
    with pytest.raises(UsageError, match=r"\.mask = False"):
        get(1, view)
    assert not np.isnan(big).any()
    big.mask = False
    get(1, big[INNER])
    assert big.mask.sum() == 3


@pytest.mark.parametrize(
    "made",
    [
        lambda: [raw := np.zeros(HALOED), np.ma.array(raw[INNER])],
        lambda: [raw := np.zeros(HALOED), np.ma.array(raw[INNER], mask=False)],
        lambda: [np.ma.zeros(40).reshape(4, 10)],
        lambda: [other := np.ma.zeros((4, 10)), np.ma.zeros_like(other)],
        lambda: [*np.ma.zeros((2, 4, 10))],
        lambda: [*np.ma.masked_all((2, 4, 10))],
        lambda: [big := np.ma.masked_all(HALOED), big[1], big.T, big[INNER]],
        lambda: [big := np.ma.masked_all((10, 4)), big.T],
        lambda: [big := np.ma.masked_invalid(np.full(HALOED, np.nan)), big[INNER]],
        lambda: [big := pickle.loads(pickle.dumps(np.ma.masked_all(HALOED))), big[INNER]],
    ],
)
def test_views_that_nothing_else_would_be_wrong_for_are_filled(get, made):
    *_, view = made()
    for t in range(3):
        get(t, view)
        assert view.mask.sum() == 3 * t


def test_the_process_is_searched_only_at_the_first_get_into_a_view(get, monkeypatch):
    big = np.ma.masked_all(HALOED)
    get(0, big[INNER])
    missing = big.mask
    monkeypatch.delattr(gc, "get_referrers")
    get(1, big[INNER])
    assert missing[INNER].sum() == 3


def test_a_view_from_before_its_array_had_a_mask_is_refused(get):
    view = (big := np.ma.zeros(HALOED))[INNER]
    big.mask = False
    get(0, view)
    with pytest.raises(UsageError, match="before taking views"):
        get(1, view)
