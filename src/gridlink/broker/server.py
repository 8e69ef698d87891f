"""Runs a broker on real sockets, threads, a disk and a clock."""

import ctypes
import gc
import logging
import os
import resource
import secrets
import signal
import socket
import threading
import time
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

import psutil

from gridlink.broker.net.connection import Connection
from gridlink.broker.net.failed_dial import FailedDial
from gridlink.broker.net.line_threads import LineThreads
from gridlink.broker.net.poller import Poller
from gridlink.broker.node import Node
from gridlink.broker.storage.ack_mark import MarkFiles
from gridlink.broker.storage.kept_records import RecordsFile
from gridlink.broker.storage.own_disk import OwnDisk
from gridlink.cluster.changeover import are_all_agreed
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.store.embedded_etcd.seat import Seat
from gridlink.cluster.store.interface import Store
from gridlink.errors import ConfigError
from gridlink.grids.batches import on_cores
from gridlink.regrid import map_index
from gridlink.util.boot import boot_number
from gridlink.util.free_memory import free_memory
from gridlink.util.last_answer import LastAnswer
from gridlink.wire import sockets, transport
from gridlink.wire.body import Body
from gridlink.wire.courier.core import Courier
from gridlink.wire.env import Peer, Pool
from gridlink.wire.folder import FORMAT, BrokerInfo, RunFolder, local_address, scheduler_job
from gridlink.wire.identity import Identity
from gridlink.wire.inbox import Inbox
from gridlink.wire.lines import Writer
from gridlink.wire.messages import PROTOCOL, Hello, Message
from gridlink.wire.shared_memory import SharedMemory

log = logging.getLogger(__name__)

T = TypeVar("T")
Ended = Callable[[RunFolder, list[BrokerInfo]], list[BrokerInfo]]
_LOOK_SECONDS = 0.5
_RAREST_LOOK = 3.0
"""Looks at the folder slow down to this in a broker's first minute."""
_M_TRIM_THRESHOLD, _M_MMAP_MAX, _M_ARENA_MAX = -1, -4, -8


def serve(
    folder: RunFolder,
    name: str,
    *,
    machine: str,
    identity: Identity,
    why_leave: Callable[[], str],
    ended: Ended,
    heir: int = 0,
    listen: str = "127.0.0.1",
    port: int = 0,
    advertise: str = "",
    store: Store | None = None,
    share: str = "",
    domain: str = "",
    command: str = "",
    expected_machines: int = 0,
    terms: Mapping[str, str] | None = None,
    grace: float = 0.0,
) -> ClusterMetadata:
    """Be a broker until the run stops or SIGTERM comes, and give what it last knew of the run.

    It also leaves as soon as `why_leave` gives a reason. After SIGTERM it serves on for `grace`.
    """
    _tune_process()
    try:
        listener = sockets.listen(f"{listen}:{port}")
        host = socket.gethostbyname(advertise or listen.replace("0.0.0.0", socket.gethostname()))
    except OSError as error:
        raise ConfigError(f"Broker {name} cannot listen on {listen}:{port}: {error}") from None
    card = BrokerInfo(
        name=name,
        life=secrets.randbits(62),
        address=f"{host}:{listener.getsockname()[1]}",
        machine=machine,
        host=socket.gethostname(),
        pid=os.getpid(),
        data_dir=str(folder.data_dir(name)),
        cores=len(os.sched_getaffinity(0)) / max(1, len(folder.manifest().local)),
        seed=store is not None,
        share=share,
        domain=domain,
        command=command,
        heir=heir,
        started=time.time(),
        job=scheduler_job(),
        boot=boot_number(machine),
        identity=identity,
        seal=own_seal.name if (own_seal := folder.manifest().seal) else "",
        restored_in=folder.restored_in(),
        expected_machines=expected_machines,
        protocol=PROTOCOL,
    )
    if isinstance(store, Seat):
        card = store.begin(card)
    if card.cores < 1:
        # With more brokers than cores, each had better wait its turn and then find several
        # messages, than wake to cold caches for each one.
        with suppress(PermissionError):  # Only root may leave SCHED_IDLE.
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    with listener, sockets.listening_locally(local_address(card.life)) as local:
        server = Server(folder, card, store, ended, terms)
        for sock in (listener, local):
            server.listen(sock)
        for number in (signal.SIGTERM, signal.SIGINT):
            server.poller.on_signal(number, server.node.terminate)
        if grace:
            server.poller.on_signal(signal.SIGTERM, partial(server.node.linger, grace))
        folder.post(card)
        server.mind_folder(why_leave)
        gc.freeze()
        try:
            server.poller.run()
        finally:
            server.close()
    if server.node.refusal:
        raise ConfigError(f"Broker {name} is refused: {server.node.refusal}")
    return server.node.view


