"""SIGTERM for Open MPI's ranks themselves. Their launcher would allow them only a second."""

import os
import signal
import sys
from collections.abc import Collection
from contextlib import suppress

import psutil

from gridlink.launch.strays import START, all_processes, send

_SIZE, _LOCAL_SIZE = "OMPI_COMM_WORLD_SIZE", "OMPI_COMM_WORLD_LOCAL_SIZE"


def find(starts: Collection[str], whole: bool) -> dict[str, list[psutil.Process]]:
    """By start, its ranks' processes on this machine. With `whole`, only if it has no others."""
    found: dict[str, list[psutil.Process]] = {}
    for process in all_processes() if starts else ():
        with suppress(psutil.Error):
            own = process.environ()
            is_rank = own.get(START) in starts and "OMPI_COMM_WORLD_RANK" in own
            if is_rank and not (whole and own.get(_SIZE) != own.get(_LOCAL_SIZE)):
                found.setdefault(own[START], []).append(process)
    return found


def terminate(ranks: list[psutil.Process], group: int) -> None:
    """And the scripts around their launcher, which ends by itself once they have."""
    scripts: set[psutil.Process] = set()
    for rank in ranks:
        with suppress(psutil.Error, OSError):
            above = [each for each in rank.parents() if each not in ranks][1:]
            scripts.update(each for each in above if os.getpgid(each.pid) == group)
    for number in (signal.SIGTERM, signal.SIGCONT):
        send([*scripts, *ranks], number)


if __name__ == "__main__":  # As a step on each of a Slurm job's nodes.
    for start, ranks in find(sys.argv[1:], whole=False).items():
        send(ranks, signal.SIGTERM)
        print(start)
