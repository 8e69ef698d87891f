"""Which reads a consumer without checkpoints is done with, before an edit and after it."""

from collections.abc import Collection

from gridlink.broker.state.rank_state import RankState
from gridlink.config.coupling import Coupling
from gridlink.config.edits.effects import has_same_times, is_same_input
from gridlink.config.times.periods import due_times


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
) -> None:
    """Tell the `earlier` ranks of the reads that the `later` have made of puts before the cut."""

    def as_before(read: int) -> int:
        forgotten = old.first_after(cut)
        if is_same_input(old, new) and has_same_times(old, new):
            return min(read, forgotten)
        unhad = new.puts_in(read - new.input.every)[1] + 1 if read > new.first else new.input.unhad
        reads = due_times(every, min(each.cursors[old.name].kept for each in earlier), forgotten)
        return next((t for t in reads if old.puts_in(t)[0] >= (unhad or 0)), forgotten)

    every, cursors = old.input.every, [each.cursors[new.name] for each in later]
    done = as_before(min(unfinished(each, new.name) for each in later))
    unread = as_before(min(each.next_read for each in cursors))
    offered = as_before(max(max(each.offered, each.unread) for each in cursors))
    for member in earlier:
        member.end_job()
        (cursor := member.cursors[old.name]).skip_to(done)
        if unread > done:
            cursor.passed(done + every, notes=False)
            cursor.returned(done + every)
        if offered > old.first:
            cursor.offer(offered - every, 0)
