"""Which seats `gridlink recover` may give to the seeds. No I/O.

A voter that is silent may be going on behind a partition. It counts as lost only once the operator
has started a broker in its place, with another disk.
"""

from collections.abc import Collection

from gridlink.errors import ConfigError
from gridlink.wire.seating import Attendee, Seating, Voter


def heirs(
    seating: Seating, present: list[Attendee], here: Collection[str]
) -> dict[int, Voter | None]:
    """By seat. Raises `ConfigError` unless the brokers `here` could then recover the run."""
    if not seating.number:
        return {}
    seated = {seating.seat_of(each.voter) for each in present}
    survivors = with_records(seating, present)
    vacant = {seat: old for seat, old in enumerate(seating.voters) if seat not in seated}
    if len(survivors) > 1 or not vacant:
        return {}
    if survivors.difference(here):
        raise ConfigError(f"the voter {min(survivors)} has kept its disk. Recover there")
    voters = [each.voter for each in present]
    free = {
        each.seed: each for each in voters if each.seed is not None and not seating.tenure(each)
    }
    given: dict[int, Voter | None] = {}
    for seat, old in sorted(vacant.items(), key=lambda each: each[0] not in free):
        if old and not any(_succeeds(each, old) for each in voters):
            raise ConfigError(
                f"the voter {old.name} does not answer, and may only be cut off. Start it, or if "
                f"it is lost, start a broker with --name {old.name} and an empty folder"
            )
        if not free or (old is None and not any(each.seed == seat for each in voters)):
            raise ConfigError("a seed does not answer. Start all three, if need be with no disk")
        heir = free.pop(seat if seat in free else min(free))
        given[seat] = None if heir.seed == seat else heir
    return given


def with_records(seating: Seating, present: list[Attendee]) -> set[str]:
    return {each.voter.name for each in present if each.has_records and seating.tenure(each.voter)}


def _succeeds(new: Voter, old: Voter) -> bool:
    """Whether it has its name, or the address that it had in this job."""
    return new.name == old.name or (bool(old.address) and new.address == old.address)
