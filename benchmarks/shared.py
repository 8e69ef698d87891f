"""Memory and a barrier that forked processes share, and their other settings."""

import ctypes
import math
import mmap
import os
import socket

import numpy as np

from gridlink.apps.demo.synthetic import Floats

_libc = ctypes.CDLL(None)
_PROCESS_SHARED = 1


def shared_zeros(*shape: int) -> Floats:
    return np.frombuffer(mmap.mmap(-1, 8 * math.prod(shape))).reshape(shape)


def pretend_job() -> None:
    """Make the brokers that start from now on believe that they are in a scheduler's job."""
    os.environ["PBS_JOBID"] = "1"


def tune(link: socket.socket) -> None:
    """As Gridlink sets its own, so that the host's defaults handicap neither."""
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")


class Barrier:
    """A POSIX barrier: waiting costs no CPU, and one futex call wakes everybody."""

    def __init__(self, parties: int) -> None:
        self._memory = shared_zeros(16)
        self._barrier = ctypes.c_void_p(self._memory.ctypes.data)
        attributes = ctypes.create_string_buffer(16)
        _libc.pthread_barrierattr_init(attributes)
        _libc.pthread_barrierattr_setpshared(attributes, _PROCESS_SHARED)
        if error := _libc.pthread_barrier_init(self._barrier, attributes, parties):
            raise OSError(error, "Cannot make a barrier")

    def wait(self) -> None:
        _libc.pthread_barrier_wait(self._barrier)
