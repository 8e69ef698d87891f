"""A consumer rank that had no sources, as over land, is given some by an edit of its fields.

Nothing was kept for it. Its earlier reads keep the old fields, and so still need no cell. But one
plan serves the old fields and the new, so the producers must have those reads, if only as blanks.
"""

from contextlib import suppress

from gridlink.config.coupling import Coupling
from gridlink.errors import ConfigError
from gridlink.launch.edits.plans import last_ranks, planned_needs
from gridlink.launch.edits.stored_run import StoredRun
from gridlink.wire.carryover import ComponentCarryover


def keep_their_reads(
    stored_run: StoredRun,
    old: Coupling,
    new: Coupling,
    carried: dict[str, ComponentCarryover],
    restart: int,
) -> None:
    """Raises `ConfigError` if they are more than are ever kept for a rank with sources."""
    producer, consumer = carried.get(new.producer), carried.get(new.consumer)
    stream = producer.streams.get(new.input.output) if producer else None
    if not (new.input.versions and consumer and stream and (feed := stream.feeds.get(new.key))):
        return
    behind = {}
    for rank in range(stored_run.view.specs[new.consumer].ranks):
        own = consumer.own[rank].cursors if rank in consumer.own else {}
        kept, unread, _ = (consumer.standing.cursors | own).get(new.name, (feed.floor,) * 3)
        if new.checkpoint_every:
            kept = unread = new.first_after(restart)
        if kept < feed.floor:
            behind[rank] = kept, unread
    gaining = behind.keys() & _gaining(stored_run, old, new) if behind else ()
    if not gaining:
        return
    kept, unread = min(behind[rank] for rank in gaining)
    interval = stored_run.view.specs[new.producer].checkpoint_every
    held = new.held_after_close(unread, restart, interval)
    if held <= stream.next - new.output.every:
        raise ConfigError(
            f"this edit gives sources to a rank of {new.consumer} that had none, and that is too "
            f"far behind in {new.key}, at t={unread}. First run it as it was until that rank has "
            "caught up, or add the edited input under a new name."
        )
    feed.reach_back(new, kept, stream.next)


def _gaining(stored_run: StoredRun, old: Coupling, new: Coupling) -> set[int]:
    """With checkpoints, what any rank with sources may still read was kept for them all."""
    sources, targets = (last_ranks(stored_run, name) for name in (old.producer, old.consumer))
    if sources and targets:
        with suppress(ConfigError):
            had, has = (dict(planned_needs(stored_run, c, sources, [targets])) for c in (old, new))
            return set() if had and new.checkpoint_every else has.keys() - had.keys()
    return set()
