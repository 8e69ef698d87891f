"""Frames are ordinary, independent masked arrays, however cheaply they are made."""

import copy
import mmap
import pickle
import weakref

import numpy as np
import pytest

from gridlink.client.frame_pool import FramePool
from gridlink.client.out.arrays import OutArrays, OutForms, copy_back
from gridlink.config.spec import FieldSpec
from gridlink.errors import UsageError
from gridlink.plan.packing import Packer
from tests.support.plan.exchange import Exchange, couple, globe

FIELDS = {"b": FieldSpec(dtype="float32"), "a": FieldSpec(), "c": FieldSpec(levels=2)}
CELLS = np.arange(15).reshape(3, 5)


@pytest.fixture(params=["copied", "in place"])
def get(request):
    """Gets a frame of fields that equal `value`, with cell 0 masked and cell 1 of "a" invalid."""
    coupling, grid = couple(FIELDS, delivery="direct"), globe(5, 3, CELLS > 0)
    exchange = Exchange(coupling, grid, grid, None, [CELLS])
    packer = Packer(coupling, exchange.schedules["s0"].parts[0].lanes[0])

    forms = OutForms(coupling, {"": CELLS.shape})

    def get(value, out=None):
        flat = np.full(15, float(value))
        put = {
            "a": np.ma.MaskedArray(flat, CELLS.ravel() == 1),
            "b": flat,
            "c": np.stack([flat] * 2),
        }
        packet = packer.pack({0: exchange.piece(0, put)}).copy()
        arrays = OutArrays({} if out is None else out, forms)
        into = arrays.contiguous if out and request.param == "in place" else None
        frame = exchange.assemblers[0].frame(0, "packets", [packet], into)
        if into:
            copy_back(into, frame)
        elif out is not None:
            arrays.check(frame), arrays.fill(frame)
        packet[:] = 0
        return frame

    return get


def test_a_field_is_indistinguishable_from_one_that_numpy_made(get):
    field = get(2)["a"]
    made = np.ma.MaskedArray(np.full((3, 5), 2.0), CELLS < 2)
    assert type(field) is np.ma.MaskedArray and vars(field).keys() == vars(made).keys()
    for use in (repr, np.mean, lambda a: repr(a * a[::-1]), lambda a: a.filled().tolist()):
        assert use(field) == use(made)


def test_changing_one_field_changes_no_other_now_or_later(get):
    frame = get(2)
    frame["b"][1, 1] = np.ma.masked
    frame["b"][0, 0] = frame["b"].fill_value = 9
    frame.fraction("b")[:] = 7
    assert frame["b"].count() == 14 and frame["b"][0, 0] == 9
    assert frame["c"].mask.tolist() == [(CELLS == 0).tolist()] * 2
    del frame
    again = get(3)
    assert again["b"].filled().ravel().tolist() == [np.float32(1e20), *[3] * 14]
    assert np.isnan(again["b"].data[0, 0]) and again.fraction("b").max() == 1


@pytest.mark.parametrize(
    "keep",
    [
        lambda frame: frame["a"],
        lambda frame: frame["c"].data[1, 2:],
        lambda frame: np.asarray(frame["b"]),
        lambda frame: memoryview(frame["b"].data),
    ],
)
def test_whatever_is_kept_of_a_frame_outlives_later_reads(get, keep):
    kept = [keep(get(step)) for step in range(8)]
    assert [np.asarray(each)[-1, -1] for each in kept] == list(range(8))


def retype(field):
    field.__class__ = type("Mine", (np.ma.MaskedArray,), {})


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
@pytest.mark.parametrize(
    "change",
    [
        lambda field: setattr(field, "shape", (5, 3)),
        lambda field: setattr(field, "dtype", np.int64),
        lambda field: setattr(field, "fill_value", 3),
        lambda field: setattr(field, "note", "mine"),
        lambda field: setattr(field._mask, "shape", (15,)),
        lambda field: field.setflags(write=False),
        lambda field: field._mask.setflags(write=False),
        lambda field: field.harden_mask(),
        lambda field: field.unshare_mask(),
        lambda field: field.mask.fill(True),
        retype,
    ],
)
def test_no_change_to_a_dropped_field_shows_in_a_later_frame(get, change):
    def described(field):
        flags = field.flags.writeable, field.mask.flags.writeable
        return type(field), repr(field), repr(vars(field)), flags

    fresh = described(get(2)["a"])
    for _ in range(3):
        change(get(7)["a"])
        assert described(get(2)["a"]) == fresh


