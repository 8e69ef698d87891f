"""A carryover of 0.4.0 has only the cells that its weights needed, and no plan to go on with.

A rank that took one filled the other cells in as invalid, and kept no note of which those were.
"""

from collections.abc import Iterable, Iterator
from contextlib import suppress

import numpy as np

from gridlink.broker.state.rank_state import OutputState
from gridlink.config.coupling import Coupling, couplings
from gridlink.config.edits.effects import is_same_input, with_settings
from gridlink.config.edits.late_declarations import with_gains
from gridlink.config.spec import RunSpec
from gridlink.edits.plans import carried_ranks, goes_by_one, planned, planned_needs
from gridlink.errors import ConfigError, DataLost
from gridlink.folder import locks
from gridlink.folder.made_reads import unfinished
from gridlink.folder.stored_run import StoredRun
from gridlink.plan.succession import reads_other_cells
from gridlink.regrid.blocks import columns, steps_of
from gridlink.wire.folder import RunFolder
from gridlink.wire.messages import ANY


def refuse_lacking_cells(run: RunSpec, folder: RunFolder) -> None:
    """Raises `ConfigError` unless today's weights find all their cells in such carryovers."""
    if locks.running(folder):
        return
    stored_run, now = StoredRun(folder), couplings(run.components)
    gained = couplings(with_gains(with_settings(stored_run.view.spec, run), run).components)
    for key, coupling in gained.items():
        if key in now and _may_lack_cells(stored_run, coupling, now[key]):
            raise ConfigError(
                f"Gridlink 0.4.0 edited the run in {folder.path}, and kept the saved steps of "
                f"{key} only for its own weights, which are wrong in some cells. Run one more job "
                "with 0.4.0, in which every rank gets that input, or give the input a new name."
            )


def note_filled_in(stored_run: StoredRun, coupling: Coupling) -> None:
    """In the open states, as an edit by this release would have."""
    if stored_run.view.components[coupling.consumer].was_edited_earlier(coupling.name):
        feeds, has_joined = stored_run.feeds(coupling), stored_run.has_joined(coupling.producer)
        lacking = (_last_filled_in if has_joined else _last_lacking)(stored_run, coupling)
        for rank, read in lacking.items():
            feed = feeds[rank]
            feed.whole_from = max(feed.whole_from, read + coupling.input.every)


def refuse_other_cells(stored_run: StoredRun, old: Coupling, today: Iterable[Coupling]) -> None:
    """For an edit or a gain, after which the input could not go by the plan of 0.4.0.

    It is planned as the first of `today` that can be. The states are open.
    """
    record = stored_run.view.components[old.consumer]
    if not (record.was_edited_earlier(old.name) and goes_by_one(stored_run, old)):
        return
    producers, consumers = stored_run.members(old.producer), stored_run.members(old.consumer)
    doubted = max(_last_filled_in(stored_run, old).values(), default=-1)
    if all(doubted < _first_wanted(stored_run, old, rank) for rank in consumers):
        return
    sources, shards = stored_run.registrations(producers), stored_run.states.values()
    for coupling in today:
        with suppress(ConfigError):
            ranks = filter(None, (state.members.get(old.consumer) for state in shards))
            targets = (stored_run.registrations(each) for each in ranks)
            were = map(stored_run.schedule, stored_run.earlier_plans(old).values())
            if not reads_other_cells(were, planned(stored_run, coupling, sources, targets)):
                return
            break
    raise ConfigError(
        f"Gridlink 0.4.0 edited the run, and kept the saved steps of {old.key} only for its own "
        "weights, which an edit or a gain would replace. First run it as it was, until those "
        "steps have been read."
    )


def _may_lack_cells(stored_run: StoredRun, coupling: Coupling, edited: Coupling) -> bool:
    try:
        lacking = _last_lacking(stored_run, coupling)
    except DataLost:  # No rank can take a damaged carryover, and each says so.
        return False
    if lacking:
        producers = carried_ranks(stored_run, coupling.producer)
    elif _was_taken_unplanned(stored_run, coupling):
        lacking = _last_filled_in(stored_run, coupling)
        producers = stored_run.registrations(stored_run.members(coupling.producer))
    if not lacking:
        return False
    if not (consumers := carried_ranks(stored_run, coupling.consumer)):
        _open(stored_run)
        consumers = stored_run.registrations(stored_run.members(coupling.consumer))
    for each in (coupling, edited) if consumers else ():
        with suppress(ConfigError):
            return any(
                lacking[producer] >= _first_wanted(stored_run, coupling, rank)
                for rank, needs in planned_needs(stored_run, each, producers, [consumers])
                for producer in lacking.keys() & needs
            )
    return True


