"""A schedule in figures, and the most that a shard may have to keep."""

import math
from collections import Counter
from collections.abc import Iterable, Mapping

from msgspec import Struct

from gridlink.config.coupling import Coupling, couplings
from gridlink.config.spec import ComponentSpec, OutputSpec, RunSpec
from gridlink.config.times.periods import Interval, count_due, longest, most_periods
from gridlink.plan.disk_use import BLOCK, most_logged, most_on_disk, slack
from gridlink.plan.field_groups import planes_of, totals, width_of
from gridlink.plan.path_choice import value_bytes
from gridlink.plan.schedule import ShardSchedule
from gridlink.plan.sums.broker_sums import summed_early
from gridlink.plan.sums.early_sums import begun_early
from gridlink.plan.sums.offload import from_workers

UNFOLDED = 16
"""The pieces that wait for a reduction: a batch that is being folded, and the next."""
_RANK_ENTRY, _BLOB_ENTRY, _DIGEST, _LEAST_DIGESTS = 512, 64, 8, 2048
"""What a snapshot has for each rank, blob and step, in bytes, and the steps that it covers."""


class Summary(Struct, frozen=True):
    """Of one read of one coupling."""

    pairs: int
    """Of a producer rank and a consumer rank that needs it."""
    messages: int
    """Direct packets, and bundles between shards."""
    bytes: int
    """Of the values in those messages."""
    border: int
    uncovered: int
    direct: int
    """Consumer shards that take packets directly."""
    bundled: int


def summarize(coupling: Coupling, schedules: Iterable[ShardSchedule]) -> Summary:
    """Sums the schedules of a coupling's consumer shards, one at a time."""
    totals = [0] * len(Summary.__struct_fields__)
    for schedule in schedules:
        pairs = sum(
            len(ranks) for table in schedule.tables.values() for ranks in table.needs.values()
        )
        charges = schedule.workers.values()
        schedule = (
            from_workers(schedule) if charges else begun_early(coupling, summed_early(schedule))
        )
        sent = list(schedule.tables.values())
        if schedule.direct:
            sent = [lane for part in schedule.parts.values() for lane in part.lanes.values()]
        own = (
            pairs,
            len(sent) + sum(charge.bundles for charge in charges),
            value_bytes(coupling, sent) + sum(charge.size for charge in charges),
            schedule.border,
            schedule.uncovered,
            schedule.direct,
            not schedule.direct,
        )
        totals = [total + figure for total, figure in zip(totals, own, strict=True)]
    return Summary(*totals)


def reads_kept(coupling: Coupling, interval: Interval = 0) -> int:
    """The most reads that are held at once. `interval` is the producer's `checkpoint_every`."""
    read = (coupling := coupling.at_longest()).input
    unread = count_due(read.every, 0, coupling.held_after_close(0, 0, longest(interval)) + read.lag)
    # The last one read is kept until the next is asked for, even if a checkpoint came between.
    return unread + 1 + bool(read.read_every)


def storage_advice(run: RunSpec, most: float) -> str:
    """For a run in which a broker may have to keep so many bytes."""
    if most <= run.memory or not any(c.rereads for c in couplings(run.components).values()):
        return ""
    return (
        "Every read is kept back to its consumer's checkpoint, and what outgrows storage.memory "
        'goes to disk. With storage.recover = "together", only unread steps and the cuts are kept.'
    )


