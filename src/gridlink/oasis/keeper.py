"""Keeps one machine's brokers running for as long as the rank that started it lives.

That rank holds the other end of its standard input, which the kernel closes however the rank ends.
"""

import os
import select
import signal
import sys
from contextlib import ExitStack, suppress

import msgspec
from msgspec import Struct

from gridlink.errors import GridlinkError
from gridlink.launch.broker_config import BrokerConfig
from gridlink.wire.folder import RunFolder

_TICK = 0.05
_PARTING_SECONDS = 2.0


class Orders(Struct):
    brokers: list[BrokerConfig]
    busy_cores: set[int]
    """Those that ranks are bound to."""


def keep(folder: RunFolder, orders: Orders) -> None:
    from concurrent.futures import ThreadPoolExecutor

    from gridlink.client import admin
    from gridlink.launch.broker_process import BrokerProcess

    _leave_the_ranks_cores(orders.busy_cores)
    folder.outwait_outages()
    with ExitStack() as cleanup:

        def start(config: BrokerConfig) -> BrokerProcess:
            broker = BrokerProcess(msgspec.structs.replace(config, keeper=os.getpid()), folder)
            cleanup.callback(broker.stop)
            return broker

        with ThreadPoolExecutor() as pool:
            brokers = list(pool.map(start, orders.brokers))
        while [broker for broker in brokers if broker.watch()]:
            if select.select([sys.stdin], [], [], _TICK)[0]:
                if orders.brokers[0].seed is not None:  # So that `status` and guests know of it.
                    with suppress(GridlinkError, OSError):
                        admin.stop(folder, _PARTING_SECONDS)
                    folder.stopped_file.touch(0o600)
                return


def _leave_the_ranks_cores(busy: set[int]) -> None:
    """We inherit a rank's binding. The kernel keeps a wider one within the job's own cores."""
    os.sched_setaffinity(0, range(os.cpu_count() or 1))
    if free := os.sched_getaffinity(0) - busy:
        os.sched_setaffinity(0, free)


if __name__ == "__main__":
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # The model may have had it ignored.
    signal.signal(signal.SIGTERM, signal.SIG_DFL)  # The brokers outlive us, but not the job.
    signal.pthread_sigmask(signal.SIG_SETMASK, ())
    try:
        keep(RunFolder(sys.argv[1]), msgspec.json.decode(sys.argv[2], type=Orders))
    except GridlinkError as error:
        sys.exit(str(error))
