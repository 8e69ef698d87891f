"""A checkpoint is answered once it is on record. Its rank is told if the records stall."""

from gridlink.cluster.membership import Membership
from gridlink.cluster.write_batcher import WriteBatcher
from gridlink.config.spec import RunSpec
from gridlink.wire import messages as m
from gridlink.wire.env import Env, Peer

_STALL = 1.0


class CheckpointAnswers:
    def __init__(
        self, env: Env, spec: RunSpec, records: WriteBatcher, brokers: Membership, apart: bool
    ) -> None:
        """Where machines are `apart`, the records are on the voters' disks."""
        self._now, self._records, self._brokers, self._apart = env.now, records, brokers, apart
        self._longest = spec.stalled - spec.lost
        self._unanswered: dict[tuple[Peer, int], None] = {}

    def answer(self, peer: Peer, reply: m.Reply) -> None:
        def send() -> None:
            self._unanswered.pop((peer, reply.ticket), None)
            peer.send(reply)

        self._unanswered[peer, reply.ticket] = None
        self._records.hurry(send)

    def tell_of_stall(self) -> None:
        """Once a second. A rank gives up `lost` after the last notice."""
        if (seconds := self._stall()) > _STALL and self.has_quorum():
            text = f"the disks of the run's records have taken no write for {seconds:.0f} s."
            for peer, ticket in self._unanswered:
                peer.send(m.Notice(ticket, text, aloud=False))

    def has_quorum(self) -> bool:
        """Records that take no writes have only stalled, for as long as most voters are here."""
        if (seconds := self._stall()) <= _STALL:
            return True
        voters = [name for name, record in self._brokers.known.items() if record.card.seed]
        present = sum(not self._brokers.missing(name) for name in voters)
        return seconds < self._longest and (not self._apart or present >= min(2, len(voters)))

    def _stall(self) -> float:
        since = self._records.busy_since
        return 0.0 if since is None else self._now() - since
