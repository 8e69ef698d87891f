"""A model's signal handlers run only where a call waits, before it commits, and as it ends."""

import os
import signal
import threading
from collections.abc import Callable

from gridlink.util import _signals
from gridlink.util._signals import Interrupted as Interrupted
from gridlink.util._signals import run_handlers as run_handlers
from gridlink.util._signals import wait as wait

held = _signals.Held()
_signals.begin(threading.main_thread().ident or 0)
os.register_at_fork(after_in_child=lambda: _signals.begin(threading.get_ident()))


def without_signals(action: Callable[[], object]) -> None:
    """A thread that is started meanwhile is never sent a signal."""
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, ())  # Blocking may already run a handler.
    try:
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        action()
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
