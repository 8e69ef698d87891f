"""Whether an earlier release's files lack the put at the end of their bounds. It left no note.

That follows from the input's `lag`. A component's is in an earlier run file. A guest's work folder
is named by a hash of its input and grid, which says whether a guess at them is right. The run's
records may still have both. If not, they are made again from a file, with the lag in question.
"""

from collections.abc import Collection, Iterator
from contextlib import AbstractContextManager, suppress
from itertools import product
from pathlib import Path

from msgspec.structs import replace

from gridlink import Grid, RunHandle
from gridlink.apps.archive import hooks
from gridlink.apps.archive.contents import before_edits, content_hash, ends_are_open
from gridlink.apps.archive.series import Series
from gridlink.apps.archive.zarr_series import ZarrSeries
from gridlink.apps.choices import regular_grid
from gridlink.errors import GridlinkError
from gridlink.spec import InputSpec, inputs_of

_REDUCTIONS = "mean", "sum", "min", "max"
_MONTH = 30.4 * 86400


def were_open(
    handle: RunHandle, out: Path, name: str, content: str, archivers: Collection[str]
) -> bool | None:
    """None in doubt."""
    was = [each for archiver in archivers for each in before_edits(handle, archiver, name)]
    now = handle.spec().components
    readers = (inputs_of(now, each) for each in now if not now[each].outputs)
    was = was or [inputs[name] for inputs in readers if name in inputs]
    if {*map(ends_are_open, was)} == {True}:
        return True
    token = handle.token()

    def is_it(read: InputSpec, digest: str) -> bool:
        forms = read, replace(read, vectors=())
        return any(content_hash(token, each, digest).startswith(content) for each in forms)

    for coupling, digests in hooks.guest_inputs(handle, name):
        if any(is_it(coupling.input, digest) for digest in digests):
            return ends_are_open(coupling)
    for series in Series(name, out, out), ZarrSeries(name, out, out, str):
        for file in series.names()[-1:]:
            if "time_bnds" in (record := series.record(file)):
                begin, end = map(int, record["time_bnds"].ravel())
                reads = _lagged_inputs(handle, name, record, end - begin)
                shapes = {values.shape for values in record.values()}
                digests = {*_digests(handle, series.file(file), shapes)}
                if any(is_it(read, digest) for read, digest in product(reads, digests)):
                    return True
    return False if was else None


def _lagged_inputs(
    handle: RunHandle, name: str, variables: Collection[str], span: int
) -> Iterator[InputSpec]:
    """Those with a lag of one put that `gridlink archive` could have asked for."""
    periods = span, f"{round(span / _MONTH)}mo"
    for producer, component in handle.spec().components.items():
        for (key, output), every, reduce in product(
            component.outputs.items(), periods, _REDUCTIONS
        ):
            fields = [field for field in output.fields if field in variables]
            keys = {"fields": fields, "every": every, "reduce": reduce, "lag": output.every}
            with suppress(GridlinkError):
                asked = {name: {"from": f"{producer}.{key}", "grid": name, **keys}}
                yield handle.guest_spec("guest_archiver", asked).inputs[name]


def _digests(
    handle: RunHandle, file: AbstractContextManager[Path], shapes: Collection[tuple[int, ...]]
) -> Iterator[str]:
    """Of the grids that the file may be on: a source's, one of its size, or the one that it has."""
    yield from hooks.grid_digests(handle)
    yield from (regular_grid(shape[-1], shape[-2]).digest for shape in shapes if len(shape) > 2)
    with suppress(Exception), file as path:  # A user may have changed a store in any way.
        shown = Grid.from_file(path)
        yield shown.digest
        if shown.is_rectilinear:
            lon, lat = (each.reshape(shown.shape) for each in shown.cells().centres())
            for mask, centres in product([None, shown.mask], [None, (lon[0], lat[:, 0])]):
                yield Grid.rectilinear(shown.lon, shown.lat, mask, centres=centres).digest
