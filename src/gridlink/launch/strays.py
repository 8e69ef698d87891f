"""A task's descendants that have left its process group, as `timeout` and MPI's ranks do."""

import os
import secrets
import signal
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass

import psutil

from gridlink.client.calls import exit_note

START = exit_note.START
"""A variable that is drawn anew for each start of a task, and that its descendants inherit."""


@dataclass
class _Stray:
    process: psutil.Process
    group: int
    """Its task's."""
    relay: psutil.Process | None
    """The parent that is to pass SIGTERM on. A second one could break off a model's handler."""
    told: bool = False


class Strays:
    def __init__(self, groups: Mapping[int, bool]) -> None:
        """`groups` says of each task's group whether it runs a launcher.

        They must be found before any signal, since an orphan is nobody's descendant.
        """
        children: dict[int, list[psutil.Process]] = defaultdict(list)
        homes: dict[int, int] = {}
        for process in all_processes() if groups else ():
            with suppress(psutil.Error, OSError):
                homes[process.pid] = os.getpgid(process.pid)
                children[process.ppid()].append(process)
        everyone = (process for some in list(children.values()) for process in some)
        family = [(p, homes[p.pid]) for p in everyone if homes[p.pid] in groups]
        self._strays: list[_Stray] = []
        for parent, group in family:
            relays = groups[group] or homes[parent.pid] != group
            for child in children[parent.pid]:
                if homes[child.pid] not in groups:
                    family.append((child, group))
                    self._strays.append(_Stray(child, group, parent if relays else None))

    def terminate(self, awaited: Collection[int]) -> bool:
        """Tell those that no parent will. True while any of the `awaited` groups' is left."""
        self._strays = [stray for stray in self._strays if is_alive(stray.process)]
        for stray in self._strays:
            if not (stray.told or (stray.relay and is_alive(stray.relay))):
                stray.told = True
                _signal(stray.process, signal.SIGTERM)
                _signal(stray.process, signal.SIGCONT)
        return any(stray.group in awaited for stray in self._strays)

    def kill(self) -> None:
        for stray in self._strays:
            _signal(stray.process, signal.SIGKILL)


def kill_orphans(starts: Collection[str]) -> None:
    """What these starts have left in our session. A daemon that they began has its own."""
    session = os.getsid(0)
    for process in all_processes() if starts else ():
        with suppress(psutil.Error, OSError):
            if os.getsid(process.pid) == session and process.environ().get(START) in starts:
                process.kill()


def daemons(start: str, pids: Collection[int] | None = None) -> list[psutil.Process]:
    """The processes of this start, or those among `pids`, that run in a session of their own."""
    found, session = [], os.getsid(0)
    for pid in psutil.pids() if pids is None else pids:
        with suppress(psutil.Error, OSError):
            if (
                os.getsid(pid) != session
                and (each := psutil.Process(pid)).environ().get(START) == start
            ):
                found.append(each)
    return found


def new_start() -> str:
    return f"{os.getpid()}-{secrets.token_hex(8)}"


def kill_tasks_of(supervisor: int, folder: str) -> None:
    """All that a supervisor with this pid has started for the run in this folder."""
    for process in all_processes():
        with suppress(psutil.Error):
            own = process.environ()
            if own.get("GRIDLINK_RUN") == folder and own.get(START, "").startswith(
                f"{supervisor}-"
            ):
                process.kill()


def all_processes(attributes: list[str] | None = None) -> list[psutil.Process]:
    psutil.process_iter.cache_clear()  # Or it would give a pid's earlier owner.
    return list(psutil.process_iter(attributes))


def _signal(process: psutil.Process, number: int) -> None:
    with suppress(psutil.AccessDenied):
        send([process], number)


def send(processes: Iterable[psutil.Process], number: int) -> None:
    """Once psutil has seen a process gone, it would signal whichever has that pid now."""
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            if process.is_running():
                process.send_signal(number)


def is_alive(process: psutil.Process) -> bool:
    """A main thread is a zombie while the other threads, and so the files and locks, remain."""
    try:
        return process.is_running() and (
            process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
        )
    except psutil.NoSuchProcess:
        return False
