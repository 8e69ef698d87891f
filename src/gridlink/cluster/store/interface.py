"""The small compare-and-swap interface behind which the coordinator's keys live."""

from collections.abc import Mapping
from typing import Protocol

from msgspec import msgpack


class StoreUnavailable(Exception):
    """The store gave no answer in time. A swap that raises this may or may not have happened."""


class Store(Protocol):
    """Linearizable and durable. Calls block for a bounded time, and may come from any thread."""

    @property
    def votes(self) -> bool | None:
        """Whether this seed's own member is part of the store's quorum, if it runs one."""

    def get(self, key: str) -> bytes | None: ...

    def read_all(self) -> dict[str, bytes]:
        """Every key, at one moment."""

    def swap(self, guard: str, expected: bytes | None, writes: Mapping[str, bytes]) -> bool:
        """Write all of `writes` as one, if the key `guard` holds `expected` (None: is unset)."""

    def close(self) -> None: ...


LEADER, PULSE_KEY = "leader", "pulse"
RECOVERED = "recovered"
"""`read_all` has this key if the store went on from one disk while this broker ran."""
REPLACING = "replacing"
"""Exists once all the records have been replaced, and is not empty until that is complete."""
IN_DOUBT = b"in doubt"
"""Its value once `recover` has gone on from one disk, which may lack what the brokers know."""
MAX_WRITES = 100
"""The most keys in one swap: etcd refuses more than 128 operations by default."""


def deposing(pulse: bytes | None) -> dict[str, bytes]:
    """The writes that end the term of the coordinator whose pulse this is."""
    term = msgpack.decode(pulse)[0] if pulse else 0
    nobody = msgpack.encode((term, "", 0))
    return {LEADER: nobody, PULSE_KEY: msgpack.encode((term, nobody, 0))}
