"""Loads the broker's code once, then forks a broker for each name on standard input.

That costs one import for hundreds of brokers, and they share its memory. Each fork keeps the pipe
of the standard output open until it holds its claim, so whoever reads that pipe to its end knows
that every broker is either findable or dead.

The brokers' parent stays to collect them when they end: the init of a container may never do so.
"""

import gc
import logging
import os
import sys
import traceback
from contextlib import suppress
from importlib import import_module
from pathlib import Path
from typing import NoReturn

from gridlink.errors import GridlinkError
from gridlink.folder import locks
from gridlink.launch.broker_config import BrokerConfig, local_config
from gridlink.util.file_errors import outwaiting
from gridlink.util.logs import log_as_broker, open_log
from gridlink.wire.folder import RunFolder


def main(path: str, turn: str) -> None:
    folder = RunFolder(path)
    manifest = outwaiting(folder.manifest)()
    names = sys.stdin.read().split()
    import_module("gridlink.broker.server")
    gc.freeze()  # or each fork's first collection would copy every page
    if os.fork():
        os._exit(0)
    Path("/proc/self/comm").write_text(locks.FORK_SERVER)
    for name in names:
        if os.fork() == 0:
            _become(local_config(name, manifest), folder, int(turn))
    os.closerange(0, int(turn) + 1)
    with suppress(ChildProcessError):
        while True:
            os.wait()
    os._exit(0)


def _become(config: BrokerConfig, folder: RunFolder, turn: int) -> NoReturn:
    def let_go() -> None:
        os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
        os.close(turn)

    try:
        # No session of its own: Linux shares the cores equally among sessions, so each broker
        # would outweigh all the ranks of a launcher.
        os.setpgid(0, 0)
        with open(open_log(folder.log_file(config.name)), "ab") as log:
            os.dup2(log.fileno(), sys.stderr.fileno())
        log_as_broker()
        Path("/proc/self/comm").write_text(f"gridlink-{config.name}")
        config.serve(folder, claimed=let_go, failed=_die)
    except BaseException as error:
        _die(error)
    logging.shutdown()
    os._exit(0)


def _die(error: BaseException) -> NoReturn:
    try:
        logging.shutdown()
        if isinstance(error, GridlinkError):
            print(f"{type(error).__name__}: {error}", file=sys.stderr, flush=True)
        else:
            traceback.print_exception(error)
    finally:
        os._exit(1)


if __name__ == "__main__":
    main(*sys.argv[1:])
