"""What the apps ask and note when a mask changes, beyond the public interface."""

from gridlink import RunHandle
from gridlink.client.joining import stored_grids
from gridlink.config.mask_readers import mask_readers
from gridlink.config.spec import ComponentSpec
from gridlink.edits.past_guests import guest_mask_readers
from gridlink.grids.cells import Cells
from gridlink.grids.grid import Grid
from gridlink.wire import widening


def mask_reader(handle: RunHandle, component: str, grid: str) -> str:
    """An input whose values a wider mask of that grid would change, and how. Or "".

    Past guests count, since a stop drops all guests, and some attach again in later jobs.
    """
    run, key = handle.spec().components, f"{component}.{grid}"
    for name, spec in run.items():
        if reader := mask_readers(run, name, spec).get(key):
            return reader
    return guest_mask_readers(handle._folder).get(key, "")


def joined_cells(handle: RunHandle, component: str) -> dict[str, Cells]:
    """As `stored_cells`, but empty until all its ranks have joined since the last edit."""
    return stored_grids.joined_cells(handle._folder, component)


def carried_spec(handle: RunHandle, component: str) -> ComponentSpec | None:
    """What it was before, in a job to which an edit or `--redecompose` carried its steps."""
    return stored_grids.carried_spec(handle._folder, component)


def note_widening(handle: RunHandle, narrow: str, wide: Grid) -> None:
    """After a carryover, a `join` takes `wide` for the grid with the digest `narrow`."""
    widening.note(handle.path, narrow, wide.digest)


def may_remask(handle: RunHandle, component: str) -> bool:
    """Whether the last edit was made with `--remask`, after the component had joined."""
    return stored_grids.may_remask(handle._folder, component)
