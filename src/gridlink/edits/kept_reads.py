"""Checks that the cells which were kept suffice for the reads that are still to be made.

A producer rank keeps a step only for the ranks that need it, or for a cut.
"""

from collections.abc import Iterable
from contextlib import suppress
from itertools import pairwise

import numpy as np
from msgspec.structs import replace

from gridlink.broker.state import cuts
from gridlink.broker.state.rank_state import Retention
from gridlink.config.coupling import Coupling
from gridlink.config.cuts import cut_period
from gridlink.config.times.periods import due_times
from gridlink.config.versions import explicit_fields
from gridlink.edits.level import Level, uneven
from gridlink.edits.plans import last_ranks, planned, planned_needs
from gridlink.edits.progress import next_put
from gridlink.errors import ConfigError
from gridlink.plan.cell_query import CellIndex, Query
from gridlink.plan.succession import needs_in, reads_other_cells
from gridlink.wire.carryover import KeptFeed


def kept_feed(level: Level, old: Coupling, new: Coupling, reweighted: bool) -> KeptFeed:
    """With no steps yet. Raises `ConfigError`. `reweighted`, the saved steps may need other cells.

    It brings the feeds of the producer's ranks to their common step, in the open states.
    """
    unput, reads = level.puts[old.producer][old.input.output], level.reads[old.key]
    unsaved, feeds = old.first_from(unput), _at_common_step(level, old, unput)
    if new.checkpoint_every and not old.checkpoint_every:
        _copy_for_a_restart(old, new, feeds.values(), level.time, unput)
    whole = {rank: min(max(f.floor, f.whole_from), unsaved) for rank, f in feeds.items()}
    whole_from = max(whole.values(), default=0)
    floors = {rank: feed.floor for rank, feed in feeds.items()}
    is_even = max(floors.values(), default=0) <= reads.oldest
    needed = {*feeds}
    if not is_even:
        needs, ahead = level.needs(old), level.ahead.get(old.key, set())
        needed &= {source for rank in needs.keys() - ahead for source in needs[rank]}
    floor = max((floors[rank] for rank in needed), default=max(whole_from, reads.oldest))
    if needed and min(floors[rank] for rank in needed) <= reads.unfinished < floor:
        raise uneven(
            f'only some ranks of {old.consumer} are done with "{old.name}" at t={reads.unfinished}'
        )
    if level.moves(old.consumer) and level.pins_cells(old, whole_from):
        _require(level, old, whole_from)
    if reweighted and floor < whole_from:
        is_harmless = reads.unfinished < whole_from and _has_its_cells(level, old, new, whole)
        floor = floor if is_harmless else _require(level, old, whole_from)
    floor = max(floor, _require(level, old, _first_with_budget(level, old, new, unsaved)))
    kept = KeptFeed(floor, whole_from=whole_from)
    if _gains_readers(level, old, new, floor, bool(needed), reweighted):
        kept.reach_back(old, reads.oldest, unput)  # With their old fields, those need no cell.
    for put in sorted({put for feed in feeds.values() for put in feed.cuts}):
        copies = {rank: feed.cuts[put] for rank, feed in feeds.items() if put in feed.cuts}
        first = max(copy.floor for copy in copies.values())
        partial = len(copies) < len(feeds) or any(copy.partial for copy in copies.values())
        serves = len(copies) == len(feeds) or feeds.keys() & level.needed([old]) <= copies.keys()
        is_spoilt = first < floor and ((reweighted and partial) or _new_budget(old, new))
        if level.time <= put <= unput and serves and not is_spoilt:
            kept.cuts[put] = KeptFeed(first, partial=partial)
    return kept


