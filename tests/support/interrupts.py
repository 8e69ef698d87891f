"""Breaks off a link's call at a chosen point."""

import signal
import sys
from functools import partial

from gridlink.client.getting.read_cursor import ReadCursor


def striking(when, handler):
    """A profile hook that does something once, at the very point."""

    def hook(frame, event, argument):
        if when(frame.f_code.co_qualname, event, argument):
            sys.setprofile(None)
            sys.call_tracing(handler, ())

    sys.setprofile(hook)


def signalling(when, handler):
    """A signal comes at that point, and has this handler."""
    signal.signal(signal.SIGUSR2, lambda *_: handler())
    striking(when, partial(signal.raise_signal, signal.SIGUSR2))


def after_the_read_is_noted(name, event, _):
    return event == "return" and name in (ReadCursor.passed.__qualname__, "Stopwatch.account")


def raising(kind):
    def handler():
        raise kind("the watchdog")

    return handler
