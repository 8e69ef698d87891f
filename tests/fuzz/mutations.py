"""Ways to spoil an input. Each takes its dice, so a seed names a case."""

import msgspec
import numpy as np

INTEGERS = (0, 1, -1, 2, 3, 7, 64, 255, 2**15, 2**31 - 1, -(2**31), 2**32, 2**62, 2**63 - 1)
REALS = (0.0, -1.0, 90.0, -90.0, 180.0, 360.0, 1e-300, 1e9, -1e18, 1e308, np.inf, -np.inf, np.nan)


def spoil_bytes(dice, content, within=None):
    """Cut, flipped, zeroed or shuffled, as disks and copies do it."""
    data = bytearray(content)
    if not data:
        return dice.randbytes(8)
    at, length = dice.randrange(min(len(data), within or len(data))), dice.choice((1, 4, 8, 512))
    match dice.randrange(7):
        case 0:
            del data[dice.choice((0, at, at, len(data) - 1)) :]
        case 1:
            data[at : at + length] = bytes([dice.choice((0, 127, 255))]) * length
        case 2:
            start = dice.randrange(len(data))
            data[at : at + length] = data[start : start + length]
        case 3:
            data[at:at] = dice.randbytes(length)
        case _:
            data[at] ^= 1 << dice.randrange(8)
    return bytes(data)


def spoil_array(dice, array):
    """Other values in the same shape."""
    array = array.copy()
    flat = array.reshape(-1)
    if flat.size:
        at = dice.randrange(flat.size)
        odd = dice.choice(REALS if array.dtype.kind == "f" else INTEGERS)
        value = dice.choice((odd, odd, flat[dice.randrange(flat.size)], flat[at].item() + 1))
        with np.errstate(all="ignore"):
            flat[at : at + dice.choice((1, 1, 3, flat.size))] = np.array(value).astype(array.dtype)
    return array


def spoil_encoded(dice, content):
    """One value of a MessagePack document changed, so that it mostly still decodes."""
    tree = [msgspec.msgpack.decode(content)]
    parent, key = dice.choice(list(_places(tree)))
    parent[key] = _another(dice, parent[key])
    return msgspec.msgpack.encode(tree[0])


def _is_array(node):
    return isinstance(node, list) and list(map(type, node)) == [str, list, bytes]


def _places(node):
    for key, child in node.items() if isinstance(node, dict) else enumerate(node):
        yield from [(node, key)] * (4 if _is_array(child) else 1)
        if isinstance(child, dict | list) and not _is_array(child):
            yield from _places(child)


def _another(dice, value):
    if _is_array(value):
        array = np.atleast_1d(np.frombuffer(value[2], value[0]).reshape(value[1]))
        with np.errstate(all="ignore"):
            retyped = array.astype(dice.choice(("u1", "i4", "i8", "f8")))
        shapes = array[:-1], array[:0], array[::-1], array[..., :1], array.ravel(), array[None]
        others = (*shapes, retyped, np.concatenate([array, array]))
        array = dice.choice(others) if dice.random() < 0.4 else spoil_array(dice, array)
        return [array.dtype.str, array.shape, array.tobytes()]
    match value:
        case bool():
            return not value
        case int():
            near = min(value + 1, 2**64 - 1), max(value - 1, -(2**63))
            return dice.choice((*near, dice.choice(INTEGERS), dice.choice(INTEGERS)))
        case float():
            return dice.choice(REALS)
        case bytes():
            return spoil_bytes(dice, value)
        case list():
            return dice.choice((value[:-1], value * 2, value[::-1], []))
        case dict():
            return dict(list(value.items())[1:])
    return dice.choice(("", None))
