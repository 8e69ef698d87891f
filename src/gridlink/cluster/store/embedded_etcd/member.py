"""A seed broker's member of the run's own etcd cluster, and the store that the cluster gives."""

import logging
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import TypeVar
from urllib.parse import urlsplit

import msgspec

from gridlink.cluster.store.embedded_etcd import supervisor
from gridlink.cluster.store.embedded_etcd.bootstrap import SEEDS
from gridlink.cluster.store.embedded_etcd.credentials import seed_login, write_credentials
from gridlink.cluster.store.embedded_etcd.program import which_etcd
from gridlink.cluster.store.embedded_etcd.proxy import Address
from gridlink.cluster.store.embedded_etcd.supervisor import Orders, Report
from gridlink.cluster.store.etcd_store import EtcdStore
from gridlink.cluster.store.interface import RECOVERED, StoreUnavailable
from gridlink.errors import ConfigError
from gridlink.util.durable import make_folder, write_whole
from gridlink.util.file_errors import StrictPath

log = logging.getLogger(__name__)
T = TypeVar("T")

RESTART_PAUSE = 0.5
_MOST_PATIENCE = 32
_ENDS, _WITHIN = 3, 10.0
"""A member that has ended so often in so many seconds is broken, and not just slow."""


def find_etcd() -> str:
    if program := which_etcd():
        return os.path.abspath(program)
    raise ConfigError(
        "A seed broker needs etcd 3.4 or later on PATH. Install Debian's etcd-server or "
        "conda-forge's etcd, or name an etcd cluster of your own."
    )


def proxy_addresses(seeds: Sequence[str]) -> dict[int, Address]:
    """Where each seed's member is reached: on the port after its broker's.

    A name in brackets stands for one whose address is not known.
    """
    if len(seeds) != SEEDS:
        raise ConfigError(f"A run has {SEEDS} seeds, but {len(seeds)} were given: {list(seeds)}.")
    brokers = {at: _address(seed) for at, seed in enumerate(seeds) if not seed.startswith("(")}
    proxies = {at: (host, port + 1) for at, (host, port) in brokers.items()}
    if len({*brokers.values(), *proxies.values()}) < 2 * len(brokers):
        raise ConfigError(
            f"The seeds {', '.join(seeds)} overlap. Each uses its port and the next, "
            "so give seeds on one host ports at least 2 apart."
        )
    return proxies


def _address(seed: str) -> Address:
    try:
        url = urlsplit(f"//{seed}")
        if url.hostname and url.port and url.port < 65535:
            return url.hostname, url.port
    except ValueError:
        pass
    raise ConfigError(f'The seed "{seed}" is not host:port, with a port from 1 to 65534.')


class EtcdMember:
    """A `Store`. It starts at once, and raises `StoreUnavailable` whenever there is no quorum."""

    def __init__(
        self,
        seeds: Sequence[str],
        index: int,
        data_dir: Path,
        token: str,
        *,
        listen: str = "127.0.0.1",
    ) -> None:
        self._folder = StrictPath(data_dir).absolute() / "etcd"
        self._token = token
        self._orders = Orders(
            program=find_etcd(),
            folder=str(self._folder),
            seeds=list(seeds),
            proxies=proxy_addresses(seeds),
            index=index,
            listen=listen,
            broker_pid=os.getpid(),
        )
        self._prepare_folder()
        urls = self._orders.urls()
        in_turn = [urls[at] for at in sorted(urls, key=lambda at: (at - index) % SEEDS)]
        self._store = EtcdStore(in_turn, supervisor.PREFIX, seed_login(self._folder))
        self.state = "starting"
        """What the member is doing, in words for an operator."""
        self._established = self._recovered = False
        self._ends: tuple[float, ...] = ()
        self._closing = threading.Event()
        self._starting = threading.Lock()
        self._supervisor: subprocess.Popen[bytes] | None = None
        self._thread = threading.Thread(target=self._look_after, name="etcd", daemon=True)
        self._thread.start()

    @property
    def votes(self) -> bool:
        return self.state == "serving"

    @property
    def keeps_failing(self) -> bool:
        return sum(end > time.monotonic() - _WITHIN for end in self._ends) == _ENDS

    def get(self, key: str) -> bytes | None:
        return self._call(lambda: self._store.get(key))

    def read_all(self) -> dict[str, bytes]:
        return self._call(self._store.read_all) | ({RECOVERED: b""} if self._recovered else {})

    def swap(self, guard: str, expected: bytes | None, writes: Mapping[str, bytes]) -> bool:
        return self._call(lambda: self._store.swap(guard, expected, writes))

    def close(self) -> None:
        with self._starting:
            self._closing.set()
        if self._supervisor:
            self._supervisor.terminate()
            self._thread.join(2)
            self._supervisor.kill()
        self._thread.join()
        self._store.close()

    def _call(self, call: Callable[[], T]) -> T:
        if not self._established:
            raise StoreUnavailable(f"etcd member: {self.state}")
        try:
            return call()
        except StoreUnavailable as error:
            raise StoreUnavailable(f"etcd member: {self.state} ({error})") from None

    def _prepare_folder(self) -> None:
        make_folder(self._folder, within=self._folder.parents[2])  # RUN/data/BROKER/etcd
        self._folder.chmod(0o700)  # etcd's sockets have no other guard.
        place, place_file = str(self._orders.index + 1).encode(), self._folder / "place"
        if any(self._folder.glob("disk/member")) and place_file.exists():
            earlier = place_file.read_bytes()
            if earlier != place and earlier in (b"1", b"2", b"3"):
                raise ConfigError(
                    f"{self._folder} belongs to seed number {earlier.decode()}, but this broker "
                    f"is number {place.decode()} in the list of seeds. List them in the same order "
                    "as before; their addresses may change."
                )
        write_whole(place_file, place)
        write_credentials(self._folder, self._token)

    def _look_after(self) -> None:
        """The supervisor is killed when this thread ends, so it lasts until `close`."""
        while True:
            try:
                self._prepare_folder()
                self._run_supervisor()
            except (OSError, ConfigError) as error:
                self._hear(Report(f"cannot run: {error}", serious=True))
            self._ends = (*self._ends, time.monotonic())[-_ENDS:]
            if self._closing.wait(RESTART_PAUSE):
                return

    def _run_supervisor(self) -> None:
        orders = msgspec.json.encode(self._orders).decode()
        command = [sys.executable, "-P", "-m", supervisor.__name__, orders]
        with self._starting:
            if self._closing.is_set():
                return
            self._supervisor = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE
            )
        with self._supervisor as process:
            for line in process.stdout or ():
                self._hear(msgspec.json.decode(line, type=Report))

    def _hear(self, report: Report) -> None:
        self._recovered |= report.recovered
        self._established |= report.established
        if report.left_out:
            self._orders.patience = min(2 * self._orders.patience, _MOST_PATIENCE)
        elif report.text == "serving":
            self._orders.patience = 1
        if report.text != self.state:
            self.state = report.text
            level = logging.WARNING if report.serious else logging.INFO
            log.log(level, "etcd member: %s", report.text)
