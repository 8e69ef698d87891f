"""Which three brokers vote in the run's own etcd, and so may be the coordinator.

There are three seats, and at first the seeds have them. Brokers pass the seating on to each other,
since they need it to find the store.
"""

from collections.abc import Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from gridlink.wire.identity import Identity
from gridlink.wire.status import SEEDS


class Voter(Struct, frozen=True):
    """A broker that can run a member of etcd."""

    disk: str
    """Random, and kept in its data folder. A broker with an empty one is another voter."""
    name: str
    seed: int | None
    """Its place in `--seeds`, if it has one."""
    address: str = ""
    """The broker's. It is empty until that has been heard of in this job."""
    port: int = 0
    """The member's."""
    life: int = 0
    """Counts its broker's starts."""


class Seating(Struct, frozen=True):
    number: int = 0
    """Rises whenever a seat changes hands."""
    voters: tuple[Voter | None, ...] = (None,) * SEEDS
    """None is for the seed in that place, whatever its disk."""
    run: str = ""
    """Empty if the run had no identity yet."""
    since: tuple[int, ...] = (0,) * SEEDS
    """For each seat, the number of the seating in which it was last given."""

    @property
    def key(self) -> str:
        """It is part of the members' certificate, so those of two seatings never meet."""
        disks = (voter.disk if voter else "seed" for voter in self.voters)
        return f" {self.number} {' '.join(disks)}" if self.number else ""

    @property
    def order(self) -> tuple[int, str]:
        return self.number, self.key

    def seat_of(self, voter: Voter) -> int | None:
        disks = [each and each.disk for each in self.voters]
        if voter.disk in disks:
            return disks.index(voter.disk)
        return voter.seed if voter.seed is not None and not disks[voter.seed] else None

    def names(self, voter: Voter) -> bool:
        return any(each and each.disk == voter.disk for each in self.voters)

    def tenure(self, voter: Voter) -> tuple[int, int] | None:
        """Its seat, and when it was given that. A member's disk lasts for one tenure."""
        seat = self.seat_of(voter)
        return None if seat is None else (seat, self.since[seat])

    def giving(self, seats: Mapping[int, Voter | None], run: str) -> "Seating":
        voters = tuple(seats.get(seat, old) for seat, old in enumerate(self.voters))
        since = tuple(self.number + 1 if seat in seats else n for seat, n in enumerate(self.since))
        return Seating(self.number + 1, voters, run, since)

    def informed(self, news: Sequence[Voter | None]) -> "Seating":
        """With the latest address of each voter."""
        known = sorted(filter(None, (*news, *self.voters)), key=lambda voter: voter.life)
        latest = {voter.disk: voter for voter in known}
        return replace(self, voters=tuple(each and latest[each.disk] for each in self.voters))

    def for_storing(self) -> "Seating":
        """In the next job, or in a copy of the run, an address would be some other broker's."""
        voters = (each and Voter(each.disk, each.name, each.seed) for each in self.voters)
        return replace(self, voters=tuple(voters))


class Rumour(Struct, frozen=True):
    seating: Seating
    run: Identity
    """That of the last broker to pass it on whose disk has one."""
    origin: str
    """The data folder that it came from, in a user's words."""


class Restore(Struct, frozen=True):
    """The last time that the run was put back from a backup, as `adopt --restored` has marked it.

    Voters of two restores never meet, and do not believe each other's news of the seats.
    """

    count: int = 0
    """One more than the backup had, so that its voters agree on it with no word between them."""
    marks: dict[str, str] = {}
    """By broker, a random mark. These tell apart two restores of one backup."""

    def is_same_as(self, other: "Restore") -> bool:
        agree = all(other.marks.get(name, mark) == mark for name, mark in self.marks.items())
        return self.count == other.count and agree


class Attendee(Struct, frozen=True):
    """A running broker, as others know it without a coordinator."""

    voter: Voter
    identity: Identity
    has_records: bool
    """Whether it has a seat, and a member's disk."""
    restore: Restore = Restore()
    is_just_restored: bool = False
    """It has been marked as restored, and its voters have had no quorum since."""
    votes: bool = False
    """Whether its member is part of a quorum. It says so only in a run that has been restored."""
