"""Edits that only the place where the run stopped forbids.

The brokers keep only what the old run file needs. So each edit that needs more, or that would give
one read two versions, is checked against what is really there, before anything has changed.
"""

from collections.abc import Collection
from itertools import product

from gridlink.broker.state import cuts
from gridlink.broker.state.rank_state import RankState
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.config.coupling import Coupling
from gridlink.config.cuts import cut_period, own_program
from gridlink.config.earlier_fields import Progress
from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError
from gridlink.launch.edits.later_fields import reads_without
from gridlink.launch.edits.outline import outline
from gridlink.launch.edits.positions import needs_of, unfinished
from gridlink.launch.edits.progress import next_puts
from gridlink.launch.edits.stored_run import StoredRun
from gridlink.wire.carryover import ComponentCarryover, uncomparable
from gridlink.wire.messages import ANY
from gridlink.wire.records import ComponentRecord

_CATCH_UP = "First run it as it was, until all its ranks have made the same reads and closed."


def refuse_lost_checkpoints(stored_run: StoredRun, run: RunSpec, reached: Progress) -> None:
    """Without `checkpoint_every`, what a restart from the last checkpoint needs is released."""
    view = stored_run.view
    for name in run.components.keys() & view.spec.components.keys():
        spec, checkpoint = run.components[name], view.components[name].checkpoint
        if spec.checkpoint_every or own_program(spec) or name in reached.archivers:
            continue
        is_past = any(each.startswith(f"{name}.") for each in reached.past_restart)
        if view.specs[name].checkpoint_every and checkpoint > run.begin and is_past:
            raise ConfigError(
                f"components.{name}.checkpoint_every is gone, but {name} has steps past its "
                f"checkpoint at t={checkpoint}, from which it could then never restart. Put the "
                "key back. To drop it, first let a job end at a checkpoint, or go back to one "
                "with `gridlink rewind`."
            )


def refuse_other_rewind(
    stored_run: StoredRun, old: Coupling, new: Coupling, gained: int | None
) -> None:
    """Which reads a rewind keeps depends on whether their consumer takes checkpoints.

    That does not matter to one that has `gained` them at a time that needs no put before the cut.
    """
    for name in old.producer, old.consumer:
        for cut in stored_run.unheeded_rewinds(name):
            is_past = gained is not None and new.first_after(gained) >= new.first_from(cut)
            if old.first_after(cut) != new.first_after(cut) and not is_past:
                raise ConfigError(
                    f"components.{old.consumer}.checkpoint_every would change which reads of "
                    f"{old.key} are kept from the cut at t={cut}, as {name} has not joined since "
                    f"the last edit. First run it as it was, and let the ranks of {old.producer} "
                    f"and {old.consumer} join and close."
                )


def refuse_half_made_read(stored_run: StoredRun, old: Coupling, archived: bool) -> None:
    """For an edit of an input's values. The archiver may not have written its last read yet."""
    readers = _readers(stored_run, old)
    if old.checkpoint_every or len(readers) < 2:
        return
    unread = [member.cursors[old.name].unread for member in readers]
    first = min(unfinished(member, old.name) for member in readers) if archived else min(unread)
    if first < max(unread):
        raise ConfigError(
            f"this edit changes the values of {old.key}, and only some ranks of {old.consumer} "
            f"are known to be done with the read at t={first}. {_CATCH_UP}"
        )


def _readers(stored_run: StoredRun, old: Coupling) -> list[RankState]:
    """The consumer's ranks, but for those that are known to have no sources."""
    needs, ranks = needs_of(stored_run, old), stored_run.members(old.consumer)
    readers = [member for rank, member in ranks.items() if needs.get(rank, True)]
    if len(ranks) < stored_run.view.specs[old.consumer].ranks:
        readers = stored_run.ranks_of(old.consumer)
    return [member for member in readers if old.name in member.cursors]


def refuse_corrected_replay(old: Coupling, run: RunSpec, reached: Progress) -> None:
    """An edit drops an earlier release's weights, by which an exact model may have to replay."""
    spec, past = run.components[old.consumer], reached.past_restart
    repeats = old.key in past and any(f"{old.consumer}.{name}" in past for name in spec.outputs)
    if repeats and spec.replay == "exact":
        raise ConfigError(
            f"any edit corrects the weights that {old.key} began with, and {old.consumer} "
            "must repeat reads past its restart_time that it made with those. First let it end a "
            "job at a checkpoint, or go back to one with `gridlink rewind`. If you can do neither, "
            'give it replay = "keep-first" until it has a checkpoint past those reads.'
        )


