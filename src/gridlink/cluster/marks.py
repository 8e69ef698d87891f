"""How far each synced shard has got, as heartbeats say. It outlives the holders' own marks."""

from collections.abc import Mapping

from gridlink.cluster.write_batcher import WriteBatcher
from gridlink.wire.records import Mark

_WRITE_TICKS = 50


class RecordedMarks:
    def __init__(self, records: WriteBatcher) -> None:
        self._records = records
        self.by_shard: dict[str, Mark] = records.load("marks/", dict[str, Mark]).get("all", {})
        self._changed = False

    def hear(self, marks: Mapping[str, Mark]) -> None:
        for shard, mark in marks.items():
            if mark > self.by_shard.get(shard, ()):
                self.by_shard[shard], self._changed = mark, True

    def tick(self, ticks: int) -> None:
        if self._changed and not ticks % _WRITE_TICKS:
            self._changed = False
            self._records.write("marks/all", self.by_shard)
