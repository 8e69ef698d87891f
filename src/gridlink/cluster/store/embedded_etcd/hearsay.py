"""Which seating a broker goes by. No I/O.

Only the store's word, or `recover`'s, is sure. What brokers pass on is needed to find the store,
but may come from another run's disk, or from a job that a restored backup has undone. So it is
always used for addresses, but a voter with records yields to it only for want of a quorum.

One whose seat would stay never does. A newcomer votes only once both that stay have the new seating
on disk. So either it has no vote to offer, or this disk has been restored from before the move.
Nor does one that would have no seat: it could help no quorum, and a restore may need its disk.

So, too, only one voter of a seating can have missed its end, and one more may have an old disk. If
all three still have it, the run has been restored, and a later seating is of a job that was undone.
"""

from collections import defaultdict
from collections.abc import Iterable

from msgspec.structs import replace

from gridlink.wire.identity import Identity
from gridlink.wire.seating import Attendee, Rumour, Seating, Voter
from gridlink.wire.status import SEEDS

PATIENCE = 20.0
"""Seconds in which two voters' members get a quorum, though they first wait for the third."""
_MOST_RUMOURS = 4


class Hearsay:
    def __init__(self, stored: Seating, origin: str, voted_since: int = 0) -> None:
        """If the broker starts with a member's disk, `voted_since` is the start of its tenure."""
        self.own = Rumour(stored, Identity(stored.run), origin)
        """The seating that it goes by, and whose word that is."""
        self.firm = stored
        """The one to keep for later jobs."""
        self.withstood = ""
        """The origin of the last seating that it did not yield to, though it had no quorum."""
        self._later: dict[str, Rumour] = {}
        """By key, like the next two."""
        self._heard_at: dict[str, float] = {}
        self._disproved: set[str] = set()
        self._is_decided = False
        self._voted_since = voted_since
        self._behind: dict[str, dict[str, str]] = defaultdict(dict)
        """By key, the disks and names of the voters that came with a seating from before that."""

    @property
    def restored(self) -> list[str]:
        """The three voters of a backup, if this one has helped to go on from a later job."""
        has_gone_on = self._is_decided and self.own.seating.number >= self._voted_since
        whole = (voters for voters in self._behind.values() if len(voters) >= SEEDS)
        return sorted(next(whole, {}).values()) if has_gone_on else []

    def rumours(self, run: Identity) -> list[Rumour]:
        """To pass on, its own first. A disk of a run vouches for them as that run's."""
        rumours = [self.own, *self._later.values()]
        return [replace(each, run=run) if run.lineage else each for each in rumours]

    @property
    def latest(self) -> Rumour:
        open_ = (each for key, each in self._later.items() if key not in self._disproved)
        return max((self.own, *open_), key=lambda each: each.seating.order)

    def hear(self, rumours: list[Rumour], sender: Attendee, me: Attendee, now: float) -> None:
        ours = [each for each in rumours if is_kin(me.identity, each.run)]
        if ours and sender.has_records and rumours[0].seating.number < self._voted_since:
            self._behind[rumours[0].seating.key][sender.voter.disk] = sender.voter.name
        for rumour in ours:
            if rumour.seating.order > self.own.seating.order:
                self._later.setdefault(rumour.seating.key, rumour)
                self._heard_at.setdefault(rumour.seating.key, now)
        self._later = dict([*self._later.items()][-_MOST_RUMOURS:])
        self.inform(voter for each in ours for voter in each.seating.voters)
        old, new = self.own.seating, self.latest.seating
        if ours and rumours[0].seating.key == new.key != old.key:
            tenures = [(old.tenure(each.voter), new.tenure(each.voter)) for each in (me, sender)]
            if sender.has_records and all(was and was == stays for was, stays in tenures):
                self._adopt(self.latest, firmly=True)  # A fellow voter has been convinced.

    def review(self, me: Attendee, votes: bool, now: float) -> None:
        self._later = {k: each for k, each in self._later.items() if is_kin(me.identity, each.run)}
        old, new = self.own.seating, self.latest.seating
        if new.key == old.key or not (old.tenure(me.voter) or new.tenure(me.voter)):
            return
        if not (me.identity.lineage and me.has_records):
            self._adopt(self.latest, firmly=new.names(me.voter) or bool(me.identity.lineage))
        elif now - self._heard_at[new.key] >= PATIENCE and votes:
            self._disproved.add(new.key)
        elif now - self._heard_at[new.key] >= PATIENCE:
            if new.tenure(me.voter) not in (None, old.tenure(me.voter)):
                self._adopt(self.latest, firmly=True)
            else:
                self.withstood = self.latest.origin

    def obey(self, decided: Seating, votes: bool) -> None:
        """An earlier seating undoes hearsay. Against anything better it has only come late."""
        if decided.number < self.own.seating.number and (votes or self._is_decided):
            return
        self._is_decided = True
        self._disproved |= {self.own.seating.key, *self._later}
        self._adopt(replace(self.own, seating=decided, run=Identity(decided.run)), firmly=True)

    def inform(self, voters: Iterable[Voter | None]) -> None:
        news = list(voters)
        self.own = replace(self.own, seating=self.own.seating.informed(news))
        for key, each in self._later.items():
            self._later[key] = replace(each, seating=each.seating.informed(news))

    def _adopt(self, rumour: Rumour, firmly: bool) -> None:
        known = [voter for each in self.rumours(Identity()) for voter in each.seating.voters]
        self.own, order = rumour, rumour.seating.order
        self._later = {key: each for key, each in self._later.items() if each.seating.order > order}
        self.inform(known)
        if firmly:
            self.firm = rumour.seating.for_storing()


def is_kin(own: Identity, speaker: Identity) -> bool:
    """An unused disk is any run's. A copy that has yet to start does not heed its original."""
    return speaker.run == own.run if own.run else {*own.lineage} <= {*speaker.copy_of}