@pytest.mark.parametrize(
    ("keep", "find"),
    [
        (lambda frame: frame["a"].mask, lambda mask: mask),
        (lambda frame: frame["a"]._mask, lambda mask: mask),
        (lambda frame: vars(frame["a"]), lambda attributes: attributes["_mask"]),
        (lambda frame: copy.copy(frame), lambda frame: frame["a"].mask),
    ],
)
def test_a_kept_mask_is_not_written_again(get, keep, find):
    kept = keep(get(1))
    find(kept)[:] = True
    assert [get(step)["a"].count() for step in range(4)] == [13] * 4
    assert find(kept).all()


def test_a_weak_reference_never_finds_a_later_step(get):
    reference = weakref.ref(get(1)["a"])
    later = get(2)
    assert reference() is None and later["a"][2, 2] == 2


def test_the_memory_of_a_dropped_frame_is_used_again(get):
    addresses, clutter = set(), []
    for step in range(20):
        frame = get(step)
        addresses.add(frame["a"].ctypes.data)
        clutter.append(np.empty_like(frame["a"].base.base))
    assert len(addresses) == 2


def test_gets_with_out_make_no_new_buffers_and_leave_a_kept_frames_mask_alone(get, monkeypatch):
    out = {name: np.zeros_like(field.data) for name, field in get(0).items()}
    frames = [get(1, out), get(2, out)]
    monkeypatch.delattr(FramePool, "_fields_over")
    for step in range(3, 9):
        frames.pop(0)
        frames[0]["a"].mask[:] = True
        frames.append(get(step, out))
        assert [frame["a"].count() for frame in frames] == [0, 13]


def test_each_get_fills_the_arrays_that_it_is_given_and_checks_any_that_have_changed(get):
    levels = np.zeros((3, 3, 5))
    for step in range(1, 7):
        get(step, {"a": levels[step % 3]})
    assert levels[:, -1, -1].tolist() == [6, 4, 5]
    (frozen := levels[0]).flags.writeable = False
    for unfit in {"a": frozen}, {"a": levels[0].view(np.int64)}, {"b": levels[0]}:
        with pytest.raises(UsageError, match="must be a writable"):
            get(7, unfit)


def test_a_frame_can_be_copied_and_pickled_in_the_inputs_order(get):
    frame = get(4)
    for twin in (copy.deepcopy(frame), pickle.loads(pickle.dumps(frame))):
        assert list(twin) == list(FIELDS) and twin.window == (0, 0)
        assert twin["a"].tolist() == frame["a"].tolist()
        assert twin.fraction("a").tolist() == (CELLS > 1).tolist()


@pytest.mark.parametrize(
    "out",
    [
        {"a": np.zeros((3, 5)), "b": np.zeros((3, 5), "f4"), "c": np.zeros((2, 3, 5))},
        {"a": np.zeros((5, 3)).T, "b": np.zeros((3, 5), "f4"), "c": np.zeros((2, 3, 5))},
        {"a": np.ma.zeros((3, 5))},
    ],
    ids=["contiguous", "strided", "one masked"],
)
def test_out_is_filled_and_the_frame_shows_it(get, out):
    frame, usual = get(5, out), get(5)
    for name in FIELDS:
        assert frame[name].tolist() == usual[name].tolist()
    for name, array in out.items():
        assert not np.shares_memory(frame[name], array)
        np.testing.assert_array_equal(np.asarray(array), usual[name].data)
        assert not np.ma.isMaskedArray(array) or array.count() == 13


@pytest.mark.parametrize(
    ("out", "message"),
    [
        ({"a": np.zeros((5, 3))}, r"shape \(3, 5\), but is float64 \(5, 3\)"),
        ({"b": np.zeros((3, 5))}, "writable float32 array"),
        ({"a": np.broadcast_to(0.0, (3, 5))}, "writable"),
        ({"z": np.zeros((3, 5))}, 'out has "z"'),
    ],
)
def test_an_unfit_out_is_refused(get, out, message):
    with pytest.raises(UsageError, match=message):
        get(1, out)


def test_asking_for_what_a_frame_lacks_says_what_it_has(get):
    with pytest.raises(KeyError, match=r"only \['b', 'a', 'c'\]"):
        get(1).fraction("z")
    with pytest.raises(UsageError, match="budget = true"):
        get(1).budget("a")


