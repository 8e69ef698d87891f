"""Loads the broker's code once, then forks a broker for each name on standard input.

That costs one import for hundreds of brokers, and they share its memory. Each fork keeps the pipe
of the standard output open until it holds its claim, so whoever reads that pipe to its end knows
that every broker is either findable or dead.
"""

import gc
import os
import socket
import sys
import traceback
from pathlib import Path
from typing import NoReturn

from gridlink.broker.server import serve
from gridlink.cluster.sqlite_store import SqliteStore
from gridlink.launch import claims
from gridlink.launch.limits import raise_file_limit
from gridlink.launch.logs import log_as_broker, open_log
from gridlink.wire.folder import Manifest, RunFolder


def main(path: str, turn: str) -> None:
    folder = RunFolder(path)
    manifest = folder.manifest()
    names = sys.stdin.read().split()
    raise_file_limit()
    gc.freeze()  # or each fork's first collection would copy every page
    for name in names:
        if os.fork() == 0:
            _become(name, folder, manifest, int(turn))


def _become(name: str, folder: RunFolder, manifest: Manifest, turn: int) -> NoReturn:
    status = 1
    try:
        os.setsid()
        log = open_log(folder.log_file(name))
        os.dup2(log, sys.stderr.fileno())
        log_as_broker()
        Path("/proc/self/comm").write_text(f"gridlink-{name}")
        with claims.claim(folder, name):
            os.dup2(log, sys.stdout.fileno())
            os.close(log)
            os.close(turn)
            store = SqliteStore(folder.store_file) if name in manifest.local[:3] else None
            machine = name if manifest.simulated else socket.gethostname()
            serve(folder, name, machine=machine, store=store)
            if store:
                store.close()
        status = 0
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(status)


if __name__ == "__main__":
    main(*sys.argv[1:])
