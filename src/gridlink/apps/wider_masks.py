"""A stand-in's later files may have values where the earlier ones had none, as when ice spreads.

A job that begins with a carryover makes its weights anew, so the mask can widen then. The new
cells are invalid in the saved steps, as in a run that had all the files at its start.
"""

import logging
from collections.abc import Mapping
from dataclasses import replace
from functools import partial
from math import inf

import numpy as np

from gridlink import ConfigError, Grid, RunHandle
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
    if (before := handle.carried_spec(component)) is None:
        return make(forcing, begun=begun)
    stored = make(replace(forcing, keep_mask=True), begun=begun).grids
    rejoined = handle.joined_cells(component)
    data = make(forcing, begun=rejoined or begun, widen=not rejoined)
    wider = [name for name, grid in data.grids.items() if grid.digest != stored[name].digest]
    for name in () if rejoined else wider:
        new = data.grids[name].cells(np.flatnonzero(data.grids[name].mask & ~stored[name].mask))
        found = f"These files have values in {len(new)} cells that the run's earlier jobs masked"
        if why := _obstacle(handle, component, before, name, stored[name], new):
            raise ConfigError(f"{found}, but {why} To go on without those values, add --keep-mask.")
        log.warning("%s. From now on, %s does not mask them.", found, component)
    for name in () if rejoined else wider:
        handle.note_widening(stored[name], data.grids[name])
    return data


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
            fills = merge_fills or _fills(part.input)
            if why := _read_in_the_way(handle, part, fills):
                return why
            if added and fills:
                return (
                    f"{whole.key} fills those cells, and would no longer. Put the new field "
                    f'"{added[0]}" in an output with a `grid` name of its own.'
                )
    return ""


def _read_in_the_way(handle: RunHandle, read: Coupling, fills: bool) -> str:
    """New weights change at least the last bits of any read, and may need cells that nobody did.

    A rank that had no sources may be behind: unless it `fills`, its saved steps stay missing.
    """

    def rewound(t: int, cut: int | None) -> int:
        return t if cut is None else min(t, read.first_after(cut))

    producer, consumer = map(handle.carried_steps, (read.producer, read.consumer))
    status = handle.status(max(20, handle.spec().lost))
    ranks = (rank.inputs for rank in status.ranks if rank.component == read.consumer)
    joined = [each[read.name] for each in ranks if read.name in each]
    carried = [rewound(t, consumer.cut) for t in consumer.unread.get(read.name, [])]
    places = [max(t, read.first) for t in carried or joined or [0]]
    unread = max(places + joined)
    wanted, resumed = min(places), unread
    if read.checkpoint_every:
        (reader,) = (each for each in status.components if each.name == read.consumer)
        wanted = read.first_after(reader.restart_time)
        resumed = min(unread, wanted)
    last, unput = resumed - read.input.every, producer.unput.get(read.input.output, inf)
    if last >= read.first and read.window(last)[1] >= unput:
        return (
            f"a rank that had no sources has made reads of {read.key} that are yet to be put. "
            "Go back before those with `gridlink rewind`."
        )
    if resumed < unread:
        return (
            f"{read.key} would then repeat its reads from t={resumed} with other values. Go back "
            "to a checkpoint with `gridlink rewind`."
        )
    slowest = max(wanted, places[0]) if carried and not fills else wanted
    if slowest < unread:
        return (
            f"only some ranks have made the read of {read.key} at t={wanted}. First let a job with "
            "only the earlier files bring all of them to one read."
        )
    if wanted < rewound(producer.whole_from.get(read.key, 0), producer.cut):
        way = "Go back to a checkpoint with `gridlink rewind`." if read.checkpoint_every else _ANEW
        return f"the read of {read.key} at t={wanted} may then need puts that were not kept. {way}"
    if (producer.cut or 0) > read.output.begin and (read.input.lag or read.reduced):
        return f"reads of {read.key} across the rewind may need puts that were not kept. {_ANEW}"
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
