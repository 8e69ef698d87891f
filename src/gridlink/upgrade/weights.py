"""What 0.4.0 and 0.5.0 left unsaid, or said otherwise, of the weights that an input goes by."""

from collections.abc import Container, Mapping
from os.path import basename

from gridlink.config.coupling import Coupling
from gridlink.wire.records import ComponentRecord

UP_TO_0_4, OF_0_5 = 1, 2
"""Their revisions of the weights."""


def first_revision(record: ComponentRecord, input: str, stored: Container[int]) -> int:
    """That of the reads before any changeover, at a shard with plans of the `stored` revisions."""
    if record.revision:
        return record.revision
    is_kept = UP_TO_0_4 in stored and record.weights_of(input).verdict != "replaced"
    return UP_TO_0_4 if is_kept else OF_0_5


def may_have_filled_cells(record: ComponentRecord, input: str, revision: int) -> bool:
    """An edit by 0.4.0 made the cells that its weights did not read invalid, and kept no note."""
    return revision == UP_TO_0_4 and record.was_edited_earlier(input)


def excuses_grids(record: ComponentRecord, coupling: Coupling, stored: Container[int]) -> bool:
    """0.4.0 took grids that can keep no total. No edit changes a grid, so such an input goes on."""
    noted = (record.excused or {}).get(coupling.name) == basename(coupling.input.weights)
    return noted or UP_TO_0_4 in stored or record.was_edited_earlier(coupling.name)


def would_lose_totals(coupling: Coupling, revision: int) -> bool:
    """0.4.0 shared totals out by the source areas in CDO's maps, which leave out masked targets."""
    has_totals = any(each.extensive for each in coupling.fields.values())
    if not (revision == UP_TO_0_4 and coupling.input.weights and has_totals):
        return False
    from gridlink.regrid import mapfile

    path = coupling.input.weights
    return mapfile.misstates_areas(path) and mapfile.masks_any_target(path)


def keeps_totals_for_good(coupling: Coupling, reads: Mapping[int, range]) -> bool:
    """Whether an input with these reads of each revision stays with such a plan of 0.4.0."""
    return would_lose_totals(coupling, max(each for each in reads if reads[each]))


def warning_of_grids(refusal: Exception) -> str:
    return f"goes on as Gridlink 0.4.0 began it, but a new run would be refused: {refusal}"


def is_fault_of_grids(fault: str) -> bool:
    """0.6.0 also noted in a plan that it loses a total. The input's `strays` now settles that."""
    return bool(fault) and not fault.startswith("no longer shares out totals")
