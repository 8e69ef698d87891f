"""One etcd process and its disk."""

import os
import platform
import shutil
import subprocess
from collections.abc import Iterable
from functools import partial
from pathlib import Path

import msgspec

from gridlink.cluster.store.embedded_etcd.bootstrap import Answer, Mark
from gridlink.cluster.store.embedded_etcd.proxy import CLIENT_SOCKET, peer_socket
from gridlink.util.durable import sync_folder, write_whole
from gridlink.util.file_errors import StrictPath
from gridlink.util.orphans import die_with
from gridlink.wire import stamp

SETTINGS = {
    # A lost leader is replaced within the 1.4 s that it takes to find a machine silent, and a
    # member that was cut off deposes nobody. Heartbeats are most of what an idle member costs.
    "heartbeat-interval": "150",
    "election-timeout": "750",
    "pre-vote": "true",
    # The check delays each change by 5 s. Ours only remove a stopped member, or add a learner.
    "strict-reconfig-check": "false",
    # Nobody reads history. Snapshots are small, and etcd 3.8 has no flag for their number.
    "auto-compaction-mode": "periodic",
    "auto-compaction-retention": "10s",
    "snapshot-count": "1000",
    "max-wals": "2",
    "backend-batch-interval": "2s",  # The log is synced at each write, whatever this is.
    "max-request-bytes": str(10 << 20),
    "logger": "zap",
    "log-level": "error",
}

_HARMLESS = "unrecognized environment variable"
"""Version 3.4 says this at each start."""
FOUNDING, REFUSAL = "disk/founding", "refusal"
"""Files that ask a member to go on from its disk alone, and that say why it will not."""


def ask_to_found(folder: Path, may_lag: bool) -> None:
    """`may_lag` says that the lost disks may have had writes which this one lacks."""
    (folder / REFUSAL).unlink(missing_ok=True)
    write_whole(folder / FOUNDING, b"may lag" if may_lag else b"")


def erase(folder: Path) -> None:
    """Empty a member's disk, in a way that a crash cannot leave half done."""
    disk, rubbish = folder / "disk", folder / "erased"
    shutil.rmtree(rubbish, ignore_errors=True)
    if disk.exists():
        disk.rename(rubbish)
        sync_folder(folder)
        shutil.rmtree(rubbish)


def retire(folder: Path) -> None:
    """Keep the disk of a tenure that has ended, in place of the one before."""
    if (disk := folder / "disk").exists():
        shutil.rmtree(folder / "former", ignore_errors=True)
        disk.rename(folder / "former")
        sync_folder(folder)


def peer_url(index: int) -> str:
    return f"unix://{peer_socket(index)}"


class EtcdProcess:
    def __init__(self, program: str, folder: Path, index: int) -> None:
        self._program = program
        self._folder = folder = StrictPath(folder)
        self._index = index
        self._disk = folder / "disk"
        self._mark_file = self._disk / "mark.json"
        self._log_file = folder / "etcd.log"
        self._process: subprocess.Popen[bytes] | None = None

    def answer(self) -> Answer:
        has_log = any(self._disk.glob("member/wal/*.wal"))
        try:
            mark = msgspec.json.decode(self._mark_file.read_bytes(), type=Mark)
        except FileNotFoundError:
            mark = None
        except msgspec.DecodeError:
            mark = Mark(history="damaged", revision=0)
        founding = (self._folder / FOUNDING).exists()
        running = self._process is not None
        answer = Answer(self._index, running, has_log, mark if has_log else None, founding=founding)
        if (found := stamp.read(self._folder.parent)) is None:
            return answer
        if found.identity.run:
            return msgspec.structs.replace(answer, runs=(found.identity.run,))
        return msgspec.structs.replace(answer, copy_of=found.identity.lineage)

    def may_lag(self) -> bool:
        return bool((self._folder / FOUNDING).read_bytes())

    def end_founding(self, refusal: str = "") -> None:
        if refusal:
            write_whole(self._folder / REFUSAL, refusal.encode())
        (self._folder / FOUNDING).unlink(missing_ok=True)

    def mark(self, mark: Mark) -> None:
        self._disk.mkdir(mode=0o700, exist_ok=True)
        write_whole(self._mark_file, msgspec.json.encode(mark))

    def erase(self) -> None:
        erase(self._folder)

    def set_aside(self) -> Path:
        return self._disk.rename(self._folder / f"disk-{os.urandom(4).hex()}")

    def start(self, members: Iterable[int], *, joining: bool) -> None:
        """Start etcd. If its disk has a log, it takes the members from that instead."""
        settings = SETTINGS | {
            "name": f"seed{self._index}",
            "data-dir": self._disk.name,
            "listen-client-urls": f"unix://{CLIENT_SOCKET}",
            "advertise-client-urls": f"unix://{CLIENT_SOCKET}",
            "listen-peer-urls": peer_url(self._index),
            "initial-advertise-peer-urls": peer_url(self._index),
            "initial-cluster": ",".join(f"seed{index}={peer_url(index)}" for index in members),
            "initial-cluster-state": "existing" if joining else "new",
        }
        for name in (CLIENT_SOCKET, peer_socket(self._index)):
            (self._folder / name).unlink(missing_ok=True)
        # etcd obeys ETCD_* variables, so it inherits none. Version 3.4 wants this one on Arm.
        environment = {"ETCD_UNSUPPORTED_ARCH": "arm64"} if platform.machine() == "aarch64" else {}
        environment["GOMAXPROCS"] = "1"  # With more, each message wakes threads that only spin.
        # 3.5.1 to 3.5.19 leave promoted members marked as learners in the database, and 3.6 counts
        # those as it starts. As a flag, this would stop the releases that do not know it.
        environment["ETCD_MAX_LEARNERS"] = "3"
        with self._log_file.open("wb") as log:
            self._process = subprocess.Popen(
                [self._program, *(f"--{name}={value}" for name, value in settings.items())],
                cwd=self._folder,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                preexec_fn=partial(die_with, os.getpid()),
            )

    def obituary(self) -> str | None:
        """Why etcd ended, if it has."""
        if self._process is None or self._process.poll() is None:
            return None
        lines = self._log_file.read_text(errors="replace").splitlines()
        said = next((line[:400] for line in lines if line and _HARMLESS not in line), "")
        return f"etcd ended with status {self._process.returncode}. {said}"

    def stop(self) -> None:
        # etcd is made to be killed, and asked nicely it waits seconds for peers that have gone.
        if self._process:
            self._process.kill()
            self._process.wait()
            self._process = None
