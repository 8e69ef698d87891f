"""The ways in which a model may make a masked array of four rows and six columns."""

import pickle

import numpy as np

SHAPE = 4, 6


def zeros(*shape):
    return np.zeros(shape or SHAPE)


def clear(*shape):
    return np.zeros(shape or SHAPE, bool)


def masked(*shape):
    return np.ma.array(zeros(*shape), mask=False)


def masked_later():
    array = np.ma.zeros(SHAPE)
    array.mask = False
    return array


_VALUES, _HALOED, _LAND = zeros(), zeros(6, 6), clear()
_RESHAPED = zeros(24).reshape(SHAPE)
_BARE, _LEVELS = zeros(6, 6), zeros(2, *SHAPE)

OWN = {
    "np.ma.zeros": lambda: np.ma.zeros(SHAPE),
    "np.ma.zeros, copied": lambda: np.ma.zeros(SHAPE).copy(),
    "np.ma.zeros, reshaped": lambda: np.ma.zeros(24).reshape(SHAPE),
    "np.ma.zeros, transposed": lambda: np.ma.zeros((6, 4)).T,
    "np.ma.zeros_like": lambda: np.ma.zeros_like(_VALUES),
    "np.ma.array(values)": lambda: np.ma.array(_VALUES),
    "np.ma.array(reshaped values)": lambda: np.ma.array(_RESHAPED),
    "np.ma.masked_all": lambda: np.ma.masked_all(SHAPE),
    "np.ma.masked_all, transposed": lambda: np.ma.masked_all((6, 4)).T,
    "np.ma.masked_invalid": lambda: np.ma.masked_invalid(zeros()),
    "np.ma.masked_where": lambda: np.ma.masked_where(_LAND, _VALUES),
    "mask=False": masked,
    ".mask = False": masked_later,
    "mask=land.copy()": lambda: np.ma.array(_VALUES, mask=_LAND.copy()),
    "a hard mask": lambda: np.ma.array(zeros(), mask=True, hard_mask=True),
    "a slice of values, mask=False": lambda: np.ma.array(_HALOED[1:-1], mask=False),
    "a slice of values": lambda: np.ma.array(_BARE[1:-1]),
    "a level of values": lambda: np.ma.asarray(_LEVELS[0]),
    "a slice of an array that is gone": lambda: masked(6, 6)[1:-1],
    ".copy()": lambda: masked().copy(),
    "a sum": lambda: masked() + masked(),
    "unpickled": lambda: pickle.loads(pickle.dumps(masked(400, 6)))[:4],
}
"""Nothing else refers to their masks."""

LENT = {
    "mask=land": lambda: (np.ma.array(zeros(), mask=(land := clear())), land),
    "mask=land, transposed": lambda: (np.ma.array(zeros(6, 4), mask=(m := clear(6, 4))).T, m),
    "mask=land, reshaped": lambda: (np.ma.array(zeros(24), mask=(m := clear(24))).reshape(4, 6), m),
    "mask=land, sliced": lambda: (np.ma.array(zeros(5, 6), mask=(m := clear(5, 6)))[1:], m),
    "a slice, mask=sst.mask": lambda: (np.ma.array(zeros(5, 6)[1:], mask=(a := masked()).mask), a),
    "a buffer": lambda: (np.ma.array(zeros(), mask=np.frombuffer(m := clear(), bool)), m),
    "-sst": lambda: (-(sst := masked()), sst),
    "sst, of which a row is kept": lambda: (sst := masked(), sst[0]),
    "big[1:-1]": lambda: ((big := masked(6, 6))[1:-1], big),
    "big[...]": lambda: ((big := masked())[...], big),
    "big.T": lambda: ((big := masked(6, 4)).T, big),
    "big.view()": lambda: ((big := masked()).view(), big),
}
"""Each with another array that would change with its mask."""

MASKLESS_VIEWS = {
    "big[1:-1]": lambda: ((big := np.ma.zeros((6, 6)))[1:-1], big),
    "a copy[1:-1]": lambda: ((big := np.ma.zeros((6, 6)).copy())[1:-1], big),
    "a reshaped array[1:-1]": lambda: ((big := np.ma.array(zeros(36).reshape(6, 6)))[1:-1], big),
    "big[...]": lambda: ((big := np.ma.zeros(SHAPE))[...], big),
    "big[0]": lambda: ((big := np.ma.zeros((1, *SHAPE)))[0], big),
    "big.T": lambda: ((big := np.ma.zeros((6, 4))).T, big),
    "big.T[1:]": lambda: ((big := np.ma.zeros((6, 5))).T[1:], big),
    "big.reshape": lambda: ((big := np.ma.zeros(24)).reshape(SHAPE), big),
    "np.ma.array(big)": lambda: (np.ma.array(big := np.ma.zeros(SHAPE)), big),
}
"""Each with the masked array that has its values."""
