"""Which processes serve a run folder now.

A pid in a file may belong to a stranger by the time it is read. So each broker holds a POSIX lock
on a file of its name, and the kernel says which process holds it: the answer dies with the process.

All locks are those of fcntl. On GPFS, those of flock do not reach other nodes.
"""

import errno
import fcntl
import os
import socket
import struct
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO

import psutil

from gridlink.errors import ConfigError
from gridlink.folder import folder_name
from gridlink.util.boot import boot_id
from gridlink.util.file_errors import outwaiting
from gridlink.util.mounts import mounts_of
from gridlink.util.own_files import ONLY_OWNER_WRITES
from gridlink.wire.folder import FORMAT, RunFolder, local_address
from gridlink.wire.messages import PROTOCOL
from gridlink.wire.sockets import is_listening

FORK_SERVER = "gridlink-nurse"
"""The process name of local brokers' parent."""

_LINGERING = "lingering"
_LEAVING_PATIENCE = 60.0
_FLOCK = struct.Struct("hhqqi4x")
_WHOLE_FILE = _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
_NO_LOCKS = {errno.ENOSYS, errno.ENOLCK, errno.EOPNOTSUPP, errno.EINVAL, 524}
"""The last is the kernel's own ENOTSUPP, which Cray's DVS lets out."""
_LOCAL_LOCKS = {"localflock", "nolock", "local_lock=all", "local_lock=posix"}
"""Mount options of Lustre and NFS, under which each node grants every lock for itself."""
_REMEDY = (
    "Give --dir a folder on a local disk, on GPFS, on Lustre mounted with `flock`, or on NFS "
    "mounted with locks."
)


@contextmanager
def turn(folder: RunFolder) -> Iterator[int]:
    """Keep every other `up` and `down` of this folder waiting. Gives the lock's descriptor."""
    folder_name.require_usable(folder.path)
    folder.secure()
    with turn_within_job(folder) as descriptor:
        refuse_originals_brokers(folder)
        yield descriptor


@contextmanager
def turn_within_job(folder: RunFolder) -> Iterator[int]:
    """As `turn`, but no state of the folder may keep a job from mending itself or stopping."""
    with outwaiting(open)(turn_file(folder), "ab", opener=_private) as file:
        outwaiting(_lock)(file, fcntl.F_OFD_SETLKW)
        _refuse_other_release(folder)
        yield file.fileno()


def turn_file(folder: RunFolder) -> Path:
    return folder.path / "launch.lock"


@outwaiting
def _refuse_other_release(folder: RunFolder) -> None:
    """Its brokers could be ended, but not told to save their steps."""
    cards = (card for card in folder.cards_on(socket.gethostname()) if card.protocol != PROTOCOL)
    listens = any(_listener(folder, card.name) == card.pid for card in cards)
    if listens or (_is_of_an_earlier_release(folder) and running(folder)):
        raise ConfigError(
            f"The brokers that run in {folder.path} are of another release. Stop them with "
            "that release's `gridlink down`, which saves their steps."
        )


@outwaiting
def refuse_originals_brokers(folder: RunFolder) -> None:
    """Refuse a copy that has links to a live run's locks or disks.

    Through those links, that run's brokers would pass for the copy's own, and could be stopped.
    """
    is_copy = False
    with suppress(ConfigError):
        is_copy = folder.is_new_folder()
    if is_copy and (names := running(folder)):
        raise ConfigError(
            f"{folder.path} is a copy with links to the files of a live run, whose broker "
            f"{names[0]} uses them. To reach that run, give --dir its own folder. For a run that "
            "is separate from it, copy the folder with `cp -aL`."
        )


def _is_of_an_earlier_release(folder: RunFolder) -> bool:
    """This one raises the format before it starts a broker, unless it may have to stay at 3."""
    with suppress(ConfigError):
        return folder.manifest().format not in (3, FORMAT)
    return False


@contextmanager
def sole_supervisor(folder: RunFolder) -> Iterator[None]:
    folder.secure()
    with outwaiting(open)(folder.path / "run.lock", "ab", opener=_private) as file:
        deadline = 0.0
        with suppress(FileNotFoundError):
            (folder.path / _LINGERING).unlink()
            deadline = time.monotonic() + _LEAVING_PATIENCE
        while True:
            with suppress(BlockingIOError, PermissionError):
                outwaiting(_lock)(file, fcntl.F_OFD_SETLK)
                break
            if time.monotonic() > deadline:
                raise ConfigError(f"Another `gridlink run` is using {folder.path}.")
            time.sleep(0.1)
        yield


def linger(folder: RunFolder) -> Callable[[], bool]:
    """For a supervisor whose job has ended. Gives whether the next one has asked it to leave."""
    try:
        (folder.path / _LINGERING).touch(0o600)
    except OSError:
        return lambda: False
    return lambda: (
        os.path.exists(folder.token_file) and not os.path.exists(folder.path / _LINGERING)
    )


