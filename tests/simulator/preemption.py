"""Stops a rank, or sends it a signal, at any point inside a call.

A point is where Python may switch threads or run a signal handler: the start of a function, or the
return from one in C. A rank can also be stopped before each access to a shared word. A
native call has points of its own, at which it calls `NativeSystem`.
"""

import sys
from pathlib import Path

from greenlet import getcurrent

import gridlink
from gridlink.client.getting.assembler import FrameAssembler
from gridlink.client.getting.input import Input
from gridlink.client.link import Link
from gridlink.client.net.session import Session
from tests.simulator import handlers, memory, native
from tests.simulator.native import NativeSystem

_PACKAGE = str(Path(gridlink.__file__).parent)

_FINALIZED = "__del__", "<genexpr>"
"""Python drops what is raised in these as they are freed."""

COMMIT = Session._commit, NativeSystem.committing
"""From the far holder's answer, through the swap, to the doorbell."""
READ = NativeSystem.reading, NativeSystem.building, Input._from_source, Input.commit
"""From the look at the cursor, through the tag and the frame, to the note of the read."""
BUILD = NativeSystem.building, FrameAssembler.frame
_NATIVE = [getattr(NativeSystem, name).__code__ for name in ("committing", "reading", "building")]
CALLS = Link.put, Link.get, Link.checkpoint, Link.next_time, Link._redeem, Link._redeem_native


class Interrupt(BaseException):
    """As KeyboardInterrupt, which would end the tests."""


class _Probe:
    """A profile hook, which counts the points within some functions, and acts at one."""

    def __init__(self, rank, within, number, action, places, also=None):
        self._also = also and also.__code__
        self._rank, self._action, self._places, self._left = rank, action, places, number
        self._within = {function.__code__ for function in within}
        self.place = None
        """Where it has struck."""
        rank.probe = self

    def __call__(self, frame, event, _):
        code = frame.f_code
        is_in_place = code.co_filename.startswith(self._places) or code is self._also
        if event not in ("call", "c_return") or not is_in_place:
            return
        if code.co_name not in _FINALIZED and self._is_within(frame):
            self._left -= 1
            if self._left < 0:
                where = frame.f_locals.get("before") if code in _NATIVE else frame.f_lineno
                self._rank.probe, self.place = None, f"{code.co_qualname}:{where}"
                sys.setprofile(None)
                self._rank.struck(self.place)
                sys.call_tracing(self._action, ())

    def _is_within(self, frame):
        while frame and frame.f_code not in self._within:
            frame = frame.f_back
        return frame is not None


def freeze_at(rank, within, number, then=lambda: None):
    """The whole process stops at this point, until it is resumed. `then` is called from outside."""

    def freeze():
        rank.clock.later(0, then)
        getcurrent().freeze()

    return _Probe(rank, within, number, freeze, (_PACKAGE, memory.__file__, native.__file__))


def interrupt_at(rank, within, number):
    def interrupt():
        handlers.strike(Interrupt())

    return _Probe(rank, within, number, interrupt, _PACKAGE, NativeSystem.run_handlers)
