"""Breaks off a link's call at a chosen point."""

import signal
import sys
from functools import partial

from gridlink.client.getting.read_cursor import ReadCursor
from gridlink.client.link import _links


def call_in_python(link):
    """From now on, no plan makes its calls."""
    link._put_plans = link._get_plans = link._part_plans = {}


def striking(when, handler, natively=False):
    """A profile hook that does something once, at the very point.

    A hook sees no point in C. So the process's links make their calls in Python from now on, or
    else `natively`: their next native call then counts its time in Python, just before it returns.
    """
    for link in _links:
        if natively:
            link._stopwatch.tell_at = 0
        else:
            call_in_python(link)

    def hook(frame, event, argument):
        if when(frame.f_code.co_qualname, event, argument):
            sys.setprofile(None)
            sys.call_tracing(handler, ())

    sys.setprofile(hook)


def signalling(when, handler, natively=False):
    """A signal comes at that point, and has this handler."""
    signal.signal(signal.SIGUSR2, lambda *_: handler())
    striking(when, partial(signal.raise_signal, signal.SIGUSR2), natively)


def after_the_read_is_noted(name, event, _):
    return event == "return" and name in (ReadCursor.passed.__qualname__, "Stopwatch.account")


def raising(kind):
    def handler():
        raise kind("the watchdog")

    return handler