def refuse_uneven(name: str, carried: ComponentCarryover, same_cells: bool, together: bool) -> None:
    """An earlier edit may have left the ranks at different reads, and no job has run since."""
    if carried.uneven and (together or not same_cells):
        raise ConfigError(
            f'the ranks of {name} stopped at different reads of "{carried.uneven[0]}", which are '
            f"kept only for their own cells. {_CATCH_UP}"
        )


def refuse_repeated_reads(stored_run: StoredRun, name: str, carried: ComponentCarryover) -> None:
    """For a component whose ranks keep their cells, but must all go on from its slowest."""
    for input, (_, unread, _) in carried.standing.cursors.items():
        old = stored_run.view.couplings.get(f"{name}.{input}")
        if old and any(each.cursors[input].unread > unread for each in _readers(stored_run, old)):
            raise ConfigError(
                f'the ranks of {name} stopped at different reads of "{input}", and after this '
                f"edit their puts must go on from one step. {_CATCH_UP}"
            )


def refuse_past_the_cut(stored_run: StoredRun, run: RunSpec) -> None:
    """A run that recovers together keeps only what its cuts need."""
    view = stored_run.view
    if view.spec.recovers_together or run.recovers_together:
        for state in stored_run.states.values():
            if past := state.models_past(view.last_cut(), view.spec.components):
                raise ConfigError(
                    f"{min(past)} did not stop at the last cut, t={view.last_cut()}, where "
                    'recover = "together" has every job begin. Use `gridlink rewind` first.'
                )


def refuse_without_a_cut(
    stored_run: StoredRun, run: RunSpec, records: dict[str, ComponentRecord]
) -> None:
    """The next job would go back to an earlier cut, or to the beginning, and forget the rest."""
    edited = ClusterMetadata(run)
    edited.components = records
    models = (n for n, spec in run.components.items() if spec.outputs and not own_program(spec))
    reached = max([stored_run.view.last_cut(), *(records[name].checkpoint for name in models)])
    if edited.last_cut() < reached:
        raise ConfigError(
            f'The edited run would have no cut at t={reached}, so recover = "together" would take '
            f"it back to t={edited.last_cut()}. First run it without that setting, to the next cut."
        )


def refuse_untraced(stored_run: StoredRun, run: RunSpec) -> None:
    """A new shard would not know that a power cut has taken puts, and their digests too."""
    for state in stored_run.states.values():
        for name in sorted(state.members.keys() & run.components.keys()):
            if state.untraced == "untold" and state.cannot_compare(run.components[name]):
                raise ConfigError(
                    f"a power cut may have taken puts of {name} that others have read, and its "
                    "replay could not be compared with them. First go back with `gridlink rewind`, "
                    "or run it as it was."
                )


def refuse_unknown_loss(stored_run: StoredRun, run: RunSpec) -> None:
    """An edit begins past the puts that a power cut took, and an old shard has no list of them.

    All that is known is that no consumer has read a put which had to wait for its checkpoint.
    """
    exact = {name for name, spec in run.components.items() if spec.replay == "exact"}
    struck = (state for state in stored_run.states.values() if state.has_unknown_loss)
    for state, coupling in product(struck, stored_run.view.couplings.values()):
        name, output, unread = coupling.producer, coupling.input.output, ANY
        if coupling.checkpoint_every and coupling.consumer in state.checkpoints_at_loss:
            unread = coupling.overdue_from(state.checkpoints_at_loss[coupling.consumer])
        members = state.members.get(name, {}).values()
        if name in exact and any(member.streams[output].next < unread for member in members):
            raise ConfigError(
                f"a power cut may have taken puts of {name} that {coupling.consumer} has read, and "
                "nothing says which, so an edit could give those reads other values. First go back "
                "with `gridlink rewind`. Or, if all its readers take checkpoints, run it as it was "
                "past the third checkpoint since. If you know that it has made those steps again, "
                f'give {name} replay = "keep-first" for this one job.'
            )


def refuse_uncompared(name: str, carried: ComponentCarryover, run: RunSpec, history: int) -> None:
    """Only a digest is left of a piece that a power cut took. A rank checks its own cells."""
    for output, stream in carried.streams.items() if carried.must_compare(history) else ():
        new = run.components[name]
        if stream.lost and output in new.outputs:
            old = carried.components[name]
            same_fields = old.outputs[output].fields.keys() == new.outputs[output].fields.keys()
            if old.ranks != new.ranks or not same_fields:
                raise ConfigError(uncomparable(name, output, stream, "with other ranks or fields"))


