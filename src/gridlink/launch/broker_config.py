"""One broker in this process, and what it must know about its machine and the seeds."""

import logging
import os
import signal
import socket
import sys
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from functools import partial
from ipaddress import ip_address
from urllib.parse import urlsplit

import msgspec
import psutil
from msgspec import Struct

from gridlink.cluster.store import sqlite_store
from gridlink.cluster.store.embedded_etcd.seat import Seat
from gridlink.cluster.store.interface import Store
from gridlink.config.dated_messages import with_dates
from gridlink.errors import ConfigError, GridlinkError
from gridlink.folder import locks, map_digests, stop_note
from gridlink.folder.liveness import ended, may_still_write
from gridlink.launch.strays import kill_tasks_of
from gridlink.util.durable import sync_folder
from gridlink.util.logs import log_as_broker, reword_log
from gridlink.util.own_files import PRIVATE, secure_folder
from gridlink.wire import heirs, stamp
from gridlink.wire.folder import RunFolder, RunManifest
from gridlink.wire.identity import Identity
from gridlink.wire.status import SEEDS

LOOPBACK = "127.0.0.1"
EVERYWHERE = "0.0.0.0"


class BrokerConfig(Struct, frozen=True, kw_only=True):
    name: str
    machine: str
    listen: str = LOOPBACK
    port: int = 0
    advertise: str = ""
    seed: int | None = None
    """Its place among the seeds, if it is one."""
    shared_host: bool = False
    """Whether all seeds are on one host, and so keep their store in SQLite."""
    etcd: Sequence[str] = ()
    """The user's etcd, if any."""
    share: str = ""
    domain: str = ""
    command: str = ""
    expected_machines: int = 0
    """These four are as on its card."""
    keeper: int = 0
    """Its parent's pid, if that is to stop it when their standard input ends."""
    supervisor: int = 0
    """Its parent's pid, if that runs the machine's ranks. Without it, the machine is lost."""
    grace: float = 0.0
    """Seconds for which it serves on after SIGTERM, which a scheduler sends to a whole job."""
    is_heir: bool = False
    """Whether it replaces a lost broker, which may still hold the lock and write to the disk."""
    restarts_in: int | None = None
    """At a restart in place, the `heir` on its last card. It then takes the disk from nobody."""

    def serve(
        self,
        folder: RunFolder,
        claimed: Callable[[], None] = lambda: None,
        failed: Callable[[BaseException], None] = lambda _: None,
    ) -> None:
        """Return when the run is stopped, or on SIGTERM.

        `failed` is called while the claim is held, since `up` reads the log as soon as it is not.
        """
        from gridlink.broker.server import serve
        from gridlink.broker.storage import takeover

        folder.hold()
        heir = self._folder_to_go_on_in(folder)
        with locks.claim(folder, self.name, as_heir=heir is None), ExitStack() as cleanup:
            cleanup.push(lambda _, error, __: failed(error) if error else None)
            identity = self._take_disk(folder)
            reword_log(partial(with_dates, run=folder.manifest().run))
            claimed()
            if heir is None:
                last = folder.card(self.name)
                heir = takeover.take_over(folder.data_dir(self.name), last.heir if last else 0)
                if self._is_sole_seed(folder):
                    sqlite_store.take_over(folder.store_file)
            if store := self._store(folder, heir):
                cleanup.callback(store.close)
            view = serve(
                folder,
                self.name,
                machine=self.machine,
                identity=identity,
                heir=heir,
                why_leave=partial(self._why_leave, folder),
                listen=self.listen,
                port=self.port,
                advertise=self.advertise,
                store=store,
                share=self.share,
                domain=self.domain,
                command=self.command,
                expected_machines=self.expected_machines,
                terms=_terms(folder),
                ended=ended,
                grace=self.grace,
            )
            with suppress(OSError):  # A predecessor may have made a last file after the takeover.
                takeover.clear_before(folder.data_dir(self.name), heir)
            run = view.run
            if run.stopping and not self.shared_host:  # `down` may have been given another folder.
                stop_note.write(folder, stop_note.of(run, view.components))
            if self.keeper and not run.stopping:  # A keeper restarts only a broker that fails.
                raise GridlinkError(f"Broker {self.name} was ended before its run had stopped.")

    def _folder_to_go_on_in(self, folder: RunFolder) -> int | None:
        """The number of the disk's newest folder, or None if this process needs a new one."""
        number = heirs.newest_number(disk := folder.data_dir(self.name))
        if self.restarts_in is not None:
            if heirs.claimed_number(disk) > self.restarts_in:
                raise ConfigError(f"Another broker has taken {disk} over.")
            return number
        if not self.is_heir and locks.holder(folder, self.name) is not None:
            raise locks.already_running(folder, self.name)
        return None if self.is_heir or may_still_write(folder, self.name) else number

    def _take_disk(self, folder: RunFolder) -> Identity:
        disk, own = folder.data_dir(self.name), folder.own_stamp()
        found = stamp.check(disk, own)
        last = folder.run_id_file(self.name)
        # The coordinator would refuse it too, but by then a seed's etcd has run on the disk.
        if found and last.exists() and found.identity.run not in ("", last.read_text()):
            raise stamp.refusal(disk, f"belongs to another run than {last} names")
        secure_folder(disk, PRIVATE, (), within=disk.parents[1])
        if found is None:
            sync_folder(folder.path)
            with suppress(OSError):  # A full disk is stamped when it has room, before any shard.
                stamp.write(disk, own)
        if not own.seal:
            return folder.manifest().identity or Identity()
        identity = (found or own).identity  # Under a new name, a used folder is still its run's.
        return folder.served() if identity == Identity() else identity

    def _why_leave(self, folder: RunFolder) -> str:
        """A supervisor stops a moved run in good order. Meanwhile etcd would use the old name."""
        reason = folder.displacement()
        return "" if reason and self.shared_host and locks.supervised(folder) else reason

    def _is_sole_seed(self, folder: RunFolder) -> bool:
        """Whether it alone uses the records, in a folder that a Slurm job's nodes share."""
        return self.seed is not None and bool(folder.manifest().outer_seed)

    def _store(self, folder: RunFolder, heir: int) -> Store | None:
        seeds = folder.manifest().seeds
        if self.seed is None and (self.shared_host or self.etcd or len(seeds) != SEEDS):
            return None
        if self.shared_host:

            def is_replaced() -> bool:
                return heirs.claimed_number(folder.data_dir(self.name)) > heir

            exclusive = self._is_sole_seed(folder)
            return sqlite_store.SqliteStore(lambda: folder.store_file, is_replaced, exclusive)
        if self.etcd:
            from gridlink.cluster.store.etcd_store import EtcdStore, Login, run_prefix
            from gridlink.cluster.store.etcd_tenancy import Tenancy

            def own_run() -> str:
                found = stamp.read(folder.data_dir(self.name))
                return found.identity.run if found else ""

            shared = EtcdStore(self.etcd, run_prefix(folder.token()), Login.from_environment())
            local = all(is_loopback(split_address(seed)[0]) for seed in seeds)
            return Tenancy(shared, own_run, [*seeds, socket.gethostname()] if local else seeds)
        data, may_open_port = folder.data_dir(self.name), not self.port
        return Seat(seeds, self.seed, data, folder.token(), self.listen, may_open_port)