def _at_common_step(level: Level, coupling: Coupling, unput: int) -> dict[int, Retention]:
    """Those of the ranks with cells. At a cut, even one that nobody reads has its steps."""
    found, cut, key = {}, level.time, coupling.key
    cells = last_ranks(level.stored_run, coupling.producer)
    for rank, member in level.stored_run.ranks(coupling.producer).items():
        stream = member.streams[coupling.input.output]
        feed, put = stream.feeds[key], cuts.first_put(coupling, cut)
        copy = cuts.at_cut(feed, coupling, cut) if put <= stream.next else None
        if copy:  # A feed that an earlier release wrote may itself serve.
            feed.cuts.setdefault(put, copy)
        if copy and put == unput and (copy.floor < feed.floor or stream.next > unput):
            stream.feeds[key] = cuts.rewound(feed, coupling, cut)
        elif stream.next != unput:
            stream.feeds[key] = Retention(coupling.first_from(unput))
        grid = cells[rank].grids.get(coupling.output.grid)
        if grid and len(cells[rank].rows(coupling.output.grid, True)):
            found[rank] = stream.feeds[key]
    return found


def _copy_for_a_restart(
    old: Coupling, new: Coupling, feeds: Iterable[Retention], cut: int, unput: int
) -> None:
    """With checkpoints, a rewind repeats reads whose puts it keeps, so the cut needs those too."""
    read = replace(old.input, repeats_from=new.input.repeats_from)
    repeating = replace(old, input=read, checkpoint_every=new.checkpoint_every)
    for feed in feeds if cuts.first_put(old, cut) == unput else ():
        feed.cuts.pop(unput, None)
        if copy := cuts.at_cut(feed, repeating, cut):
            feed.cuts[unput] = copy


def _require(level: Level, old: Coupling, first: int) -> int:
    """The edit can serve only the reads from the `first` on."""
    if (wanted := level.reads[old.key].unfinished) < first:
        raise ConfigError(
            f"{old.consumer} may still get {old.key} at t={wanted}, and this edit needs values of "
            f"{old.producer} that were not kept for that read. Add the edited input under a new "
            "name, or first let a job end with that read. At a cut, a consumer with checkpoints "
            "has every cell."
        )
    return first


def _has_its_cells(level: Level, old: Coupling, new: Coupling, whole: dict[int, int]) -> bool:
    """Whether the saved steps, with the fields that they have, need no cell that is gone."""
    stored_run, wanted = level.stored_run, level.reads[old.key].unfinished
    sources, targets = (last_ranks(stored_run, name) for name in (old.producer, old.consumer))
    starts = {old.window(t)[0] for t in due_times(old.input.every, wanted, max(whole.values()))}
    versions = {repr(each.input): each for each in map(new.beginning_at, starts)}.values()
    with suppress(ConfigError):
        if sources and targets:
            plans = [next(planned(stored_run, each, sources, [targets])) for each in versions]
            needs = (own for each in plans for own in needs_in(each.tables.values()).values())
            if all(whole[rank] <= wanted for rank in set().union(*needs)):
                return True
            were = map(stored_run.schedule, stored := stored_run.plans(old).values())
            had = were if stored else planned(stored_run, old, sources, [targets])
            return not reads_other_cells(had, plans)
    return False


def _new_budget(old: Coupling, new: Coupling) -> bool:
    return isinstance(new.input.budget, str) and new.input.budget != old.input.budget


def _first_with_budget(level: Level, old: Coupling, new: Coupling, unsaved: int) -> int:
    """A budget over a fraction is of the product with it, which a window adds up put by put.

    A step that was saved before its output had that fraction no longer has its digest.
    """
    if not _new_budget(old, new):
        return 0
    if new.reduced or new.input.budget not in old.output.fields:
        return unsaved
    streams = [m.streams[old.input.output] for m in level.stored_run.ranks(old.producer).values()]
    altered = (
        read + old.input.every
        for stream in streams
        for read, piece in stream.feeds[old.key].reads.items()
        if stream.compare(old.window(read)[1], piece.digest) != "same"
    )
    return max(altered, default=0)