def recall_cut(stored_run: StoredRun, old: Coupling) -> None:
    """If the producer stopped at a cut, even its ranks that nobody needs have a copy of it."""
    period, output = cut_period(stored_run.view.spec), old.input.output
    streams = [member.streams[output] for member in stored_run.members(old.producer).values()]
    end = min((stream.next for stream in streams), default=0)
    if period and cuts.first_put(old, cut := end - end % period) == end:
        for stream in streams:
            if stream.next == end and cuts.at_cut(feed := stream.feeds[old.key], old, cut):
                stream.feeds[old.key] = cuts.rewound(feed, old, cut)


def keep_whole_reads(
    stored_run: StoredRun,
    old: Coupling,
    new: Coupling,
    carried: ComponentCarryover,
    restart: int | None,
    what: str,
) -> None:
    """For an edit that may need more of the producer: release the reads that lack it, or refuse.

    `carried` is the producer's. The consumer goes on from `restart`, if it takes checkpoints.
    """
    output = new.input.output
    member, *_ = outline(carried, new.producer, {new.key: new}, stored_run.view.run.rewinds)
    if output not in member.streams:
        return
    feed, kept = member.streams[output].feeds[new.key], carried.streams[output].feeds[new.key]
    whole_from = max(feed.floor, feed.whole_from)
    kept.cuts = {put: copy for put, copy in kept.cuts.items() if not copy.partial}
    nexts = next_puts(stored_run, new.producer)[output]
    if _needs_new_planes(old, new):
        whole_from, kept.cuts = max(whole_from, new.first_from(max(nexts))), {}
    elif min(nexts) < max(nexts):  # A rank that is ahead does not put its released steps again.
        whole_from = max(whole_from, new.first_from(max(nexts)))
    if (over := _new_fraction(old, new)) and not _needs_new_planes(old, new):
        unput = new.first_from(max(nexts))  # A carryover still has what a rewind forgets.
        lacking = {read for read in reads_without(stored_run, old, carried, over) if read < unput}
        whole_from = max([whole_from, *(read + new.input.every for read in lacking)])
        kept.cuts = {put: copy for put, copy in kept.cuts.items() if lacking.isdisjoint(copy.reads)}
    wanted = _first_wanted(stored_run, new, restart)
    if wanted < whole_from:
        way = "Add the edited input under a new name"
        if _needs_new_planes(old, new):
            way += "" if new.input.lag else ", or first let a job end with that read"
        elif new.checkpoint_every:
            way += ", or first let a job end at a checkpoint, or go back with `gridlink rewind`"
        else:
            way += ", or first let a job end at a checkpoint, with all its whole windows read"
        raise ConfigError(
            f"{new.consumer} may still get {new.key} at t={wanted}, and {what} needs values of "
            f"{new.producer} that were not kept for that read. {way}."
        )
    kept.release(whole_from, new.window(whole_from)[0])


def _needs_new_planes(old: Coupling, new: Coupling) -> bool:
    """A budget over a fraction is of the product with it, which a window adds up put by put."""
    over = _new_fraction(old, new)
    return bool(over) and (new.reduced or over not in old.output.fields)


def _new_fraction(old: Coupling, new: Coupling) -> str:
    over = new.input.budget
    return over if isinstance(over, str) and over != old.input.budget else ""


def _first_wanted(stored_run: StoredRun, new: Coupling, restart: int | None) -> int:
    if restart is not None:
        return new.first_after(restart)
    ranks = (member for member in stored_run.ranks_of(new.consumer) if new.name in member.cursors)
    return min((unfinished(member, new.name) for member in ranks), default=new.first)


def lacking_cuts(
    stored_run: StoredRun,
    name: str,
    carried: ComponentCarryover,
    wired: dict[str, Coupling],
    times: Collection[int],
) -> set[int]:
    """Those from which the edited run's consumers of this producer could not go on."""
    member, *_ = outline(carried, name, wired, stored_run.view.run.rewinds)
    return {
        cut
        for stream in member.streams.values()
        for key, feed in stream.feeds.items()
        for cut in times
        if cuts.at_cut(feed, wired[key], cut) is None
    }
