"""A stand-in's later files may have values where the earlier ones had none, as when ice spreads.

A job that begins with a carryover makes its weights anew, so the mask can widen then. The new
cells are invalid in the saved steps, as in a run that had all the files at its start.
"""

import logging
from collections.abc import Mapping
from dataclasses import replace
from functools import partial
from math import inf

from gridlink import ConfigError, Grid, RunHandle
from gridlink.apps.archive.target import bare
from gridlink.forcing import Forcing, ForcingData
from gridlink.geometry import Cells
from gridlink.spec import ComponentSpec, Coupling, InputSpec, MergedCoupling, inputs_of

log = logging.getLogger(__name__)


def as_stored_or_wider(
    handle: RunHandle, component: str, forcing: Forcing, begun: Mapping[str, Cells]
) -> ForcingData:
    make = partial(ForcingData, handle, component, narrow=False)
    if (before := handle.carried_spec(component)) is None:
        return make(forcing, begun=begun)
    stored = make(replace(forcing, keep_mask=True), begun=begun).grids
    rejoined = handle.joined_cells(component)
    data = make(forcing, begun=rejoined or begun, widen=not rejoined)
    wider = [name for name, grid in data.grids.items() if grid.digest != stored[name].digest]
    for name in () if rejoined else wider:
        cells = int(data.grids[name].mask.sum() - stored[name].mask.sum())
        found = f"These files have values in {cells} cells that the run's earlier jobs masked"
        if why := _obstacle(handle, component, before, name, stored[name]):
            raise ConfigError(f"{found}, but {why} To go on without those values, add --keep-mask.")
        log.warning("%s. From now on, %s does not mask them.", found, component)
    for name in () if rejoined else wider:
        handle.note_widening(stored[name], data.grids[name])
    return data


def _obstacle(
    handle: RunHandle, component: str, before: ComponentSpec, name: str, stored: Grid
) -> str:
    """Why the mask of the grid with this name must stay, if it must."""
    components, digests = handle.spec().components, {stored.digest, bare(stored).digest}
    anew = "A new run would have them, if its run file names the grid with mask = false."
    if stored.digest not in handle.stored_grids(component).get(name, digests):
        return f"the run's grid is not made as these files' is. {anew}"
    added = sorted(_fields(components[component], name) - _fields(before, name))
    for whole in (each for c in components for each in inputs_of(components, c).values()):
        for part in whole.each_part():
            if (part.producer, part.output.grid) != (component, name):
                continue
            theirs = handle.stored_grids(part.consumer).get(part.input.grid, ())
            is_shared = part.consumer != component and digests.intersection(theirs)
            if is_shared and not (stored.digest in theirs and _can_follow(handle, part)):
                return f"{part.key} has that very grid, whose mask cannot change. {anew}"
            if _is_ahead(handle, part):
                return (
                    f"a rank that had no sources has made reads of {part.key} that are yet to be "
                    "put. Go back before those with `gridlink rewind`."
                )
            merge_fills = isinstance(whole, MergedCoupling) and whole.merge.fill != "none"
            if added and (merge_fills or _fills(part.input)):
                return (
                    f"{whole.key} fills those cells, and would no longer. Put the new field "
                    f'"{added[0]}" in an output with a `grid` name of its own.'
                )
    return ""


def _is_ahead(handle: RunHandle, read: Coupling) -> bool:
    """Whether a read stands that needs a put which has not been made."""
    (puts, _), (_, reads) = map(handle.carried_steps, (read.producer, read.consumer))
    status = handle.status(max(20, handle.spec().lost))
    ranks = (rank.inputs for rank in status.ranks if rank.component == read.consumer)
    unread = max(each.get(read.name, read.first) for each in (reads, *ranks))
    if read.checkpoint_every:
        (reader,) = (each for each in status.components if each.name == read.consumer)
        unread = min(unread, read.round_up(reader.restart_time))
    last, unput = unread - read.input.every, puts.get(read.input.output, inf)
    return last >= read.first and read.window(last)[1] >= unput


def _can_follow(handle: RunHandle, read: Coupling) -> bool:
    """An archiver cannot if it fills, or has taken one grid from several sources, or from 0.3.0."""
    components = handle.spec().components
    sources = {
        (part.producer, part.output.grid)
        for whole in inputs_of(components, read.consumer).values()
        for part in whole.each_part()
        if part.input.grid == read.input.grid
    }
    is_bound = len(sources) > 1 or handle.begun_by_0_3 or _fills(read.input)
    return bool(components[read.consumer].outputs) or not is_bound


def _fields(spec: ComponentSpec, grid: str) -> set[str]:
    return {name for each in spec.outputs.values() if each.grid == grid for name in each.fields}


def _fills(read: InputSpec) -> bool:
    return any(read.fill_of(n) != "none" or f.method == "nearest" for n, f in read.fields.items())
