"""Sets the processor's floating-point mode, as a model may."""

import ctypes
import struct
from contextlib import contextmanager

TINY = 3e-310
FLUSH_TO_ZERO, ROUND_UP = 0x8040, 0x4000


@contextmanager
def mode(bits):
    libm = ctypes.CDLL("libm.so.6")
    usual, changed = (ctypes.create_string_buffer(32) for _ in range(2))
    libm.fegetenv(usual), libm.fegetenv(changed)
    struct.pack_into("I", changed, 28, struct.unpack_from("I", usual, 28)[0] | bits)
    libm.fesetenv(changed)
    try:
        yield
        libm.fegetenv(changed)
        assert struct.unpack_from("I", changed, 28)[0] & bits == bits
    finally:
        libm.fesetenv(usual)