def _terms(folder: RunFolder) -> dict[str, str]:
    """What machines with folders of their own must agree on, beside the run file's fingerprint."""
    if not folder.own_stamp().seal:
        return {}
    maps = {f"map file of {key}": digest for key, digest in map_digests.digests(folder).items()}
    run = folder.manifest().run
    return maps | {
        "storage.keep_checkpoints": str(run.keep_checkpoints),
        "run.attributes": str(sorted((run.attributes or {}).items())),
    }


def local_config(name: str, manifest: RunManifest) -> BrokerConfig:
    seeds = manifest.local[:3]
    return BrokerConfig(
        name=name,
        machine=name if manifest.simulated else socket.gethostname(),
        seed=seeds.index(name) if name in seeds else None,
        shared_host=True,
    )


def locate(config: BrokerConfig, seeds: Sequence[str]) -> BrokerConfig:
    """Fill in whether this is a seed, its port, and the address by which others reach it.

    Debian's /etc/hosts puts a machine's own name on loopback, which is no address to give others.
    """
    places = [split_address(seed) for seed in seeds]
    near = [host for host, _ in places if is_loopback(host)]
    afar = [place for place in places if place[0] not in near]
    _check_reach(config.listen, near, afar)
    everywhere = config.listen == EVERYWHERE
    if config.advertise or not everywhere:
        mine = resolve(config.advertise or config.listen)
    else:
        mine = {a.address for card in psutil.net_if_addrs().values() for a in card}
    if everywhere and (afar or not config.advertise):
        mine |= {ip for host in near for ip in resolve(host)}
    here = [
        index
        for index, (host, port) in enumerate(places)
        if config.port in (0, port) and mine & resolve(host)
    ]
    if len(here) > 1:
        raise ConfigError(
            "Several seeds are on this machine. Say with --port which one this is, "
            "or give a port of its own to a broker that is not a seed."
        )
    if here:
        host, port = place = places[here[0]]
        config = msgspec.structs.replace(config, seed=here[0], port=port)
        if place in afar or not afar:
            return msgspec.structs.replace(config, advertise=host)
    first = (afar or places)[0]
    advertise = config.advertise or (address_facing(*first) if everywhere else config.listen)
    return msgspec.structs.replace(config, advertise=advertise)


