"""A task of the brokers' job step. It keeps one broker running on its node."""

import os
import random
import socket
import sys
import threading
import time
from contextlib import suppress

import msgspec
from msgspec import Struct

from gridlink.errors import GridlinkError
from gridlink.launch import locks
from gridlink.launch.broker_config import (
    EVERYWHERE,
    LOOPBACK,
    BrokerConfig,
    address_facing,
    split_address,
)
from gridlink.launch.broker_process import BrokerProcess
from gridlink.launch.slurm.job import Job
from gridlink.launch.supervisor import TICK, on_stop_signals
from gridlink.wire.folder import RunFolder

_KNOCK_SECONDS = 2.0


class Orders(Struct, kw_only=True):
    nodes: int
    heir_to: list[int] = []
    """A spare's step takes these brokers over, one for each task."""
    node: int = 0
    """The spare's place among the job's nodes."""


def keep_broker(folder: RunFolder, orders: Orders) -> None:
    folder.outwait_outages()
    task = int(os.environ["SLURM_PROCID"])
    index = orders.heir_to[task] if orders.heir_to else task
    node = orders.node if orders.heir_to else int(os.environ["SLURM_NODEID"])
    first_node, port = split_address(folder.manifest().seeds[0])
    config = BrokerConfig(
        name=f"b{index}",
        machine=socket.gethostname(),
        listen=LOOPBACK if first_node == LOOPBACK else EVERYWHERE,
        port=0 if index else port,
        advertise=address_facing(first_node, port) if node else first_node,
        seed=None if index else 0,
        shared_host=True,
        share=f"{node}/{orders.nodes}" if node else "",
    )
    if node and not orders.heir_to:
        seed = first_node, port
        threading.Thread(target=_mind_first_node, args=(seed, orders.nodes), daemon=True).start()
    signals: list[int] = []

    def wanted() -> bool:
        return not signals and not folder.stopped_file.exists()

    with on_stop_signals(signals.append):
        # The file server frees a dead node's locks in its own time. No rank waits for that.
        while orders.heir_to and locks.holder(folder, config.name) is not None and wanted():
            time.sleep(TICK)
        if not wanted():
            return
        broker_process = BrokerProcess(config, folder)
        try:
            while wanted() and broker_process.watch():
                time.sleep(TICK)
        except GridlinkError:
            card = folder.card(config.name)
            if card is None or card.machine == config.machine:  # or else it was replaced
                raise
        finally:
            broker_process.stop()


def _mind_first_node(seed: tuple[str, int], nodes: int) -> None:
    """However many they are, the nodes together knock, or ask Slurm, about once a second."""
    job = Job()
    while True:
        time.sleep(random.uniform(0, 2 * nodes))
        try:
            socket.create_connection(seed, _KNOCK_SECONDS).close()
        except OSError:
            with suppress(GridlinkError):
                job.requeue_if_headless()


if __name__ == "__main__":
    try:
        keep_broker(RunFolder(sys.argv[1]), msgspec.json.decode(sys.argv[2], type=Orders))
    except GridlinkError as error:
        sys.exit(str(error))