def worst_storage(
    outputs: Mapping[str, OutputSpec],
    piece_bytes: Mapping[str, int],
    readers: Iterable[Coupling],
    cuts: int = 0,
    interval: Interval = 0,
) -> int:
    """The most bytes that one holder keeps for one component's ranks in one shard.

    `piece_bytes` is from their footprint, and `readers` are the couplings that it feeds. The
    worst case is that every reader is as far behind as it may be, and that every field has
    invalid cells of its own.
    """
    readers, total = list(readers), 0
    for name, output in outputs.items():
        planes = sum(map(planes_of, output.fields.values()))
        row = sum(planes_of(field) * width_of(field) for field in output.fields.values())
        rows = _rows(output, piece_bytes[name])
        fed = [coupling for coupling in readers if coupling.input.output == name]
        for coupling in (coupling for coupling in fed if coupling.reduced):
            kept = reads_kept(coupling, interval) + 1 + cuts * _kept_by_a_cut(coupling)
            total += kept * _total_bytes(coupling, piece_bytes)
        pieces = 1  # The one being put.
        pieces += _shared((c, _pieces_kept(c, interval)) for c in fed)
        pieces += cuts * _shared((c, _kept_by_a_cut(c)) for c in fed if not c.reduced)
        total += pieces * rows * (row + planes)
    return total


def _rows(output: OutputSpec, size: int) -> int:
    return math.ceil(
        size / sum(planes_of(each) * width_of(each) for each in output.fields.values())
    )


def _total_bytes(coupling: Coupling, piece_bytes: Mapping[str, int]) -> int:
    rows = _rows(coupling.output, piece_bytes[coupling.input.output])
    return rows * len(totals(coupling).sources) * 16


def worst_disk(
    spec: ComponentSpec,
    ranks: int,
    piece_bytes: Mapping[str, int],
    readers: Iterable[Coupling],
    cuts: int = 0,
    tight: bool = False,
    logs_puts: bool = False,
) -> int:
    """As `worst_storage`, with what the log of those `ranks` adds to it on a disk.

    A `tight` disk is one with so little free that holders allow themselves no slack.
    """
    readers, interval = list(readers), spec.checkpoint_every
    blobs = sum(reads_kept(c, interval) + 1 for c in readers)
    blobs += sum(_pieces_kept(c, interval) for c in readers if c.reduced)
    blobs += cuts * sum(map(_kept_by_a_cut, readers))
    digests = sum(
        max(_LEAST_DIGESTS, most_periods(output.every, 2 * interval) if spec.restarts_alone else 0)
        for output in spec.outputs.values()
    )
    snapshot = ranks * (_RANK_ENTRY + blobs * _BLOB_ENTRY + digests * _DIGEST)
    step = worst_storage(spec.outputs, piece_bytes, [])
    kept = worst_storage(spec.outputs, piece_bytes, readers, cuts, interval)
    records = sum(piece_bytes.values()) + ranks * len(piece_bytes) * BLOCK
    means = sum(_total_bytes(c, piece_bytes) for c in readers if c.reduced)
    logged = most_logged(records, means, ranks, tight)
    return most_on_disk(kept, snapshot, 0 if tight else slack(step)) + logs_puts * logged


def _shared(kept: Iterable[tuple[Coupling, int]]) -> int:
    """The distinct pieces, if each reader of an output keeps so many of the latest that it uses."""
    most = Counter[tuple[int, int]]()
    for coupling, count in kept:
        period, read = longest(coupling.output.every), coupling.input
        stride = 1 if coupling.reduced else longest(read.every) // period
        kind = stride, longest(read.lag) // period % stride
        most[kind] = max(most[kind], count)
    latest = most.pop((1, 0), 0)
    return latest + sum(max(0, count - latest // stride) for (stride, _), count in most.items())


def _kept_by_a_cut(coupling: Coupling) -> int:
    """The reads after a cut that hold a put from before it, each as a piece or a total."""
    read, (first, last) = coupling.input, coupling.at_longest().window(0)
    reach = (
        -first
        if coupling.checkpoint_every or read.merge_begins or read.read_every
        else last - first
    )
    return math.ceil(reach / longest(read.every)) + coupling.output.ahead + bool(read.read_every)


def _pieces_kept(coupling: Coupling, interval: Interval) -> int:
    reads = reads_kept(coupling, interval)
    if not coupling.reduced:
        return reads
    return min(UNFOLDED, most_periods(coupling.output.every, reads * coupling.input.every))