def _last_lacking(stored_run: StoredRun, coupling: Coupling) -> dict[int, int]:
    """For each old producer rank that lacks reads which others have, the last of them."""
    carried, output = stored_run.carryover(coupling.producer), coupling.input.output
    if not carried or carried.files or output not in carried.streams:
        return {}
    was = couplings(carried.components).get(coupling.key) if carried.components else coupling
    union = carried.streams[output].feeds.get(coupling.key)
    if not (union and is_same_input(was, coupling)):
        return {}
    found = {}
    for rank, old in stored_run.old_ranks(coupling.producer).items():
        feed = old.streams[output].feeds[coupling.key]
        reads = union.reads.keys() - feed.reads.keys()
        if not (feed.totals or feed.grafts):
            reads |= {coupling.first_from(put) for put in union.totals}
        if reads:
            found[rank] = max(reads)
    return found


def _open(stored_run: StoredRun) -> None:
    if not stored_run.states:
        stored_run.open_states(after_a_crash=True)


def _was_taken_unplanned(stored_run: StoredRun, coupling: Coupling) -> bool:
    """Whether the producer joined after an edit of 0.4.0, and that release then made no plan."""
    view = stored_run.view
    consumer, producer = view.components[coupling.consumer], view.components[coupling.producer]
    if not (consumer.was_edited_earlier(coupling.name) and stored_run.folder.manifest().unnoted):
        return False
    if producer.registration != "sealed":
        return False
    if consumer.registration != "sealed" and not stored_run.carryover(coupling.consumer):
        return False  # It has never read, so all was kept for it.
    with suppress(ConfigError):  # The brokers say what is damaged, and serve the rest.
        _open(stored_run)
    return not view.sealed(coupling) or bool(consumer.shards.keys() - stored_run.plans(coupling))


def _last_filled_in(stored_run: StoredRun, coupling: Coupling) -> dict[int, int]:
    """For each producer rank, the last of its reads that may have cells which nobody put."""
    choice = stored_run.view.components[coupling.consumer].weights_of(coupling.name)
    return {
        rank: read
        for rank, member in stored_run.members(coupling.producer).items()
        for read in _filled_in(stored_run, coupling, member.streams[coupling.input.output])
        if read < (choice.whole_from or ANY)
    }


def _filled_in(stored_run: StoredRun, coupling: Coupling, stream: OutputState) -> Iterator[int]:
    """In order. Such a cell lacks a put in every plane, and its piece has no put's digest."""
    if (feed := stream.feeds.get(coupling.key)) is None:
        return
    blobs = dict(feed.reads)
    if feed.total:
        blobs[coupling.round_up(feed.through + coupling.input.lag)] = feed.total
    for read, blob in sorted(blobs.items()):
        if coupling.reduced or stream.compare(coupling.window(read)[1], blob.digest) != "same":
            block = stored_run.read(blob)
            steps, planes = steps_of(block), columns(block)
            lacks = [plane.counts < steps for plane in planes if plane.counts is not None]
            if len(lacks) == len(planes) and np.all(lacks, axis=0).any():
                yield read


def _first_wanted(stored_run: StoredRun, coupling: Coupling, rank: int) -> int:
    if coupling.checkpoint_every:
        return coupling.first_after(stored_run.view.components[coupling.consumer].checkpoint)
    member = stored_run.members(coupling.consumer).get(rank)
    if member and coupling.name in member.cursors:
        return unfinished(member, coupling.name)
    if not (carried := stored_run.carryover(coupling.consumer)):
        return coupling.first
    own = carried.own[rank].cursors if carried.uneven and rank in carried.own else {}
    position = (carried.standing.cursors | own).get(coupling.name)
    kept, unread, _ = position or (coupling.first,) * 3
    return unread if carried.standing.has_closed else kept
