"""The part of the coordinator's records that a broker has, and its requests for more.

What its own shards need comes unasked. `cluster/broadcast.py` is the other end.
"""

from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from gridlink.cluster.metadata import ClusterMetadata
from gridlink.config.coupling import Coupling
from gridlink.wire import messages as m
from gridlink.wire.env import Env, Timer
from gridlink.wire.records import CHECKPOINT, ComponentRecord


class Subscriptions:
    def __init__(self, env: Env, view: ClusterMetadata, tell: Callable[[m.Message], None]) -> None:
        self._view, self._tell = view, tell
        self.run_shards = 0
        """How many the whole run has."""
        self._welcomed = self._everything = False
        self._served: set[tuple[str, str]] = set()
        self._shards: dict[str, None] = {}
        self._neighbourhoods: dict[tuple[str, str], None] = {}
        self._unsent = m.Follow([], [])
        self._timer = Timer(env, self._send)

    def follow(self, shard: str) -> None:
        """Have the shard's placement sent here, now and whenever it changes."""
        if shard not in self._view.placements and shard not in self._shards:
            self._shards[shard] = None
            if self._welcomed and not self._everything:
                self._unsent.shards.append(shard)
                self._timer.set()

    def has_neighbours(self, coupling: Coupling, shard: str) -> bool:
        """Whether it is sealed, and the footprints around this shard are here."""
        if not self._view.sealed(coupling):
            return False
        if self._everything or (wish := (coupling.key, shard)) in self._served:
            return True
        if wish not in self._neighbourhoods:
            self._neighbourhoods[wish] = None
            self._unsent.neighbourhoods.append(wish)
            self._timer.set()
        return False

    def renew(self) -> None:
        """There is a new coordinator, whose first records show what must be asked for again."""
        self._welcomed = False

    def apply(self, update: m.Update, records: dict[str, bytes]) -> None:
        view, history = self._view, self._view.run.history
        view.apply(records)
        for key, value in records.items():
            if key.startswith(CHECKPOINT):
                name = key.removeprefix(CHECKPOINT)
                brief = msgspec.msgpack.decode(value, type=ComponentRecord)
                view.set(f"component/{name}", replace(brief, shards=view.components[name].shards))
        if view.run.history != history:
            self._served.clear()
        self.run_shards, self._everything = update.shards, update.everything
        told = {(each.coupling, each.shard): each for each in update.neighbourhoods}
        self._served.update(told)
        view.neighbourhoods = {} if update.everything else view.neighbourhoods | told
        for name in view.components if update.neighbourhoods else ():
            view.footprints.setdefault(name, {})
        if not (self._welcomed or self._everything):
            shards = self._shards | dict.fromkeys(view.placements)
            lacking = [shard for shard in shards if f"placement/{shard}" not in records]
            self._unsent = m.Follow(lacking, [*self._neighbourhoods])
            self._send()
        self._welcomed = True

    def _send(self) -> None:
        wish, self._unsent = self._unsent, m.Follow([], [])
        if wish.shards or wish.neighbourhoods:
            self._tell(wish)
