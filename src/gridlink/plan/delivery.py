"""The choice between direct packets, bundles and relays, for one coupling at one consumer shard.

Lanes cost each rank a few system calls apiece, but ranks work side by side, as far as they have
cores. Bundles cost two more hops, and all of a shard's bytes pass through one broker. Relays
save a broker with very many partners most of its system calls, but move every byte twice.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

from gridlink.config.coupling import Coupling
from gridlink.plan.schedule import Intake, Table
from gridlink.plan.strands import strands

MOST_LANES = 32
_MANY_SENDERS = 8

# In seconds.
LANE = 50e-6
"""To send or receive one packet."""
HOPS = 300e-6
"""From the producer's broker to the consumer's, and on to the rank."""
DELIVERY = 100e-6
"""For a broker to hand one rank its delivery."""
BYTE = 0.3e-9
"""For a broker to pack one byte of a piece."""

# A broker's CPU seconds, from `benchmarks.two_hops_costs`.
MESSAGE = 16e-6
"""To send one small message by one hop, and to receive one."""
PARCEL = 8e-6
"""To send, relay and receive one inside freights."""
FREIGHT = 55e-6
"""To send and receive a freight, and its receipt."""
RELAYED_BYTE = 1.5e-9
"""Beyond what a byte costs by one hop."""
_EACH_READ = 3
"""The messages between two shards: a pull, a bundle and the cursors."""
_MARGIN = 0.75
"""Whole runs fill their freights less well than that probe does."""


class Traffic(NamedTuple):
    ranks: int
    """Consumer ranks that need anything."""
    lanes_in: int
    """The most lanes of any of them."""
    lanes_out: float
    """An estimate of a producer rank's lanes to all consumer shards together."""
    bytes: int
    """Of the source cells that are used."""


def may_be_direct(coupling: Coupling) -> bool:
    return not coupling.reduced and coupling.input.delivery in ("auto", "direct")


def is_direct(coupling: Coupling, traffic: Traffic, cores: float) -> bool:
    """`cores` is how many the shard's ranks have among them."""
    if coupling.input.delivery == "direct":
        return True
    if max(traffic.lanes_in, traffic.lanes_out) > MOST_LANES:
        return False
    turns = max(1, traffic.ranks / max(cores, 1))
    direct = LANE * (traffic.lanes_in + traffic.lanes_out) * turns
    return direct < HOPS + DELIVERY * traffic.ranks + BYTE * traffic.bytes


def is_relayed(coupling: Coupling, intake: Intake, shards: int) -> bool:
    """`shards` is how many the consumer has, which a producer shard is taken to serve."""
    if coupling.input.delivery != "auto":
        return coupling.input.delivery == "relayed"
    size = value_bytes(coupling, intake.tables.values())
    return not intake.direct and two_hops_pay(len(intake.tables), shards, size)


def is_patient(intake: Intake) -> bool:
    """Whether a rank that one shard served early would mostly go on waiting for the others."""
    senders = [len(shards) for shards in intake.senders.values() if shards]
    return sum(senders) >= _MANY_SENDERS * len(senders)


def two_hops_pay(producers: int, consumers: int, size: int) -> bool:
    """For shards that all talk to each other, where one consumer's bundles add up to `size`."""
    partners, freights = min(producers, consumers), 2 * math.sqrt(producers + consumers)
    one_hop = _EACH_READ * partners * MESSAGE
    two_hops = _EACH_READ * (partners * PARCEL + freights * FREIGHT) + size * RELAYED_BYTE
    return two_hops < _MARGIN * one_hop


def value_bytes(coupling: Coupling, tables: Iterable[Table]) -> int:
    widths = [strand.row_bytes for strand in strands(coupling)]
    return sum(len(table.routes[k].recipe) * w for table in tables for k, w in enumerate(widths))
