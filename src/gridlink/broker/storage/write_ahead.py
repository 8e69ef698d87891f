"""Writes a shard's kept steps while its ranks compute, just before a checkpoint needs them.

A consumer that takes checkpoints may read every step since its last one again, so the producer's
checkpoint has to put them all on disk. The checkpoint still writes whatever is missing.
"""

from collections.abc import Mapping

from gridlink.broker.state.shard_state import ShardState, freeze
from gridlink.broker.storage.shard_store import ShardStore
from gridlink.config.spec import ComponentSpec
from gridlink.config.times.periods import longest, round_up

_STEPS = 3
"""Before a checkpoint. The first of them is followed by the long write."""
_WORTH_A_WRITE = 1 << 20


class WriteAhead:
    def __init__(self, state: ShardState, store: ShardStore) -> None:
        self._state, self._store = state, store
        self._seen: dict[str, int] = {}
        self._written: dict[str, int] = {}

    def tick(self, specs: Mapping[str, ComponentSpec]) -> None:
        """It lets a tick pass after the puts, for the gets that follow them."""
        seen, self._seen = self._seen, self._near_checkpoints(specs)
        due = {c: t for c, t in seen.items() if c in self._seen and self._written.get(c) != t}
        if due and not self._store.busy:
            self._written |= due
            blobs = freeze(self._state)[1]
            if sum(blob.size for blob in blobs if not blob.place) >= _WORTH_A_WRITE:
                self._store.append(self._state)

    def _near_checkpoints(self, specs: Mapping[str, ComponentSpec]) -> dict[str, int]:
        """For each component that will soon take one, the time of its slowest rank's next put."""
        found = {}
        for name, members in self._state.members.items():
            streams = [
                (stream.next, longest(stream.period), member.checkpoint)
                for member in members.values()
                if member.checkpointing and not member.closed
                for stream in member.streams.values()
            ]
            if streams and name in specs and (every := specs[name].checkpoint_every):
                time, period, taken = min(streams)
                left = round_up(every, time) - time
                if left < _STEPS * period and taken < time + left and self._is_kept(name, specs):
                    found[name] = time
        return found

    def _is_kept(self, producer: str, specs: Mapping[str, ComponentSpec]) -> bool:
        return any(
            specs[coupling.consumer].checkpoint_every
            for coupling in self._state.couplings.values()
            if coupling.producer == producer and coupling.consumer in specs
        )
