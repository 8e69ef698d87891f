"""A task of one of the brokers' job steps. It keeps one broker running on its node."""

import os
import socket
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress

import msgspec
from msgspec import Struct

from gridlink.errors import GridlinkError
from gridlink.launch.broker_config import (
    EVERYWHERE,
    LOOPBACK,
    BrokerConfig,
    address_facing,
    is_silent,
    split_address,
)
from gridlink.launch.broker_process import BrokerProcess
from gridlink.launch.slurm.node_notes import NodeNotes, measure_memory
from gridlink.launch.slurm.witness import FirstNode
from gridlink.launch.supervisor import TICK, on_stop_signals
from gridlink.wire.folder import RunFolder, scheduler_job

_KNOCK_SECONDS = 2.0
_RAREST_LOOK = 60.0
_GRACE = 20.0
"""For the ranks' own 10 s, and then `down`. By default, Slurm's SIGKILL comes after 30 s."""


class Orders(Struct, kw_only=True):
    nodes: int
    domains: list[str] = []
    """Of each node."""
    brokers: list[str] = []
    """One for each task of the step."""
    node: int = 0
    """The place of the step's first node among the job's."""
    is_heir: bool = False
    """Whether it takes them over from a lost node."""
    is_retry: bool = False
    """Whether its node may be lost, or only its last step."""


def share_of(place: int, nodes: int) -> str:
    """What the cards of a node's brokers have in common. The first node's have none."""
    return f"{place}/{nodes}" if place else ""


def keep_broker(folder: RunFolder, orders: Orders) -> None:
    folder.outwait_outages()
    task = int(os.environ["SLURM_PROCID"])
    place = int(os.environ["SLURM_NODEID"])
    node, is_first_here = orders.node + place, task == place and not orders.is_heir
    is_seed, seed = is_first_here and not node, folder.manifest().seeds[0]
    first_node, port = split_address(seed)
    if orders.is_retry and is_silent(seed, _KNOCK_SECONDS):
        raise GridlinkError(f"This node cannot reach {seed}, and so starts no broker.")
    config = BrokerConfig(
        name=orders.brokers[task],
        machine=socket.gethostname(),
        listen=LOOPBACK if first_node == LOOPBACK else EVERYWHERE,
        port=port if is_seed else 0,
        advertise=address_facing(first_node, port) if node else first_node,
        seed=0 if is_seed else None,
        shared_host=True,
        share=share_of(node, orders.nodes),
        domain=orders.domains[node] if orders.domains else "",
        grace=_GRACE,
        is_heir=orders.is_heir,
    )
    if orders.is_retry and (last := folder.card(config.name)):
        if last.machine != config.machine:
            raise GridlinkError(f"Broker {config.name} has moved to {last.machine}.")
        config = msgspec.structs.replace(config, restarts_in=last.heir)
    if is_first_here:
        threading.Thread(target=_note_memory, args=(folder, node), daemon=True).start()
    if is_first_here and node:
        threading.Thread(target=lambda: FirstNode(folder).mind(), daemon=True).start()
    signals: list[int] = []

    def wanted() -> bool:
        return not signals and not folder.stopped_file.exists()

    with on_stop_signals(signals.append):
        if not _keep(folder, config, wanted, dispensable=is_seed) and wanted():
            name = _unused_name(folder)
            renamed = msgspec.structs.replace(config, name=name, is_heir=False, restarts_in=None)
            print(f"Broker {config.name} cannot go on here. {renamed.name} does.", flush=True)
            _keep(folder, renamed, wanted, dispensable=False)


def _keep(
    folder: RunFolder, config: BrokerConfig, wanted: Callable[[], bool], dispensable: bool
) -> bool:
    """False if the node should go on with another broker, and leave this one's disk as it is.

    That is how the job keeps its only seed, and how a node that was replaced becomes a spare.
    """

    def is_replaced() -> bool:
        card = folder.card(config.name)
        return card is not None and card.machine != config.machine and card.job == scheduler_job()

    if not wanted():
        return True
    broker_process = BrokerProcess(config, folder)
    try:
        while wanted() and broker_process.watch():
            time.sleep(TICK)
        if not folder.stopped_file.exists():
            broker_process.warn()
    except GridlinkError:
        if dispensable or is_replaced():
            return False
        raise
    finally:
        broker_process.stop()
    return not is_replaced()


def _unused_name(folder: RunFolder) -> str:
    number = len(folder.brokers())
    while True:
        with suppress(FileExistsError):
            folder.data_dir(f"b{number}").mkdir(mode=0o700)
            return f"b{number}"
        number += 1


def _note_memory(folder: RunFolder, node: int) -> None:
    """Models grow most as they start. A note is written only for a twentieth more."""
    noted, rest = 0, 1.0
    while True:
        if (memory := measure_memory()).used > 1.05 * noted:
            with suppress(OSError):
                NodeNotes(folder).note_memory(node, memory)
                noted = memory.used
        time.sleep(rest := min(1.05 * rest, _RAREST_LOOK))


if __name__ == "__main__":
    try:
        keep_broker(RunFolder(sys.argv[1]), msgspec.json.decode(sys.argv[2], type=Orders))
    except GridlinkError as error:
        sys.exit(str(error))
