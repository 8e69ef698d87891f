"""Asks several shards' near holders, and collects their answers through any failover."""

from collections.abc import Callable, Mapping

from gridlink.broker.context import ShardEndpoint
from gridlink.broker.epoch import ShardEpoch
from gridlink.wire import messages as m
from gridlink.wire.body import Body, Buffer
from gridlink.wire.report import Failure

Question = type[m.QueryCells | m.QueryKept | m.QueryColumns | m.AssignCells]
ASKED_A_TURN = 64
"""Each may need a new connection, and a broker whose turn is long passes for dead."""
_NEXT_TURN = 0.001


class ScatterGather:
    def __init__(
        self,
        epoch: ShardEpoch,
        topic: str,
        kind: Question,
        questions: Mapping[str, Body | None],
        done: Callable[[dict[str, Buffer]], None],
        failed: Callable[[Failure], None],
        tile: int = 0,
    ) -> None:
        self._epoch, self._topic, self._kind, self._tile = epoch, topic, kind, tile
        self.unanswered = dict(questions)
        self._asked: dict[str, ShardEndpoint] = {}
        self._answers: dict[str, Buffer] = {}
        self._done, self._failed = done, failed
        if not questions:
            done({})
        self.review()

    def review(self) -> None:
        epoch, count = self._epoch, 0
        for shard, question in self.unanswered.items():
            if count == ASKED_A_TURN:
                return None if epoch.sealed else epoch.env.later(_NEXT_TURN, self.review)
            endpoint = epoch.context.endpoint(shard, "near")
            if endpoint and endpoint != self._asked.get(shard):
                self._asked[shard] = peer, number = endpoint
                count += 1
                origin = epoch.shard, epoch.number, self._topic
                peer.send(self._kind(shard, number, *origin, self._tile), question)

    def answer(self, reply: m.QueryReply, body: Body | None) -> None:
        """A shard that was asked twice about one tile may answer again during the next."""
        if reply.origin not in self.unanswered or reply.tile != self._tile:
            return
        if reply.failure:
            self.unanswered.clear()
            return self._failed(reply.failure)
        assert body is not None
        del self.unanswered[reply.origin]
        self._answers[reply.origin] = body.data
        if not self.unanswered:
            answers, self._answers = self._answers, {}
            self._done(dict(sorted(answers.items())))
