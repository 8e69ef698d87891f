"""A shard's next holder fetches its blobs while the present epoch still takes puts.

Blobs never change, and are named by their digests. So these only spare the next epoch's transfer
some work: the state that it thaws decides which of them are kept.
"""

from gridlink.broker.context import Context
from gridlink.broker.state.blob import Blob
from gridlink.broker.storage.shard_store import SPILL_AT
from gridlink.cluster import backlogs
from gridlink.wire import messages as m
from gridlink.wire.body import Body

_WINDOW = 8 << 20
_ROUNDS = 3
"""Each fetches what was put during the last."""


class CopyAhead:
    def __init__(self, context: Context, order: m.CopyAhead) -> None:
        self._context, self.order = context, order
        self.blobs: dict[bytes, Blob] = {}
        self.peer = context.env.dial(order.source.address)
        """Its own, so that no bundle waits behind the blobs."""
        self._lacking: list[tuple[bytes, int]] = []
        self._window: set[bytes] = set()
        self._rounds = 0
        self._next_window()

    def receive(self, message: m.ForShard, body: Body | None) -> None:
        if isinstance(message, m.BlobList):
            sizes = message.sizes
            self.blobs = {digest: blob for digest, blob in self.blobs.items() if digest in sizes}
            self._lacking = [each for each in sizes.items() if each[0] not in self.blobs]
            if sum(size for _, size in self._lacking) < backlogs.LARGE / 8:
                return self.peer.close()
        elif isinstance(message, m.BlobData) and message.digest in self._window:
            self._window.remove(message.digest)
            if body and body.digest == message.digest:
                self.blobs[message.digest] = Blob.of(self._context.memory, body)
        if not self._window:
            self._next_window()

    def closed(self) -> None:
        """It has all that it is going to get."""
        self._context.tell(m.CopiedAhead(self.order.shard, self.order.epoch))

    def _next_window(self) -> None:
        shard, epoch, memory = self.order.shard, self.order.epoch, self._context.memory
        size = 0
        while self._lacking and size < _WINDOW:
            digest, more = self._lacking.pop()
            self._window.add(digest)
            size += more
        if memory.used + size > SPILL_AT * memory.budget:
            self.peer.close()
        elif self._window:
            self.peer.send(m.GetBlobs(shard, epoch, sorted(self._window)))
        elif self._rounds < _ROUNDS:
            self._rounds += 1
            self.peer.send(m.ListBlobs(shard, epoch))
        else:
            self.peer.close()