def _tune_process() -> None:
    """Allow a connection for each rank, and reuse pieces' memory instead of mapping it anew."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    libc = ctypes.CDLL(None)
    libc.mallopt(_M_MMAP_MAX, 0)
    libc.mallopt(_M_ARENA_MAX, 1)  # or what one thread has freed would serve no other
    libc.mallopt(_M_TRIM_THRESHOLD, 512 << 20)
    gc.set_threshold(20_000)


def _carried() -> int:
    """At the limit of open files, only a speed test's own echoes can be counted."""
    try:
        cards = psutil.net_io_counters(pernic=True).items()
    except OSError:
        return 0
    return sum(card.bytes_sent + card.bytes_recv for name, card in cards if name != "lo")


class Server:
    """The real world, as `wire.env.Env` describes it."""

    def __init__(
        self,
        folder: RunFolder,
        card: BrokerInfo,
        store: Store | None,
        ended: Ended,
        terms: Mapping[str, str] | None = None,
    ) -> None:
        self._folder, self.now, self._ended = folder, time.monotonic, ended
        self._manifest = folder.manifest()
        self._format = self._manifest.format
        self._store = store
        self._local_seeds = LastAnswer(self._read_seeds)
        self._token, self._folder_run = folder.token(), (self._manifest.identity or Identity()).run
        advertised = [sockets.numeric(card.address)]
        self.channel_of = transport.Transport(folder, self._manifest.run, advertised).channel
        cores = min(16, len(os.sched_getaffinity(0)))
        self.poller = Poller(min(cores, int(card.cores)) if card.cores >= 2 else 0)
        self.line_threads = LineThreads(self.poller)
        self.lines = self.line_threads.lines
        self.inbox = Inbox(SharedMemory.create())
        self.courier = Courier()
        self.poller.begin_turn.append(self._hear_courier)
        self.poller.add_bell(self.courier.bell.descriptor)
        threading.Thread(target=self.courier.run, name="courier", daemon=True).start()
        self._planning_cores = min(8, int(card.cores))  # More would mostly add memory.
        sizes = {"compute": cores, "fold": cores, "plan": 2, "disk": 4, "store": 2}
        map_index.look_in(folder.path)
        self._pools = {name: ThreadPoolExecutor(size, name) for name, size in sizes.items()}
        self._disk = OwnDisk(folder, card.name, lambda: self._hello.run, card.heir)
        horizons, marks = self._disk.horizons(), MarkFiles(self._disk)
        self._kept = RecordsFile(self, self._disk) if terms else None
        self.node = Node(
            self,
            self._manifest.run,
            card,
            self._disk,
            store,
            _carried,
            terms,
            horizons,
            marks,
            time.process_time,
            kept=self._kept,
            puts=self._disk.put_files(),
            old_digests=self._disk.beside(".digests"),
            free_memory=lambda: free_memory() / max(1, len(self._manifest.local)),
        )
        self.poller.amid_long_turn = self.node.show_life

    @property
    def _hello(self) -> Hello:
        return Hello(PROTOCOL, self._token, "", self._folder_run or self.node.view.run.identity.run)

    def mind_folder(self, why_leave: Callable[[], str], rest: float = _LOOK_SECONDS) -> None:
        """On a thread, since a file server may take long to answer."""
        is_upgraded = self._is_upgraded()

        def look() -> str:
            with suppress(OSError):
                self._stamp(is_upgraded)
            return why_leave()

        def act(reason: object) -> None:
            if isinstance(reason, ConfigError):
                self.node.refusal = str(reason)
                self.exit()
            elif reason and isinstance(reason, str):
                log.warning("leaving, since %s", reason)
                self.node.terminate()
                if self._folder.removed:  # There is nowhere to write what it holds.
                    self.exit()
            else:
                longer = min(1.05 * rest, _RAREST_LOOK)
                self.later(rest, partial(self.mind_folder, why_leave, longer))

        self.work("disk", look, act, act)

    def _is_upgraded(self) -> bool:
        """Whether the folder is still open to an earlier release, which has nothing to finish."""
        return self._format < FORMAT and are_all_agreed(self.node.view)

    def _stamp(self, is_upgraded: bool) -> None:
        self._disk.stamp()
        if is_upgraded:
            with suppress(ConfigError):  # The manifest may be readable at the next look.
                self._folder.raise_format()
                self._format = FORMAT

    def listen(self, listener: socket.socket) -> None:
        def accept() -> None:
            try:
                for _ in range(64):
                    Connection(self, sockets.accept(listener), self._hello)
            except (BlockingIOError, ConnectionError):
                pass
            except OSError as error:
                log.error("cannot accept a connection: %s", error)
                self.poller.remove(listener.fileno())
                self.later(0.5, partial(self.listen, listener))

        self.poller.add_reader(listener.fileno(), accept)

    def later(self, delay: float, action: Callable[[], None]) -> None:
        if delay:
            self.poller.later(delay, action)
        else:
            self.poller.soon(action)

    def work(
        self,
        pool: Pool,
        job: Callable[[], T],
        done: Callable[[T], None],
        failed: Callable[[Exception], None],
    ) -> None:
        if pool == "plan" and self._planning_cores > 1:
            job = on_cores(self._planning_cores)(job)

        def run() -> None:
            try:
                outcome = partial(done, job())
            except Exception as error:
                outcome = partial(failed, error)
            (self.poller.soon if pool == "turn" else self.poller.call)(outcome)

        if pool == "turn":
            self.poller.soon(run)
        else:
            self._pools[pool].submit(run)

    def _hear_courier(self) -> None:
        try:
            self.courier.take_in()
        except Exception:
            log.exception("cannot act on the courier's news")
            self.poller.soon(self._hear_courier)

    def writer(self) -> Writer:
        return self.line_threads.writer()

    def redeliver(self, peer: Any, message: Message, body: Body | None) -> None:
        try:
            self.node.receive(peer, message, body)
        except Exception:
            log.exception("closed a connection after its %s", type(message).__name__)
            peer.close()

    def dial(self, address: str) -> Peer:
        try:
            connection = Connection(self, sockets.dial(address), None)
        except OSError:
            self.poller.soon(partial(self.closed, failed := FailedDial()))
            return failed
        connection.send(self._hello)
        return connection

    def seeds(self) -> list[str]:
        if isinstance(self._store, Seat):
            return self._store.addresses()
        return self._manifest.seeds or self._local_seeds()

    def _read_seeds(self) -> list[str]:
        if not self._manifest.seeds and len(self._manifest.local) < 3:  # `up` may add a third.
            self._manifest = self._folder.manifest()
        return self._folder.seeds(self._manifest)

    def ended(self, cards: list[BrokerInfo]) -> list[BrokerInfo]:
        return self._ended(self._folder, cards)

    def exit(self) -> None:
        self.poller.stop()

    def closed(self, connection: Peer) -> None:
        self.node.closed(connection)

    def close(self) -> None:
        for connection in self.poller.close():
            if isinstance(connection, Connection):
                connection.flush()
                connection.close()
                connection.flush()
        log.info("the courier took %d rings, sent %d bundles and landed %d", *self.courier.counts)
        with suppress(OSError, ConfigError):  # A job may end before the first look at the folder.
            self._stamp(self._is_upgraded())
            if self._kept:
                self._kept.flush()
        for pool in self._pools.values():
            pool.shutdown(wait=False, cancel_futures=True)
