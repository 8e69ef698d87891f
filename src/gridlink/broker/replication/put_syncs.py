"""Gets a shard's puts onto both holders' disks when someone asks, at the near holder.

Near has a put only after far has it. So both disks have near's present puts once they have a log
entry that near asks far for now. No put or get waits behind that entry.
"""

from collections.abc import Callable, Iterator, Mapping

from gridlink.broker.epoch import Handlers, ShardEpoch
from gridlink.broker.state.rank_state import OutputState
from gridlink.wire import messages as m
from gridlink.wire.env import Peer

Extents = dict[tuple[str, int, str], int]
"""By component, rank and output, the time after some puts."""


class PutSyncs:
    def __init__(self, epoch: ShardEpoch, take_commits: Callable[[], None]) -> None:
        self._epoch, self._take_commits = epoch, take_commits
        self._saved: Extents = {}
        self._log_index = 0, 0
        """Of the last entry that added to those."""
        self._coming: Extents = {}
        """What is saved once the writes that are under way have ended."""
        self._waiting: list[tuple[Extents, Callable[[], object]]] = []
        self._request: tuple[m.Sync, Extents] | None = None
        """The one that is under way, and what it covers."""
        self._requests = 0
        self._far: Peer | None = None
        self.handlers: Handlers = {m.SyncPuts: self._sync_puts}

    def saved(self, component: str, rank: int, output: str) -> int:
        """The first put that a disk may lack. A synced shard shows no put before both have it."""
        if self._epoch.placement.durable:
            return self._epoch.state.members[component][rank].streams[output].next
        return self._saved.get((component, rank, output), 0) if self._epoch.is_settled else 0

    def after(self, before: Mapping[str, int], then: Callable[[], object]) -> None:
        """Call back once both disks have the puts before these times, by "component.output".

        Only the puts that have been made by now count, so this never waits for a rank.
        """
        self._take_commits()
        wanted = {
            key: min(stream.next, before[name])
            for key, stream in self._streams()
            if (name := f"{key[0]}.{key[2]}") in before
        }
        self._waiting.append((wanted, then))
        self.review()

    def follow(self, entry: m.LogEntry) -> Callable[[], None]:
        """Note what an entry that is being synced covers. Returns the call for when it is safe."""
        covered: Extents = {}
        request = self._request
        is_answer = request is not None and entry.write == request[0]
        if request and is_answer:
            covered = request[1]
        elif isinstance(entry.write, m.Checkpoint) and not entry.write.last:
            covered = self._before_checkpoint(entry.component, entry.rank, entry.write.time)
        _raise(self._coming, covered)

        def safe() -> None:
            if covered:
                _raise(self._saved, covered)
                self._log_index = entry.epoch, entry.number
            if is_answer and self._request is request:
                self._request = None
            self.review()

        return safe

    def review(self) -> None:
        """Answer those whose puts are saved, and ask for a write if the others need one."""
        waiting, self._waiting, is_lacking = self._waiting, [], False
        for wanted, then in waiting:
            if all(time <= self.saved(*key) for key, time in wanted.items()):
                then()
            else:
                self._waiting.append((wanted, then))
                is_lacking |= any(time > self._coming.get(key, 0) for key, time in wanted.items())
        if is_lacking and not self._request and self._epoch.is_settled:
            epoch, self._requests = self._epoch, self._requests + 1
            covered = {key: stream.next for key, stream in self._streams()}
            self._request = m.Sync(epoch.shard, epoch.number, self._requests), covered
            self._send(self._request[0])

    def tick(self) -> None:
        if self._request and self._far is not None and self._far.closed:
            self._send(self._request[0])

    def _send(self, request: m.Sync) -> None:
        self._far = self._epoch.context.peer(self._epoch.partner)
        self._far.send(request)

    def _streams(self) -> Iterator[tuple[tuple[str, int, str], OutputState]]:
        for component, rank, member in self._epoch.state.everyone():
            for output, stream in member.streams.items():
                yield (component, rank, output), stream

    def _before_checkpoint(self, component: str, rank: int, time: int) -> Extents:
        """A rank takes a checkpoint only after its earlier puts, if the run file reads them."""
        state, listed = self._epoch.state, self._epoch.view.spec.components
        return {
            (component, rank, output): min(stream.next, time)
            for output, stream in state.members[component][rank].streams.items()
            if any(state.couplings[key].consumer in listed for key in stream.feeds)
        }

    def _sync_puts(self, peer: Peer, request: m.SyncPuts, _: None) -> None:
        def answer() -> None:
            reached: dict[str, int] = {}
            for key, _ in self._streams():
                if (name := f"{key[0]}.{key[2]}") in request.before:
                    reached[name] = min(self.saved(*key), reached.get(name, m.ANY))
            asked = request.shard, request.epoch, request.number
            peer.send(m.PutsSynced(*asked, reached, self._log_index))

        self.after(request.before, answer)


def _raise(extents: Extents, more: Extents) -> None:
    for key, time in more.items():
        extents[key] = max(time, extents.get(key, 0))
