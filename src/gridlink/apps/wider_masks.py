"""A stand-in's later files may have values where the earlier ones had none, as when ice spreads.

A job that begins with a carryover makes its weights anew, so the mask can widen then. As under
`--remask`, the saved steps keep the mask that they were put with.
"""

import logging
from collections.abc import Mapping
from dataclasses import replace
from functools import partial

import numpy as np

from gridlink import ConfigError, Grid, RunHandle
from gridlink.apps import mask_hooks
from gridlink.apps.archive.target import bare
from gridlink.forcing import Forcing, ForcingData, masks_any_source
from gridlink.geometry import Cells
from gridlink.spec import ComponentSpec, Coupling, InputSpec, MergedCoupling, inputs_of

log = logging.getLogger(__name__)
_ANEW = "A new run would have them, if its run file names the grid with mask = false."


def as_stored_or_wider(
    handle: RunHandle, component: str, forcing: Forcing, begun: Mapping[str, Cells]
) -> ForcingData:
    make = partial(ForcingData, handle, component, narrow=False)
    if (before := mask_hooks.carried_spec(handle, component)) is None:
        return make(forcing, begun=begun)
    stored = make(replace(forcing, keep_mask=True), begun=begun).grids
    rejoined = mask_hooks.joined_cells(handle, component)
    data = make(forcing, begun=rejoined or begun, widen=not rejoined)
    wider = [name for name, grid in data.grids.items() if grid.digest != stored[name].digest]
    for name in () if rejoined else wider:
        new = data.grids[name].cells(np.flatnonzero(data.grids[name].mask & ~stored[name].mask))
        found = f"These files have values in {len(new)} cells that the run's earlier jobs masked"
        if why := _obstacle(handle, component, before, name, stored[name], new):
            raise ConfigError(f"{found}, but {why} To go on without those values, add --keep-mask.")
        refuse_changing_reads(handle, component, name, f"{found}.")
        log.warning("%s. From now on, %s does not mask them.", found, component)
    for name in () if rejoined else wider:
        mask_hooks.note_widening(handle, stored[name].digest, data.grids[name])
    return data


def refuse_changing_reads(handle: RunHandle, component: str, grid: str, found: str) -> None:
    """Raises ConfigError if a wider mask would change a reader's values where no source has one.

    `found` says which values the mask hides. With `--remask`, the user has accepted the change.
    """
    if mask_hooks.may_remask(handle, component):
        return
    if reader := mask_hooks.mask_reader(handle, component, grid):
        raise ConfigError(
            f"{found} But {reader} in the records that have no value there. To accept that, start "
            "the job with --remask. To go on without those values, give the stand-in --keep-mask."
        ) from None


def _obstacle(
    handle: RunHandle, component: str, before: ComponentSpec, name: str, stored: Grid, new: Cells
) -> str:
    """Why the mask of the grid with this name must stay, if it must."""
    components, digests = handle.spec().components, {stored.digest, bare(stored).digest}
    if stored.digest not in handle.stored_grids(component).get(name, digests):
        return f"the run's grid is not made as these files' is. {_ANEW}"
    added = sorted(_fields(components[component], name) - _fields(before, name))
    for whole in (each for c in components for each in inputs_of(components, c).values()):
        for part in whole.each_part():
            if (part.producer, part.output.grid) != (component, name):
                continue
            theirs = handle.stored_grids(part.consumer).get(part.input.grid, ())
            is_shared = part.consumer != component and digests.intersection(theirs)
            if is_shared and not (stored.digest in theirs and _can_follow(handle, part)):
                return f"{part.key} has that very grid, whose mask cannot change. {_ANEW}"
            if part.input.weights and masks_any_source(part.input.weights, new):
                return (
                    f"{part.input.weights}, the map of {part.key}, masks some of them too. Make "
                    "it again, without the source's mask."
                )
            merge_fills = isinstance(whole, MergedCoupling) and whole.merge.fill != "none"
            if added and (merge_fills or _fills(part.input)):
                return (
                    f"{whole.key} fills those cells, and would no longer. Put the new field "
                    f'"{added[0]}" in an output with a `grid` name of its own.'
                )
    return ""


def _can_follow(handle: RunHandle, read: Coupling) -> bool:
    """An archiver cannot if it fills, or if its grid is from several sources or is unchecked."""
    components = handle.spec().components
    sources = {
        (part.producer, part.output.grid)
        for whole in inputs_of(components, read.consumer).values()
        for part in whole.each_part()
        if part.input.grid == read.input.grid
    }
    is_bound = len(sources) > 1 or handle.has_unchecked_grids or _fills(read.input)
    return bool(components[read.consumer].outputs) or not is_bound


def _fields(spec: ComponentSpec, grid: str) -> set[str]:
    return {name for each in spec.outputs.values() if each.grid == grid for name in each.fields}


def _fills(read: InputSpec) -> bool:
    return any(read.fill_of(n) != "none" or f.method == "nearest" for n, f in read.fields.items())
