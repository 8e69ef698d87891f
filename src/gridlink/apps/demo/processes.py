"""Starting many ranks from one loaded parent, as a job that ends when one of them fails."""

import gc
import os
import signal
import sys
import traceback
from collections.abc import Callable, Iterable
from typing import NoReturn

from gridlink.util.orphans import die_with


def fork_ranks(work: Callable[[int], None], ranks: Iterable[int]) -> bool:
    """Run `work(rank)` in a process for each rank, and say whether all succeeded."""
    gc.freeze()
    sys.stdout.flush()
    parent = os.getpid()
    running: dict[int, int] = {}
    try:
        for rank in ranks:
            running[os.fork() or _run_rank(work, rank, parent)] = rank
        while running:
            pid, status = os.wait()
            if (ended := running.pop(pid, None)) is not None and status:
                code = os.waitstatus_to_exitcode(status)
                how = f"exited with {code}" if code > 0 else f"got {signal.Signals(-code).name}"
                print(f"rank {ended} {how}", file=sys.stderr, flush=True)
                return False
        return True
    finally:
        for pid in running:
            os.kill(pid, signal.SIGKILL)
        for pid in running:
            os.waitpid(pid, 0)


def _run_rank(work: Callable[[int], None], rank: int, parent: int) -> NoReturn:
    code = 1
    try:
        die_with(parent)
        work(rank)
        code = 0
    except Exception:
        traceback.print_exc()
    finally:
        sys.stdout.flush()
        os._exit(code)
