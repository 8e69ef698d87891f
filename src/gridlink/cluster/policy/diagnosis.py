"""What a survey adds to a crash: where the task had come to, and whether a restart can cure it."""

from collections.abc import Sequence
from typing import NamedTuple

from gridlink.wire.job import TaskKey
from gridlink.wire.status import RankStatus, Status

_INCURABLE = ("Deadlock", "OutOfRange", "ReplayMismatch")


class Diagnosis(NamedTuple):
    error: str
    """The name of the error that it died of, if no restart can cure that."""
    doubtful: bool
    """Whether only its output tells of that error, and its ranks have made later calls."""
    place: str
    """Where the first of its ranks to fail had come to, if the run can say."""
    rank: int
    """That rank."""


def diagnose(
    task: TaskKey, errors: Sequence[tuple[str, int | None]], status: Status | None
) -> Diagnosis:
    """By what its ranks told their brokers as they left, or else by the `errors` in its output.

    A model may log an error, go on, and die of something else.
    """
    (component, own), ranks, checkpoint, place = task, [], 0, ""
    if status:
        ranks = status.ranks_of(component, None if own is None else [own])
        checkpoint = next(c.restart_time for c in status.components if c.name == component)
    first = _first_to_fail(ranks)
    if status:
        # Its first unsaved put would not do, since that stands still all through a replay.
        place = f"{checkpoint} {first.time} {first.inputs}" if first else f"{checkpoint} start"
    found = Diagnosis("", False, place, first.rank if first else own or 0)
    partings = {rank.parting for rank in ranks if rank.state != "absent"}
    if told := partings.intersection(_INCURABLE):
        return found._replace(error=max(told))
    ahead = [(name, time) for name, time in errors if time is None or time >= checkpoint]
    if not ahead or (own is not None and any(partings)):
        return found
    name, time = ahead[-1]
    reached = min((rank.time or 0 for rank in ranks), default=0)
    return found._replace(error=name, doubtful=time is not None and reached > time)


def _first_to_fail(ranks: list[RankStatus]) -> RankStatus | None:
    joined = (rank for rank in ranks if not (rank.replaced or rank.state == "absent"))
    return max(joined, key=lambda rank: (rank.state != "closed", rank.away), default=None)
