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
        self._voters: list[str] = []
        """As of when two last voted. In a stall none votes, so only this tells a learner apart."""

    def answer(self, peer: Peer, reply: m.Reply) -> None:
        def send() -> None:
            self._unanswered.pop((peer, reply.ticket), None)
            peer.send(reply)

        self._unanswered[peer, reply.ticket] = None
        self._records.hurry(send)

    def tell_of_stall(self) -> None:
        """Once a second. A rank gives up `lost` after the last notice."""
        if self.has_quorum() and (seconds := self._stall()) > _STALL:
            text = f"the disks of the run's records have taken no write for {seconds:.0f} s."
            for peer, ticket in self._unanswered:
                peer.send(m.Notice(ticket, text, aloud=False))

    def has_quorum(self) -> bool:
        """Records that take no writes have only stalled, for as long as most voters are here."""
        brokers = self._brokers
        seeds = [name for name, record in brokers.known.items() if record.card.seed]
        voting = [n for n in seeds if (each := brokers.named(n)) and each.health.votes is not False]
        if len(voting) >= (needed := min(2, len(seeds))):
            self._voters = voting
        if (seconds := self._stall()) <= _STALL:
            return True
        present = sum(not brokers.missing(name) for name in self._voters)
        return seconds < self._longest and (not self._apart or present >= needed)

    def _stall(self) -> float:
        since = self._records.busy_since
        return 0.0 if since is None else self._now() - since
