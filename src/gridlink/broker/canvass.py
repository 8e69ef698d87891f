"""Puts a question to several shards' tails, and collects their answers through any failover."""

from collections.abc import Callable, Mapping

from gridlink.broker.context import Line
from gridlink.broker.holding import Holding
from gridlink.wire import messages as m
from gridlink.wire.body import Body, Buffer
from gridlink.wire.report import Failure

Question = type[m.Consult | m.Commission]


class Canvass:
    def __init__(
        self,
        holding: Holding,
        topic: str,
        kind: Question,
        questions: Mapping[str, Body | None],
        done: Callable[[dict[str, Buffer]], None],
        failed: Callable[[Failure], None],
        tile: int = 0,
    ) -> None:
        self._holding, self._topic, self._kind, self._tile = holding, topic, kind, tile
        self.unanswered = dict(questions)
        self._asked: dict[str, Line] = {}
        self._answers: dict[str, Buffer] = {}
        self._done, self._failed = done, failed
        if not questions:
            done({})
        self.review()

    def review(self) -> None:
        holding = self._holding
        for shard, question in self.unanswered.items():
            line = holding.context.line(shard, "tail")
            if line and line != self._asked.get(shard):
                self._asked[shard] = peer, epoch = line
                origin = holding.shard, holding.epoch, self._topic
                peer.send(self._kind(shard, epoch, *origin, self._tile), question)

    def answer(self, advice: m.Advice, body: Body | None) -> None:
        """A shard that was asked twice about one tile may answer again during the next."""
        if advice.origin not in self.unanswered or advice.tile != self._tile:
            return
        if advice.failure:
            self.unanswered.clear()
            return self._failed(advice.failure)
        assert body is not None
        del self.unanswered[advice.origin]
        self._answers[advice.origin] = body.data
        if not self.unanswered:
            answers, self._answers = self._answers, {}
            self._done(dict(sorted(answers.items())))