@contextmanager
def claim(folder: RunFolder, broker: str, as_heir: bool = False) -> Iterator[None]:
    """Be this broker. The file is left empty only by an orderly end.

    An heir makes a new file, since its predecessor may still hold the old one, or empty it.
    """
    path = _file(folder, broker)
    path.parent.mkdir(ONLY_OWNER_WRITES, exist_ok=True)
    if as_heir:
        path.unlink(missing_ok=True)
    with open(path, "ab", buffering=0, opener=_private) as file:
        try:
            _lock(file, fcntl.F_SETLK)
        except (BlockingIOError, PermissionError):
            raise already_running(folder, broker) from None
        file.truncate(0)
        file.write(boot_id())
        os.fsync(file.fileno())  # Until then, other nodes may find the file empty.
        yield
        outwaiting(file.truncate)(0)


def already_running(folder: RunFolder, broker: str) -> ConfigError:
    return ConfigError(f"Broker {broker} is already running in {folder.path}.")


@outwaiting
def holder(folder: RunFolder, broker: str) -> int | None:
    """The broker's pid; 0 if it runs where it cannot be signalled; None if it is not seen to run.

    None does not prove that a broker on another host has ended. NFS and Lustre free the locks of a
    node that they cannot reach, and its processes live on.
    """
    with suppress(FileNotFoundError), open(_file(folder, broker), "rb") as file:
        kind, *_, pid = _FLOCK.unpack(_lock(file, fcntl.F_GETLK))
        if kind != fcntl.F_UNLCK:
            return max(int(pid), 0) if file.read() == boot_id() else 0
    return _listener(folder, broker)


def _listener(folder: RunFolder, broker: str) -> int | None:
    """The pid of a broker that runs on this host, even if its lock was lost or removed."""
    card = folder.card(broker)
    with suppress(OSError):
        if card and folder.data_dir(broker).samefile(card.data_dir):  # A copy has the same cards.
            return card.pid if is_listening(local_address(card.life)) else None
    return None


@outwaiting
def supervised(folder: RunFolder) -> bool:
    with suppress(FileNotFoundError), open(folder.path / "run.lock", "rb") as file:
        return bool(_FLOCK.unpack(_lock(file, fcntl.F_GETLK))[0] != fcntl.F_UNLCK)
    return False


def require_shared_locks(folder: RunFolder) -> None:
    """For a folder with the coordinator's store, which a job on another node might use too."""
    mount = mounts_of([folder.path]).get(folder.path)
    if mount and (local := _LOCAL_LOCKS.intersection(mount.options)):
        raise ConfigError(
            f"{folder.path} is on {mount.point}, which is mounted with `{min(local)}`. Other "
            f"nodes do not see its locks, so two jobs could use the folder at once. {_REMEDY}"
        )
    if mount and "nocto" in mount.options:
        raise ConfigError(
            f"{folder.path} is on {mount.point}, which is mounted with `nocto`. A broker might not "
            "see that another has taken its disk over, and so acknowledge puts that the other "
            "lacks. Mount it without that option, or give --dir a folder elsewhere."
        )


def seems_free(path: Path) -> bool:
    """Whether this node is told that nobody has the file's lock. An error tells it nothing."""
    with suppress(OSError, ConfigError), open(path, "rb") as file:
        return bool(_FLOCK.unpack(_lock(file, fcntl.F_GETLK))[0] == fcntl.F_UNLCK)
    return False


def not_shared(folder: Path, node: str) -> ConfigError:
    return ConfigError(
        f"{node} does not see the locks that other nodes hold in {folder}, so two jobs could use "
        f"the folder at once. {_REMEDY} BeeGFS needs `tuneUseGlobalFileLocks = true`."
    )


def crashed(folder: RunFolder, broker: str) -> bool:
    path = _file(folder, broker)
    return holder(folder, broker) is None and (not path.exists() or path.stat().st_size > 0)


@outwaiting
def has_left(folder: RunFolder, broker: str) -> bool:
    """Whether the broker's last process has noted that it ended in good order."""
    with suppress(FileNotFoundError):
        return not _file(folder, broker).read_bytes()  # NFS may answer a `stat` from its cache.
    return False


def running(folder: RunFolder) -> list[str]:
    """The brokers that have a process, on any machine that shares the folder."""
    names = {file.stem for file in (folder.path / "locks").glob("*.lock")}
    names |= {disk.name for disk in folder.data_dir("").glob("*/")}
    return [name for name in sorted(names) if holder(folder, name) is not None]


def processes(folder: RunFolder) -> dict[str, psutil.Process]:
    """The brokers on this machine."""
    found = {}
    for name in running(folder):
        if pid := holder(folder, name):
            with suppress(psutil.NoSuchProcess):
                process = psutil.Process(pid)
                if holder(folder, name) == pid:
                    found[name] = process
    return found


def _private(path: str, flags: int) -> int:
    """Whoever may read a file may lock it."""
    descriptor = os.open(path, flags, 0o600)
    with suppress(OSError):  # An earlier release made it. Some file systems have no modes.
        os.fchmod(descriptor, 0o600)
    return descriptor


def _lock(file: IO[bytes], command: int) -> bytes:
    try:
        return fcntl.fcntl(file, command, _WHOLE_FILE)
    except OSError as error:
        if error.errno not in _NO_LOCKS:
            raise
        raise ConfigError(
            f"{Path(file.name).parent} is on a file system without file locks (error "
            f"{error.errno}), which keep two jobs from using one folder at once. {_REMEDY}"
        ) from None


def _file(folder: RunFolder, broker: str) -> Path:
    return folder.path / "locks" / f"{broker}.lock"
