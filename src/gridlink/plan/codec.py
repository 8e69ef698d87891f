"""Registrations and schedules as bytes: MessagePack, with arrays as dtype, shape and data."""

import math
import zlib
from typing import Any, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from gridlink.regrid.blocks import Buffer

T = TypeVar("T")

_DTYPES = {np.dtype(name).str for name in ("bool", "uint8", "int32", "int64", "float64")}
_DEFLATED = "deflated"
_MOST_DEFLATED = 1 << 34
_SAMPLE = 1 << 13
"""Values. They fill twice the window in which deflating finds repeats."""


def encode(struct: object, compact: bool = False) -> bytes:
    """`compact` takes longer, and makes far fewer bytes of what comes from regular grids."""
    return msgspec.msgpack.encode(struct, enc_hook=_deflated if compact else _from_array)


def encode_for_link(struct: object) -> bytes:
    """Compact, but for arrays that would take longer to deflate than the link would gain."""
    return msgspec.msgpack.encode(struct, enc_hook=_deflated_if_worthwhile)


def decode(buffer: bytes | memoryview | Buffer, type: type[T]) -> T:
    """Raises ValueError on bad bytes. The result keeps no reference to `buffer`."""
    data = buffer.data if isinstance(buffer, np.ndarray) else buffer
    try:
        return msgspec.msgpack.decode(data, type=type, dec_hook=_to_array)
    except (msgspec.DecodeError, RecursionError, zlib.error) as error:
        raise ValueError(f"not a valid {type.__name__}: {error}") from error


def inflate(deflated: bytes, most: int) -> bytes:
    """No more than `most` bytes, whatever a peer has sent."""
    return zlib.decompressobj().decompress(deflated, most)


def _from_array(value: object) -> object:
    if isinstance(value, np.generic):
        return value.item()
    if not isinstance(value, np.ndarray):
        raise NotImplementedError(f"cannot encode {type(value).__name__}")
    return value.dtype.str, value.shape, value.tobytes()


def _deflated(value: object) -> object:
    """Integers go as their differences, which are mostly 1."""
    if not isinstance(value, np.ndarray):
        return _from_array(value)
    flat = value.ravel()
    if value.dtype.kind == "i":
        flat = np.diff(flat, prepend=flat.dtype.type(0))
    return value.dtype.str, value.shape, zlib.compress(flat.data, 1), _DEFLATED


def _deflated_if_worthwhile(value: object) -> object:
    """Weights between polygons hardly shrink, and deflate at only 30 MB/s."""
    if isinstance(value, np.ndarray) and value.dtype.kind == "f" and value.size > _SAMPLE:
        sample = value.flat[(value.size - _SAMPLE) // 2 : (value.size + _SAMPLE) // 2]
        if 2 * len(zlib.compress(sample.data, 1)) > sample.nbytes:
            return _from_array(value)
    return _deflated(value)


def _to_array(_: type, value: Any) -> object:
    dtype, shape, data, *form = value
    if dtype not in _DTYPES or form not in ([], [_DEFLATED]):
        raise ValueError(f"arrays of {dtype!r} are not allowed")
    flat = (
        _inflated(data, dtype, math.prod(map(int, shape))) if form else np.frombuffer(data, dtype)
    )
    return flat.reshape(shape)


def _inflated(data: bytes, dtype: str, count: int) -> NDArray[Any]:
    size = count * np.dtype(dtype).itemsize
    if not 0 <= size < _MOST_DEFLATED:
        raise ValueError(f"an array of {size} bytes is not allowed")
    flat = np.frombuffer(inflate(data, size + 1), dtype)
    return np.cumsum(flat, dtype=dtype) if flat.dtype.kind == "i" else flat