def _gains_readers(
    level: Level, old: Coupling, new: Coupling, floor: int, is_read: bool, reweighted: bool
) -> bool:
    """Whether the edit gives sources to ranks that had none, and are behind the `floor`.

    They must be level with the others. If there are none, they must not be behind the producer.
    """
    stored_run, unread = level.stored_run, level.reads[old.key].next
    own = {rank: at[1] for rank, at in level.idle.get(old.key, {}).items()}
    ranks = {r: t for r in stored_run.ranks(old.consumer) if (t := own.get(r, unread)) < floor}
    gaining: set[int] = set()
    if ranks and (reweighted or explicit_fields(new.input) != explicit_fields(old.input)):
        sources, targets = (last_ranks(stored_run, name) for name in (old.producer, old.consumer))
        with suppress(ConfigError):
            gaining = ranks.keys() & dict(planned_needs(stored_run, new, sources, [targets]))
    is_late = is_read or unread < level.puts[old.producer][old.input.output]
    if behind := [rank for rank in gaining if is_late or ranks[rank] != unread]:
        raise uneven(
            f"this edit gives sources to rank {min(behind)} of {new.consumer}, which is behind in "
            f'"{new.name}"'
        )
    return bool(gaining)


def refuse_narrower_map(level: Level, old: Coupling, new: Coupling, remasks: bool) -> None:
    """A map that was made for the producer's next mask would drop cells of its saved steps."""
    from gridlink.regrid import mapfile

    unput, grid = level.puts[old.producer][old.input.output], old.output.grid
    reads = due_times(old.input.every, level.reads[old.key].unfinished, old.first_from(unput))
    owed = {old.seam_of(t): t for t in reads if old.puts_in(t)[0] < unput}
    ranks = last_ranks(level.stored_run, old.producer)
    for seam, read in owed.items() if ranks else ():
        wet = CellIndex(grid, ranks, old.key, seam).answer(Query()).cells
        if not remasks:
            wet = wet.take(~np.isin(wet.index, CellIndex(grid, ranks).answer(Query()).cells.index))
        is_narrow = len(wet) and mapfile.masks_any_source(new.input.weights, wet)
        if is_narrow and (seam or _drops_sources(level, old, new)):
            raise ConfigError(
                f"the new map of {new.key} leaves out cells that {old.producer} has put for the "
                f"read at t={read}. Make the map with the cells of both masks, or give the edited "
                "input a new name."
            )


def _drops_sources(level: Level, old: Coupling, new: Coupling) -> bool:
    """The old map may have left out the same cells, as one to a region does."""
    stored_run = level.stored_run
    if not (stored := stored_run.plans(old).values()):
        return True
    sources, targets = (last_ranks(stored_run, name) for name in (old.producer, old.consumer))
    plans = planned(stored_run, new, sources, [targets])
    return reads_other_cells(plans, map(stored_run.schedule, stored))


def may_reopen(level: Level, new: Coupling) -> bool:
    """Whether a later rewind may go back into a window whose puts are all saved."""
    last = next_put(level, new.producer, new.input.output) - new.output.every
    return new.spans and bool(cut_period(level.run)) and last >= level.time


def seams(
    level: Level, new: Coupling, kept: KeptFeed, origins: dict[int, int] | None, remasks: bool
) -> list[int]:
    """For `InputSpec.seams`. The first also serves a rank with no sources that is far behind."""
    old, every = level.inputs[new.key], new.input.every
    unput = next_put(level, new.producer, new.input.output)
    unsaved, unended = new.first_from(unput), new.round_up(unput + new.input.lag)
    if origins is None:
        oldest = level.reads[new.key].oldest
        if remasks:  # A mean that nobody read may gain cells that somebody does.
            kept.reach_back(old, max(oldest, unended), unput)
        oldest = min([oldest, *(at[0] for at in level.idle.get(new.key, {}).values())])
        first = min(kept.floor, max(oldest, unended - every))
        origins = {t: t for t in due_times(every, first, unsaved) if new.puts_in(t)[0] < unput}
    kinds = {read: (old.seam_of(origin), read >= unended) for read, origin in origins.items()}
    reads = [read for read in sorted(kinds) if remasks or kinds[read][0]]
    lasts = [read for read, then in pairwise(reads) if kinds[read] != kinds[then]] + reads[-1:]
    return [read + every for read in lasts]
