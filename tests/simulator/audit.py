"""The few checks that look inside the brokers: that copies exist, and that storage is bounded."""

from copy import copy

from gridlink.broker.replication.near import NearHolder
from gridlink.broker.replication.state_transfer import UNCOPIED, Joiner
from gridlink.broker.state.shard_state import freeze
from gridlink.broker.storage.shard_store import SPILL_AT, Unreadable
from gridlink.config.cuts import most_cuts
from gridlink.plan.disk_use import LOGGED_STEPS
from gridlink.plan.summary import _pieces_kept, reads_kept, worst_disk, worst_storage
from gridlink.wire.messages import EpochFailed, Snapshot
from tests.simulator.clock import Breach
from tests.simulator.scenario import OUTPUT

_HEADER = 40
"""Of a piece. The plan leaves it out, but these grids are tiny."""


def copies(lives, component, rank, time):
    return sum(
        any(
            (member := state.member(component, rank)) and member.streams[OUTPUT].next > time
            for state in _states(broker)
        )
        or (component, rank, time) in broker.landed
        or (component, rank, time) in (commits(broker) if broker.alive else broker.had)
        for broker in lives
    )


def written(lives, component, rank, time):
    """How many brokers' kernels have been given the put, in a log of puts or in a synced state."""

    def has_synced(broker):
        states = (replica.store.load() for replica in broker.node.replicas.values())
        members = (state.member(component, rank) for state in states if state)
        return any(member.streams[OUTPUT].next > time for member in members if member)

    names = {broker.name for broker in lives if (component, rank, time) in broker.logged}
    if len(names) < 2:
        names |= {broker.name for broker in lives if has_synced(broker)}
    return len(names)


def commits(broker):
    """The puts that are committed in the segments whose words this broker has yet to close."""
    return {
        (*rank, put.time)
        for replica in broker.node.replicas.values()
        if isinstance(replica.role, NearHolder)
        for rank, (_, segment) in replica.role._open.items()
        for put in copy(segment).commits()
        if put.output == OUTPUT
    }


def readable(broker, shard):
    replica = broker.node.replicas.get(shard)
    try:
        for blob in _held(replica) if replica else ():
            if blob.is_at_hand or not _may_be_partial(replica):
                replica.store.reader(blob)()
    except Unreadable:
        return False
    return True


def _may_be_partial(replica):
    me, placement, transfer = replica._context.me, replica.placement, replica._transfer
    return placement and me not in placement.whole and (placement.partial or transfer)


def _held(replica):
    """The blobs of its state, and those that it has got so far of a copy in progress."""
    if replica.state:
        yield from freeze(replica.state)[1]
    if isinstance(joiner := replica._transfer, Joiner):
        to_come = {*joiner._window, *(blob.digest for blob in joiner._lacking)}
        if to_come:
            yield from (blob for blob in freeze(joiner._state)[1] if blob.digest not in to_come)


def check_message(world, end, message):
    """Only a broker that was told to copy a backlog late may have a disk that lacks part of it."""
    if isinstance(message, Snapshot) and message.partial != end.process.name:
        world.copied_late.add((message.shard, message.partial))
    if isinstance(message, EpochFailed) and message.damaged and not (world.rotted or world.beyond):
        name = next(each.name for each in world.lives if each.card.life == message.damaged)
        if message.cause != UNCOPIED or (message.shard, name) not in world.copied_late:
            raise Breach("alarm", f"{end.process} reports damage, but no disk has any")


def _steps_unreleased(world, state, component, rank):
    """Logs of puts have no releases, so a shard that has applied them keeps more until those come.

    A new life makes no new put before that. One that has outlived both its holders may use up its
    old credit.
    """
    stream = state.members[component][rank].streams.get(OUTPUT)
    if not (stream and state.recovered and world.scenario.in_job):
        return 0
    aborts = world.faults.count("abort")
    key = state.generation, aborts, component, rank
    recovered = world.recovered_puts.setdefault(key, stream.next)
    fed = (c for c in state.couplings.values() if c.producer == component)
    credit = max(((reads_kept(c) + 1) * c.at_longest().input.every for c in fed), default=0)
    return LOGGED_STEPS if stream.next <= recovered + credit * bool(aborts) else 0


