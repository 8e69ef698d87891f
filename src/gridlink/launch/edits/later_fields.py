"""A field that an edit adds to an output is invalid in the steps that were saved before."""

from collections.abc import Iterator

from gridlink.config.coupling import Coupling
from gridlink.config.spec import OutputSpec
from gridlink.launch.edits.stored_run import StoredRun
from gridlink.plan.carryover import piece_planes
from gridlink.regrid.blocks import Buffer, columns
from gridlink.wire.carryover import ComponentCarryover, buffer


def reads_without(
    stored_run: StoredRun, coupling: Coupling, carried: ComponentCarryover, field: str
) -> set[int]:
    """The kept reads, a cut's too, in which no cell has the field. The input has no `reduce`.

    `carried` is the producer's.
    """
    has: dict[int, bool] = {}
    for read, output, piece in _pieces(stored_run, coupling, carried):
        has[read] = has.get(read, False) or _has(output, piece, field)
    return {read for read, found in has.items() if not found}


def _has(output: OutputSpec, piece: Buffer, field: str) -> bool:
    if field not in output.fields:
        return False
    values, counts = columns(piece)[piece_planes(output).index((field, 0))]
    return len(values) > 0 if counts is None else bool(counts.any())


def _pieces(
    stored_run: StoredRun, coupling: Coupling, carried: ComponentCarryover
) -> Iterator[tuple[int, OutputSpec, Buffer]]:
    """Each with its read, and with the output as it was when the piece was made."""
    producer, name = coupling.producer, coupling.input.output
    members = stored_run.members(producer)
    if len(members) == stored_run.view.specs[producer].ranks:
        for member in members.values():
            feed = member.streams[name].feeds[coupling.key]
            for each in feed, *feed.cuts.values():
                yield from ((t, coupling.output, stored_run.read(b)) for t, b in each.reads.items())
    else:
        output = carried.components[producer].outputs[name]
        for old in stored_run.old_ranks(producer).values():
            kept = old.streams[name].feeds[coupling.key]
            for copy in kept, *kept.cuts.values():
                yield from ((t, output, buffer(view)) for t, view in copy.reads.items())
