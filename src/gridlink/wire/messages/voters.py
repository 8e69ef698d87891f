"""Who votes in the run's own etcd, and what `gridlink recover` asks when too few do."""

from gridlink.wire.messages.base import Message, Reply
from gridlink.wire.seating import Attendee, Rumour, Seating


class AboutSeats(Message):
    pass


class Seated(AboutSeats):
    """Who the voters are, once they are not just the seeds. It comes before any `FindLeader`."""

    sender: Attendee
    rumours: list[Rumour]
    """The seating that the sender goes by, and any later ones that it has heard of."""


class SeatingDecided(AboutSeats):
    """From a coordinator that has just committed a write."""

    seating: Seating


class GetSeats(AboutSeats):
    """From `recover`. Any broker answers by itself."""

    decided: Seating | None = None
    """One that it is to go by from now on."""


class Seats(Reply):
    seating: Seating
    present: list[Attendee]
    """The broker, and then those that it is connected with."""


class TakenCheckpoints(Message):
    """Comes before `KeptRecords`. Only the coordinator had counted these."""

    taken: list[tuple[str, int, dict[int, int]]]
    """A component, a time, and the lives of all its ranks in a shard that has that on disk."""
