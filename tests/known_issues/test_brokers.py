"""Open bugs by which a sound broker is given up."""

import time

from gridlink.broker.state.blob import Blob, MemoryBudget
from gridlink.broker.state.rank_state import OutputState, RankState, Retention
from gridlink.broker.state.shard_state import ShardState, freeze
from tests.known_issues.verdict import open_bug, promised


@open_bug("storage/05")
def test_a_large_shard_is_encoded_before_its_broker_is_suspected():
    """A holder does that in one turn, and is suspected after a second without a heartbeat."""
    memory, state = MemoryBudget(1 << 40), ShardState(1)
    pieces = {t: Blob(memory, t.to_bytes(16), 100) for t in range(3_000_000)}
    stream = OutputState(1, feeds={"air.sea": Retention(0, pieces)})
    state.members["ocean"] = {0: RankState(pieces[0], {"out": stream}, {}, False)}
    began = time.thread_time()
    freeze(state)
    seconds = time.thread_time() - began
    promised(seconds < 1, f"it took {seconds:.1f} s")
