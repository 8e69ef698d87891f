"""Finds the fastest network between a job's nodes, by trying each of the first node's addresses.

A node's name usually leads to its management network. Link speeds alone do not tell either: a
bridge claims one, and leads nowhere. So one task on each node dials every address, and the last
node times a stream to each. A step of its own on the first node says what to dial. A node that
misses an address which others reach dials once more.

The last node also tries whether it sees a lock that the job's script holds.
"""

import logging
import os
import secrets
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from ipaddress import ip_address
from pathlib import Path

import msgspec
import psutil
from msgspec import Struct

from gridlink.errors import ConfigError, GridlinkError, Timeout
from gridlink.folder import locks
from gridlink.launch.slurm.job import Job, has_failed_by_itself
from gridlink.util import slurmctld
from gridlink.util.machine_lost import MachineLost

log = logging.getLogger(__name__)

_STEP_SECONDS = 120.0
_DIAL_SECONDS = 3.0
_STREAM_SECONDS = 0.15
_CHUNK = 1 << 20
_SWITCH = "switch="
_LOCK_IS_UNSEEN = "lock=unseen"
_ALIKE = 2.0
"""One stream fills no fast link, so between rates within this factor the link speeds decide."""


class Network(Struct):
    interface: str
    """Its name on the first node."""
    address: str
    """The first node's."""
    link: int = 0
    """In Mbit/s, at the slowest node, as its driver reports it. 0 if it does not, or if no
    node reaches it."""
    rate: float = 0.0
    """In bytes a second, of one stream from the last node to the first."""
    unreached_by: list[str] = []
    joint_rate: float = 0.0
    """As `rate`, of all the offer's streams at once. 0 unless it asks for several."""


class _Offer(Struct):
    networks: list[Network]
    port: int
    secret: str
    streams: int = 1


def survey(
    job: Job, switches: dict[str, str] | None = None, lock: Path | None = None, streams: int = 1
) -> list[Network]:
    """For a job of two nodes or more. It notes each node's switch, where Slurm knows that.

    Raises `ConfigError` if the last node finds the file `lock` free, which the caller has locked.
    """
    first, *others = job.nodes
    said: dict[str, list[Network]] = {}
    """The tasks' findings, by node."""
    complaints: list[str] = []
    blind: list[str] = []

    def hear(lines: Iterable[str], nodes: list[str]) -> str:
        """Up to the first node's offer, if it comes."""
        for line in lines:
            label, _, words = line.strip().partition(": ")
            if words.startswith('{"networks"'):
                return words
            if words.startswith('[{"interface"'):
                said[nodes[int(label)]] = msgspec.json.decode(words, type=list[Network])
            elif words == _LOCK_IS_UNSEEN:
                blind.append(nodes[int(label)])
            elif not words.startswith(_SWITCH):
                complaints.append(line)
            elif switches is not None:
                switches[nodes[int(label)]] = words.removeprefix(_SWITCH)
        return ""

    with _step(job, [first], str(streams)) as listener:
        if offer := hear(listener, [first]):
            with _step(job, others, offer, str(lock or "")) as diallers:
                hear(diallers, others)
            if len(said) == len(others) and (late := _late(others, said)):
                with _step(job, late, offer, "") as diallers:
                    hear(diallers, late)
    if lock and blind:
        raise locks.not_shared(lock.parent, blind[0])
    if len(said) < len(others):
        slurmctld.require_step(words := "".join(complaints[:20]))
        if offer and not has_failed_by_itself("".join(complaints)):
            raise MachineLost(f"The job may have lost a node. srun says:\n{words}")
        raise GridlinkError(f"Gridlink could not start on the job's nodes:\n{words}")
    networks = msgspec.json.decode(offer, type=_Offer).networks
    for node, found in said.items():
        for network, theirs in zip(networks, found, strict=True):
            network.link = min(network.link, theirs.link)
            network.rate = max(network.rate, theirs.rate)
            network.joint_rate = max(network.joint_rate, theirs.joint_rate)
            network.unreached_by += [node for _ in theirs.unreached_by]
    for network in networks:
        network.link *= len(network.unreached_by) < len(others)
    return networks


def _late(nodes: list[str], said: dict[str, list[Network]]) -> list[str]:
    """Those that have missed an address which others reach. One dial may fail by chance."""
    reached = {n.address for found in said.values() for n in found if not n.unreached_by}
    return [
        node for node in nodes if any(n.unreached_by and n.address in reached for n in said[node])
    ]


@contextmanager
def _step(job: Job, nodes: list[str], *words: str) -> Iterator[Iterable[str]]:
    """Its lines. At the end, its input is closed. srun itself would wait for a dead node."""
    with subprocess.Popen(
        job.service(nodes, len(nodes), __name__, *words),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    ) as srun:
        assert srun.stdout
        (timer := threading.Timer(_STEP_SECONDS, srun.kill)).start()
        try:
            yield srun.stdout
            srun.communicate()
        finally:
            timer.cancel()
    if srun.returncode == -signal.SIGKILL:
        raise Timeout(f"Not all of the job's nodes have answered in {_STEP_SECONDS:.0f} s.")