def _check_reach(listen: str, near: list[str], afar: list[tuple[str, int]]) -> None:
    if listen == EVERYWHERE or not afar:
        return
    if is_loopback(listen):
        raise ConfigError(
            f"The seed {afar[0][0]} could not reach a broker on loopback. "
            "Add --listen with this machine's address, or 0.0.0.0."
        )
    if near:
        raise ConfigError(
            f"On this machine the seed {near[0]} is a loopback address, perhaps by /etc/hosts. "
            "Give --listen 0.0.0.0, or name the seeds by their addresses."
        )


def split_address(address: str) -> tuple[str, int]:
    try:
        url = urlsplit(f"//{address}")
        if url.hostname and url.port:
            return url.hostname, url.port
    except ValueError:
        pass
    raise ConfigError(f'The seed "{address}" is not host:port, as in alpha:7700.')


def resolve(host: str) -> set[str]:
    try:
        return {str(found[4][0]) for found in socket.getaddrinfo(host, None, socket.AF_INET)}
    except (OSError, UnicodeError) as error:
        raise ConfigError(f'Cannot find an IPv4 address of the host "{host}": {error}') from None


def is_loopback(host: str) -> bool:
    return all(ip_address(address).is_loopback for address in resolve(host))


def address_facing(host: str, port: int) -> str:
    """This machine's address on the way to `host`. Connecting a UDP socket sends nothing."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.connect((host, port))
        return str(probe.getsockname()[0])


def is_silent(address: str, seconds: float) -> bool:
    """Whether its machine neither takes nor refuses a connection. If so, this takes `seconds`."""
    deadline = time.monotonic() + seconds
    try:
        with suppress(ConnectionError):
            socket.create_connection(split_address(address), seconds).close()
    except OSError:
        time.sleep(max(0, deadline - time.monotonic()))
        return True
    return False


def _end_if_forsaken(keeper: int) -> None:
    """A job can do without a keeper that was killed, but then nobody stops its brokers."""
    os.read(0, 1)
    while os.getppid() == keeper:
        time.sleep(1)
    os.kill(os.getpid(), signal.SIGTERM)


def _end_with(supervisor: int, folder: str) -> None:
    """Nobody would tell of its ranks' exits, and a spare is about to start their next lives."""
    while os.getppid() == supervisor:
        time.sleep(0.2)
    kill_tasks_of(supervisor, folder)
    os.kill(os.getpid(), signal.SIGTERM)


if __name__ == "__main__":
    log_as_broker()
    own = msgspec.json.decode(sys.argv[2], type=BrokerConfig)
    if own.keeper:
        threading.Thread(target=_end_if_forsaken, args=[own.keeper], daemon=True).start()
    if own.supervisor:
        threading.Thread(target=_end_with, args=[own.supervisor, sys.argv[1]], daemon=True).start()
    try:
        own.serve(RunFolder(sys.argv[1]))
    except (GridlinkError, OSError) as error:
        logging.shutdown()  # The launcher reads the last line.
        print(f"{type(error).__name__}: {error}", file=sys.stderr)
        sys.exit(os.EX_CONFIG if isinstance(error, ConfigError) else 1)
