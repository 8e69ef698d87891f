"""Registrations and schedules as bytes: MessagePack, with arrays as dtype, shape and data."""

from typing import Any, TypeVar

import msgspec
import numpy as np

from gridlink.regrid.blocks import Buffer

T = TypeVar("T")

_DTYPES = {np.dtype(name).str for name in ("bool", "uint8", "int32", "int64", "float64")}


def encode(struct: object) -> bytes:
    return msgspec.msgpack.encode(struct, enc_hook=_from_array)


def decode(buffer: bytes | memoryview | Buffer, type: type[T]) -> T:
    """Raises ValueError on bad bytes. The result keeps no reference to `buffer`."""
    data = buffer.data if isinstance(buffer, np.ndarray) else buffer
    try:
        return msgspec.msgpack.decode(data, type=type, dec_hook=_to_array)
    except (msgspec.DecodeError, RecursionError) as error:
        raise ValueError(f"not a valid {type.__name__}: {error}") from error


def _from_array(value: object) -> object:
    if isinstance(value, np.generic):
        return value.item()
    if not isinstance(value, np.ndarray):
        raise NotImplementedError(f"cannot encode {type(value).__name__}")
    return value.dtype.str, value.shape, value.tobytes()


def _to_array(_: type, value: Any) -> object:
    dtype, shape, data = value
    if dtype not in _DTYPES:
        raise ValueError(f"arrays of {dtype!r} are not allowed")
    return np.frombuffer(data, dtype).reshape(shape)
