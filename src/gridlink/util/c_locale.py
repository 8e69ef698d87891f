"""The C locale for one thread, so that a model's other threads keep the encoding of their files."""

import ctypes
import locale
from collections.abc import Iterator
from contextlib import contextmanager

_libc = ctypes.CDLL(None)
_libc.newlocale.restype = _libc.uselocale.restype = ctypes.c_void_p
_libc.uselocale.argtypes = [ctypes.c_void_p]
_C = _libc.newlocale(1 << locale.LC_CTYPE, b"C.UTF-8", None)
"""None on a system that lacks it, and `uselocale` then changes nothing."""


@contextmanager
def thread_in_c_locale() -> Iterator[None]:
    before = _libc.uselocale(None)
    try:
        _libc.uselocale(_C)
        yield
    finally:
        _libc.uselocale(before)