def check_retention(world):
    """No holder keeps more reads than `gridlink plan` counts on, beside the one being put."""
    for broker in world.brokers.values():
        for state in _states(broker):
            for component, rank, member in state.everyone():
                unreleased = _steps_unreleased(world, state, component, rank)
                for key, feed in member.streams[OUTPUT].feeds.items() if member.streams else ():
                    coupling = state.couplings[key]
                    own = world.referee.specs[coupling.producer].checkpoint_every
                    most = reads_kept(coupling, own) + 1 + unreleased
                    if state.recovered and not coupling.checkpoint_every:
                        # The disk may lack a release whose credit a rank has used. Until the next.
                        where = broker.name, state.generation, key, rank
                        if world.recovered_floors.setdefault(where, feed.floor) == feed.floor:
                            most += 1
                    if len(feed.unfolded) > _pieces_kept(coupling, own) + 1 + unreleased:
                        text = f"{broker} has yet to fold {sorted(feed.unfolded)} of {key}"
                        raise Breach("unbounded", text)
                    if coupling.consumer != "guest" and len(feed.reads) > most:
                        text = f"{broker} keeps {sorted(feed.reads)} of {key} for rank {rank}"
                        raise Breach("unbounded", text)


def check_plan(world):
    """The steps that a holder keeps take no more than `gridlink plan` says."""
    for broker in world.brokers.values():
        view, files = broker.node.view, broker.disk.files()
        for shard, replica in broker.node.replicas.items() if broker.alive else ():
            on_disk = 0
            for component, members in replica.state.members.items() if replica.state else ():
                if not (footprint := view.footprints.get(component, {}).get(shard)):
                    continue
                sizes = {k: v + _HEADER * len(members) for k, v in footprint.piece_bytes.items()}
                fed = [c for c in replica.state.couplings.values() if c.producer == component]
                spec, cuts = view.specs[component], most_cuts(view.spec)
                planned = worst_storage(spec.outputs, sizes, fed, cuts, spec.checkpoint_every)
                more = (_steps_unreleased(world, replica.state, component, r) for r in members)
                planned += max(more) * sum(sizes.values())
                if (kept := sum({id(b): b.size for b in _steps(members)}.values())) > planned:
                    text = f"{broker} keeps {kept} bytes of {component}; the plan says {planned}"
                    raise Breach("unbounded", text)
                on_disk += worst_disk(spec, len(members), sizes, fed, cuts)
            if (used := sum(files.get(shard, {}).values())) > on_disk > 0:
                text = f"{broker} has {used} bytes of {shard} on disk; the plan says {on_disk}"
                raise Breach("unbounded", text)


def _steps(members):
    for member in members.values():
        for stream in member.streams.values():
            for feed in stream.feeds.values():
                yield from (*feed.reads.values(), *feed.unfolded.values())
                yield from [feed.total] if feed.total else ()


def writes(broker):
    """By shard, a token of the write under way, if memory is so short that it will evict."""
    memory = broker.node._context.memory
    replicas = broker.node.replicas.items() if memory.used > SPILL_AT * memory.budget else ()
    return {shard: each.store._began for shard, each in replicas if each.store._busy}


def is_writing(world):
    brokers = (each for each in world.brokers.values() if each.alive)
    return any(replica.store.busy for each in brokers for replica in each.node.replicas.values())


def check_storage(world):
    """At rest, a broker has in memory only what its states name, and few files besides."""
    for broker in world.brokers.values():
        blobs = [blob for state in _states(broker) for blob in freeze(state)[1]]
        needed = sum(blob.size for blob in blobs if blob.data is not None)
        if broker.alive and (used := broker.node._health().memory_bytes) > needed:
            raise Breach("leak", f"{broker} has {used} bytes in memory, and needs {needed}")
        for shard, files in broker.disk.files().items() if broker.alive else ():
            replica = broker.node.replicas[shard]
            stored = replica.state and (replica.store.load() or replica.state)
            if len(files) > (len(freeze(stored)[1]) + 8 if stored else 0):
                raise Breach("unbounded", f"{broker} has {len(files)} files of {shard}")


def _states(broker):
    return [replica.state for replica in broker.node.replicas.values() if replica.state]