def choose(networks: list[Network], interface: str = "") -> Network:
    named = [network for network in networks if interface in ("", network.interface)]
    if not named:
        names = ", ".join(network.interface for network in networks)
        raise ConfigError(f'The first node has no network "{interface}". It has {names}.')
    if not (whole := [network for network in named if not network.unreached_by]):
        cuts = "; ".join(
            f"{n.unreached_by[0]} cannot reach {n.address} on {n.interface}" for n in named
        )
        raise ConfigError(f"The nodes must accept TCP connections from each other, but {cuts}.")
    best = max(network.rate for network in whole)
    alike = [network for network in whole if network.rate * _ALIKE >= best]
    chosen = max(alike, key=lambda network: (network.link, network.rate))
    for each in named:
        if each.unreached_by and (each.link > chosen.link or each.rate > _ALIKE * chosen.rate):
            text = "%s looks faster than %s, but %s cannot reach it."
            log.warning(text, each.interface, chosen.interface, ", ".join(each.unreached_by[:4]))
    return chosen


def own_networks() -> list[Network]:
    """psutil's own link speeds end at 65 Gbit/s in some releases, and InfiniBand's go further."""
    found = []
    for name, addresses in psutil.net_if_addrs().items():
        link = 0
        with suppress(OSError, ValueError):
            link = max(0, int(Path("/sys/class/net", name, "speed").read_text()))
        for each in addresses:
            if each.family == socket.AF_INET and not ip_address(each.address).is_loopback:
                found.append(Network(name, each.address, link))
    return found


def _listen(streams: int) -> None:
    with socket.create_server(("", 0), backlog=4096) as listener:
        offer = _Offer(own_networks(), listener.getsockname()[1], secrets.token_hex(16), streams)

        def drain(connection: socket.socket) -> None:
            buffer = bytearray(_CHUNK)
            with connection, suppress(OSError):
                connection.sendall(offer.secret.encode())
                while connection.recv_into(buffer):
                    pass

        def accept() -> None:
            with suppress(OSError):
                while True:
                    threading.Thread(target=drain, args=listener.accept()[:1], daemon=True).start()

        threading.Thread(target=accept, daemon=True).start()
        print(msgspec.json.encode(offer).decode(), flush=True)
        sys.stdin.read()


def _dial(offer: _Offer, timed: bool) -> None:
    links = {network.address: network.link for network in own_networks()}
    for network in offer.networks:
        network.unreached_by = [socket.gethostname()]
        if network.address in links:  # as a container bridge's is, on every node
            continue
        with suppress(OSError):
            with _connect(offer, network) as connection:
                network.link = links.get(connection.getsockname()[0], 0)
                network.unreached_by = []
                network.rate = _time_streams([connection]) if timed else 0.0
            if timed and offer.streams > 1:
                with ExitStack() as stack:
                    many = (_connect(offer, network) for _ in range(offer.streams))
                    network.joint_rate = _time_streams([*map(stack.enter_context, many)])
    print(msgspec.json.encode(offer.networks).decode(), flush=True)


@contextmanager
def _connect(offer: _Offer, network: Network) -> Iterator[socket.socket]:
    with socket.create_connection((network.address, offer.port), _DIAL_SECONDS) as connection:
        if connection.recv(len(offer.secret)) != offer.secret.encode():
            raise ConnectionError("another program has answered")
        yield connection


def _time_streams(connections: list[socket.socket]) -> float:
    """The bytes a second that they carry together, each from a thread of its own."""
    chunk, began = bytes(_CHUNK), time.monotonic()

    def stream(connection: socket.socket) -> int:
        sent = connection.send(chunk)
        while time.monotonic() - began < _STREAM_SECONDS:
            sent += connection.send(chunk)
        connection.shutdown(socket.SHUT_WR)
        connection.recv(1)
        return sent

    with ThreadPoolExecutor(len(connections)) as pool:
        return sum(pool.map(stream, connections)) / (time.monotonic() - began)


if __name__ == "__main__":
    levels = os.environ.get("SLURM_TOPOLOGY_ADDR_PATTERN", "node").count(".")
    if switch := os.environ.get("SLURM_TOPOLOGY_ADDR", "").split(".")[:levels]:
        print(_SWITCH + ".".join(switch), flush=True)
    if sys.argv[2:]:
        is_last = int(os.environ["SLURM_PROCID"]) == int(os.environ["SLURM_NTASKS"]) - 1
        if is_last and sys.argv[2] and locks.seems_free(Path(sys.argv[2])):
            print(_LOCK_IS_UNSEEN, flush=True)
        _dial(msgspec.json.decode(sys.argv[1], type=_Offer), timed=is_last)
    else:
        _listen(int(sys.argv[1]))