@pytest.mark.parametrize("dtype", ["float32", "float64"])
@pytest.mark.parametrize("finer", [1, 3])
def test_a_frame_too_large_for_the_cache_is_exact(dtype, finer):
    """Odd sizes put every plane at another place in its cache line."""
    fields = {"f": FieldSpec(dtype=dtype, levels=130), "g": FieldSpec(dtype=dtype)}
    rows, columns = 63 // finer, 135 // finer
    sea = np.arange(63 * 135).reshape(63, 135) % 1000 > 6
    exchange = Exchange(couple(fields), globe(columns, rows), globe(135, 63, sea))
    values = np.random.default_rng(0).random((130, rows, columns)).astype(dtype)
    put = {"f": values.reshape(130, -1), "g": values[0].ravel()}
    for path in ("best", "bundled"):
        field = exchange.frames(put, path=path)[0]["f"].reshape(130, 63, 135)
        expected = np.where(sea, values.repeat(finer, 1).repeat(finer, 2), np.nan)
        np.testing.assert_array_equal(field.data, expected)
        assert (field.mask == ~sea).all()


@pytest.mark.parametrize("dtype", ["float32", "float64"])
def test_invalid_cells_of_a_coarser_grid_are_nan_in_a_large_frame(dtype):
    fields, random = {"f": FieldSpec(dtype=dtype, levels=30)}, np.random.default_rng(0)
    exchange = Exchange(couple(fields), globe(45, 21), globe(135, 63))
    values, invalid = random.random((30, 21, 45)).astype(dtype), random.random((30, 21, 45)) < 0.2
    invalid[::3] = False
    put = {"f": np.ma.MaskedArray(values, invalid).reshape(30, -1)}
    expected = np.where(invalid, np.nan, values).repeat(3, 1).repeat(3, 2)
    for path in ("best", "bundled"):
        field = exchange.frames(put, path=path)[0]["f"].reshape(30, 63, 135)
        np.testing.assert_array_equal(field.data, expected)
        assert (field.mask == np.isnan(expected)).all()


def test_a_route_that_is_a_whole_piece_is_not_copied():
    coupling, grid = couple(delivery="direct"), globe(5, 3)
    exchange = Exchange(coupling, grid, grid)
    piece = exchange.piece(0, {"f": np.ma.MaskedArray(np.arange(15.0), CELLS.ravel() == 1)})
    assert Packer(coupling, exchange.schedules["s0"].parts[0].lanes[0]).pack({0: piece}) is piece
    frame = exchange.assemblers[0].frame(0, "packets", [piece])
    assert frame["f"].tolist() == [0, None, *range(2, 15)]


def own_arrays(get):
    return {name: np.zeros(field.shape, field.dtype) for name, field in get(0).items()}


def test_the_same_arrays_given_again_are_filled_and_earlier_masks_are_left_alone(get):
    out = own_arrays(get)
    kept = get(1, out)["a"].mask[1:]
    kept[...] = True
    for value in range(2, 9):
        frame = get(value, out)
        assert list(frame) == list(out) and frame["a"].count() == 13 and kept.all()
        for name, array in out.items():
            assert not np.shares_memory(frame[name], array) and np.nanmax(array) == value
        if value == 5:
            frame["a"].shape = (15,)
        assert frame["a"].shape == ((15,) if value == 5 else (3, 5))


@pytest.mark.parametrize("change", ["read-only", "resized", "replaced", "renamed", "extra"])
def test_arrays_that_were_sound_are_checked_again(get, change):
    out = {name: array[...] for name, array in own_arrays(get).items()}
    for value in range(4):
        get(value, out)
    if change == "read-only":
        out["b"].flags.writeable = False
    elif change == "resized":
        out["b"].shape = (5, 3)
    elif change == "replaced":
        out["b"] = np.zeros((3, 5), int)
    else:
        out["d"] = out.pop("b") if change == "renamed" else out["b"]
    with pytest.raises(UsageError, match=r'"[bd]"'):
        get(9, out)


def test_mapped_memory_can_be_closed_after_a_get_into_it(get):
    out = own_arrays(get)
    with mmap.mmap(-1, out["b"].nbytes) as memory:
        out["b"] = np.frombuffer(memory, out["b"].dtype).reshape(3, 5)
        assert get(7, out)["b"].max() == 7 == out.pop("b")[2, 2]
