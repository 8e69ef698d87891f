"""The coordinator's writes to the store: batched, and acted on only once they are committed."""

from collections.abc import Callable, Iterable
from typing import Any

import msgspec

from gridlink.cluster.store.interface import IN_DOUBT, MAX_WRITES, REPLACING, Store
from gridlink.cluster.store.interface import LEADER as LEADER
from gridlink.cluster.walks import Walk, Walker
from gridlink.wire.env import Env, Timer, gathering_time

_RETRY = 0.1
_ITEMS_AN_ACTION = 4


class WriteBatcher:
    def __init__(
        self,
        env: Env,
        store: Store,
        ballot: bytes,
        values: dict[str, bytes],
        deposed: Callable[[], None],
    ) -> None:
        self._env, self._store, self._ballot = env, store, ballot
        self._deposed: Callable[[], None] | None = deposed
        self.committed = {REPLACING: values[REPLACING]} if values.get(REPLACING) else values
        self.doubted = values if values.get(REPLACING) == IN_DOUBT else {}
        """Records that count only once they have been merged with the brokers' copies."""
        self.publish: Callable[[dict[str, bytes]], Iterable[int]] = lambda _: ()
        """A walk."""
        self.pace = 0.0
        """How long writes are collected, since each batch costs a message to every broker."""
        self._dirty: dict[str, Any] = {}
        self._after: list[Callable[[], None]] = []
        self._urgent: list[Callable[[], None]] = []
        self.busy_since: float | None = None
        """When the batch that is being committed left."""
        self._took = 0.0
        self._walker, self._is_acting = Walker(env), False
        """No batch leaves until the last one has been acted on, so no answer is overtaken."""
        self._alarm, self._gathering = Timer(env, self._commit), Timer(env, self._commit)

    def load(self, prefix: str, kind: type[Any]) -> dict[str, Any]:
        return {
            key.removeprefix(prefix): msgspec.msgpack.decode(value, type=kind)
            for key, value in self.committed.items()
            if key.startswith(prefix)
        }

    def write(self, key: str, record: Any) -> None:
        """The record is encoded when its batch leaves. Bytes are taken as encoded already."""
        self._dirty[key] = record
        self._alarm.set(self.pace)

    def after(self, action: Callable[[], None]) -> None:
        """Act once all that has been written so far is committed."""
        self._after.append(action)
        self._alarm.set(self.pace)

    def hurry(self, action: Callable[[], None]) -> None:
        """As `after`, for what a model waits for: with little pause, and before the broadcast."""
        self._urgent.append(action)
        self._gathering.set(gathering_time(self._took))

    def replace_all(self, records: dict[str, Any]) -> None:
        """And end this term, so that the next one reads them. Half of them count as none."""

        def mark_complete() -> None:
            self.write(REPLACING, b"")
            self.after(lambda: self._deposed() if self._deposed else None)

        def write_all() -> None:
            self._dirty |= records
            self.after(mark_complete)

        self.publish = lambda _: ()
        self.write(REPLACING, b"begun")
        self.after(write_all)

    def end(self) -> None:
        self._deposed = None
        self._alarm.cancel()
        self._gathering.cancel()
        self._walker.end()

    def _commit(self) -> None:
        is_early = self.busy_since is not None or self._gathering.pending or self._is_acting
        if is_early or not (self._dirty or self._after or self._urgent):
            return
        # A batch may take several swaps. The keys that depend on each other go in the first.
        order = sorted(self._dirty, key=lambda key: not key.startswith(("run", "comp", "ranks")))
        batch = {key: _encoded(self._dirty[key]) for key in order}
        after, self._after, self._dirty = self._after, [], {}
        urgent, self._urgent = self._urgent, []
        self.busy_since = began = self._env.now()

        def swap() -> bool:
            parts = (order[at : at + MAX_WRITES] for at in range(0, len(order), MAX_WRITES))
            return all(
                self._store.swap(LEADER, self._ballot, {key: batch[key] for key in part})
                for part in parts
            )

        def attempt() -> None:
            if self._deposed:
                self._env.work("store", swap, swapped, lambda _: self._env.later(_RETRY, attempt))

        def swapped(done: bool) -> None:
            if not self._deposed:
                return
            if not done:
                return self._deposed()
            self.busy_since = None
            self._took = self._env.now() - began if batch else self._took
            self.committed.update(batch)
            self._alarm.set(0 if self._urgent else self.pace)
            for action in urgent:
                action()
            self._walker.add(self._act(batch, after))

        attempt()

    def _act(self, batch: dict[str, bytes], actions: list[Callable[[], None]]) -> Walk[None]:
        """At a large run's start, one batch may answer a hundred thousand ranks."""
        self._is_acting = True
        try:
            yield from self.publish(batch)
            actions.reverse()
            while actions:  # Each is freed as it is done.
                actions.pop()()
                yield _ITEMS_AN_ACTION
        finally:
            self._is_acting = False
        self._alarm.set(self.pace)


def _encoded(record: Any) -> bytes:
    return record if isinstance(record, bytes) else msgspec.msgpack.encode(record)
