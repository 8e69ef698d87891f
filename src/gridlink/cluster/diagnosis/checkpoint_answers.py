"""A checkpoint is answered once it is on record. Its rank is told if the run's folder stalls."""

from gridlink.cluster.write_batcher import WriteBatcher
from gridlink.config.spec import RunSpec
from gridlink.wire import messages as m
from gridlink.wire.env import Env, Peer

_STALL = 1.0


class CheckpointAnswers:
    def __init__(self, env: Env, spec: RunSpec, records: WriteBatcher, apart: bool) -> None:
        """Where machines are `apart`, records that take no writes mean that seeds are lost."""
        self._now, self._records = env.now, records
        self._longest = 0 if apart else spec.stalled - spec.lost
        self._unanswered: dict[tuple[Peer, int], None] = {}

    def answer(self, peer: Peer, reply: m.Reply) -> None:
        def send() -> None:
            self._unanswered.pop((peer, reply.ticket), None)
            peer.send(reply)

        self._unanswered[peer, reply.ticket] = None
        self._records.hurry(send)

    def tell_of_stall(self) -> None:
        """Once a second. A rank gives up `lost` after the last notice."""
        since = self._records.busy_since
        if since is not None and _STALL < (seconds := self._now() - since) < self._longest:
            text = f"the disks of the run's records have taken no write for {seconds:.0f} s."
            for peer, ticket in self._unanswered:
                peer.send(m.Notice(ticket, text, aloud=False))
