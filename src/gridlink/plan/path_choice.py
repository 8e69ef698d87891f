"""The choice between direct packets and bundles, for one coupling at one consumer shard.

Lanes cost each rank a few system calls apiece, but ranks work side by side, as far as they have
cores. Bundles cost two more hops, and all of a shard's bytes pass through one broker.
"""

from collections.abc import Iterable
from typing import NamedTuple

from gridlink.config.coupling import Coupling
from gridlink.config.members import member_of
from gridlink.plan.field_groups import field_groups
from gridlink.plan.schedule import SendTable

MOST_LANES = 32

# In seconds.
LANE = 50e-6
"""To send or receive one packet."""
COLD_LANE = 200e-6
"""The same for a rank that has had to wait for a core, whose caches others have filled."""
HOPS = 300e-6
"""From the producer's broker to the consumer's, and on to the rank."""
DELIVERY = 100e-6
"""For a broker to hand one rank its delivery."""
BYTE = 0.3e-9
"""For a broker to pack one byte of a piece."""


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
    read = coupling.input
    return not (coupling.reduced or read.conserves) and read.delivery in ("auto", "direct")


def is_direct(coupling: Coupling, traffic: Traffic, cores: float, members: int = 1) -> bool:
    """`cores` is how many the shard's ranks have among them. `members` is the ensemble's size."""
    if coupling.input.delivery == "direct":
        return True
    lanes_in = traffic.lanes_in * _copies_at(coupling.consumer, coupling, members)
    lanes_out = traffic.lanes_out * _copies_at(coupling.producer, coupling, members)
    if max(lanes_in, lanes_out) > MOST_LANES:
        return False
    turns = max(1, traffic.ranks / max(cores, 1))
    direct = (traffic.lanes_in + traffic.lanes_out) * (LANE + COLD_LANE * (turns - 1))
    return direct < HOPS + DELIVERY * traffic.ranks + BYTE * traffic.bytes


def _copies_at(component: str, coupling: Coupling, members: int) -> int:
    """A component that all members share has lanes for each member's copy of this coupling."""
    member = member_of(coupling.consumer, coupling.producer, coupling.input.output)
    return members if member is not None and member_of(component) is None else 1


def value_bytes(coupling: Coupling, tables: Iterable[SendTable]) -> int:
    widths = [field_group.row_bytes for field_group in field_groups(coupling)]
    return sum(len(table.routes[k].operator) * w for table in tables for k, w in enumerate(widths))


def source_bytes(coupling: Coupling, tables: Iterable[SendTable]) -> int:
    widths = [field_group.row_bytes for field_group in field_groups(coupling)]
    return sum(sum(r.sizes) * w for t in tables for r, w in zip(t.routes, widths, strict=False))
