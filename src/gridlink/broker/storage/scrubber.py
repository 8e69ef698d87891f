"""Reads a holder's files back, little by little, to find rot while the other copy lasts."""

from collections.abc import Callable

from gridlink.broker.state.blob import Blob, Place
from gridlink.broker.state.shard_state import ShardState, freeze
from gridlink.broker.storage.shard_store import ShardStore
from gridlink.wire.env import Env

EVERY = 10.0
_MOST_BYTES, _MOST_BLOBS = 20 << 20, 1000
"""In one round, though a larger blob is read whole."""
_LOG_ROUNDS = 6
"""The log's own records are read once in so many rounds."""
_START = Place(0, 0)


class Scrubber:
    def __init__(
        self, env: Env, state: ShardState, store: ShardStore, repair: Callable[[Blob], None]
    ) -> None:
        """`repair` fetches a blob that is not in memory from the other holder."""
        self._env, self._state, self._store, self._repair = env, state, store, repair
        self._due = env.now() + EVERY
        self._reached = _START
        self._rounds = 0
        self._busy = self._sealed = False

    def seal(self) -> None:
        """A read on a stuck disk must not keep the ended epoch's pieces in memory."""
        self._sealed, self._state, self._repair = True, ShardState(0), lambda _: None

    def tick(self) -> None:
        if self._busy or self._env.now() < self._due or not self._store.disk_state:
            return
        self._busy, self._rounds = True, self._rounds + 1
        job = self._store.read_back(self._next_blobs(), log=not self._rounds % _LOG_ROUNDS)
        self._env.work("disk", job, self._mend, lambda _: self._mend(set()))

    def _next_blobs(self) -> list[Blob]:
        placed = {blob.place: blob for blob in freeze(self._state)[1] if blob.place}
        ahead = sorted(place for place in placed if place > self._reached) or sorted(placed)
        chosen, size = [], 0
        for place in ahead[:_MOST_BLOBS]:
            if size < _MOST_BYTES:
                chosen.append(placed[place])
                size, self._reached = size + placed[place].size, place
        return chosen

    def _mend(self, rotten: set[Place]) -> None:
        """A place that is no blob's any more was released, or is the log's: a snapshot mends it."""
        self._busy, self._due = False, self._env.now() + EVERY
        if self._sealed or not rotten:
            return
        for blob in freeze(self._state)[1]:
            if blob.place in rotten and blob.data is None:
                self._repair(blob)
            elif blob.place in rotten and blob.data is not None:
                blob.fill(blob.data)
        self._store.save(self._state)
