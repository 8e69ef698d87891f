"""Keeps a seed away from another run's records, in an etcd that both were given with one token.

A new run's seed looks just like one whose disk was lost. So where ranks have joined, a seed takes
no part in elections until its disk is stamped as of that run. A coordinator does that for a seed
that it admits, and no coordinator knows the seeds of another run. Before any rank has joined, the
first seed to come claims the keys for its list of seeds.
"""

import logging
from collections.abc import Callable, Mapping, Sequence

import msgspec

from gridlink.cluster.store.interface import Store, StoreUnavailable
from gridlink.wire.records import RunRecord

log = logging.getLogger(__name__)

_TENANT = "tenant"
_ADMISSION = 40
"""Tries, of 5 s in all. A seed of the run itself is mostly admitted before that."""
_FOREIGN = (
    "--etcd holds the records of a run with this token, and this seed's disk is not of that run, "
    "so it will not be the coordinator. Give a new run a token of its own. To go on with the old "
    "one, start a seed that has its disk, or copy stamp.json from any of its data folders."
)


class Tenancy:
    def __init__(self, store: Store, own_run: Callable[[], str], seeds: Sequence[str]) -> None:
        """`own_run` gives the identity that this seed's disk has now."""
        self._store, self._own_run = store, own_run
        self._seeds = ",".join(sorted(seeds)).encode()
        self._is_own = False
        self._refusals = 0

    @property
    def votes(self) -> bool | None:
        return self._store.votes

    def get(self, key: str) -> bytes | None:
        self._require_own()
        return self._store.get(key)

    def read_all(self) -> dict[str, bytes]:
        return self._store.read_all()

    def swap(self, guard: str, expected: bytes | None, writes: Mapping[str, bytes]) -> bool:
        return self._store.swap(guard, expected, writes)

    def close(self) -> None:
        self._store.close()

    def _require_own(self) -> None:
        """Each election begins with a `get`."""
        if self._is_own:
            return
        record = self._store.get("run")
        recorded = msgspec.msgpack.decode(record, type=RunRecord).identity.run if record else ""
        if recorded and recorded == self._own_run():  # Its seeds may have moved since the last job.
            self._is_own = self._claim(self._store.get(_TENANT))
        elif self._refusals or (recorded and self._has_ranks()) or not self._is_tenant():
            self._refusals += 1
            if self._refusals == _ADMISSION:
                log.warning(_FOREIGN)
            raise StoreUnavailable("it has the records of a run that this disk is not of")

    def _has_ranks(self) -> bool:
        return any(key.startswith("placement/") for key in self._store.read_all())

    def _is_tenant(self) -> bool:
        return self._claim(None) or self._store.get(_TENANT) == self._seeds

    def _claim(self, tenant: bytes | None) -> bool:
        return self._store.swap(_TENANT, tenant, {_TENANT: self._seeds})
