"""Which reads a consumer without checkpoints is done with, before an edit and after it."""

from collections.abc import Collection
from typing import Literal

from gridlink.broker.state.rank_state import RankState
from gridlink.config.coupling import Coupling
from gridlink.config.edits.effects import has_same_times, is_same_input
from gridlink.config.times.periods import due_times

Had = Literal["yes", "perhaps", "no"]
"""Whether the saved part of an open window has been read, in a shorter window of other times."""


def unfinished(member: RankState, input: str) -> int:
    """The first read that the rank may not be done with. It may have died just after its get."""
    cursor = member.cursors[input]
    return cursor.unread if member.closed else max(cursor.kept, min(cursor.finished, cursor.unread))


def pass_back(
    old: Coupling,
    earlier: Collection[RankState],
    new: Coupling,
    later: Collection[RankState],
    cut: int,
) -> Had:
    """Tell the `earlier` ranks of the reads that the `later` have made of puts before the cut."""

    def unhad(read: int) -> int:
        has_read = read > new.first
        return new.puts_in(read - new.input.every)[1] + 1 if has_read else new.input.unhad or 0

    def as_before(read: int) -> int:
        if is_same_input(old, new) and has_same_times(old, new):
            return min(read, forgotten)
        kept = min((each.cursors[old.name].kept for each in earlier), default=forgotten)
        reads = due_times(every, kept, forgotten)
        return next((t for t in reads if old.puts_in(t)[0] >= unhad(read)), forgotten)

    every, cursors = old.input.every, [each.cursors[new.name] for each in later]
    forgotten = old.first_after(cut)
    reads = (
        min(unfinished(each, new.name) for each in later),
        min(each.next_read for each in cursors),
        max(max(each.offered, each.unread) for each in cursors),
    )
    done, unread, offered = map(as_before, reads)
    for member in earlier:
        member.end_job()
        cursor = member.cursors[old.name]
        if unfinished(member, old.name) < done:
            cursor.keep_from(done)
        if unread > done:
            cursor.passed(done + every, notes=False)
            cursor.returned(done + every)
        if offered > old.first:
            cursor.offer(offered - every, 0)
    if not old.reduced or (begun := old.puts_in(forgotten)[0]) >= min(cut, unhad(reads[2])):
        return "no"
    return "yes" if begun < unhad(reads[0]) else "perhaps"
