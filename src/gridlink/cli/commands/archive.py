from pathlib import Path
from typing import Annotated, Literal

import typer

from gridlink.cli import consumer_options as options
from gridlink.cli.options import Folder


def command(
    directory: Folder,
    out: Annotated[
        Path | None, typer.Option(help="Where the files go.", show_default="DIR/archive")
    ] = None,
    grid: Annotated[
        str,
        typer.Option(
            help="A grid file, or a size such as 360x180.",
            show_default="the run file's, or else the source's",
        ),
    ] = "",
    region: Annotated[
        str,
        typer.Option(
            metavar="WEST,EAST,SOUTH,NORTH",
            help="Keep the grid's cells in this box. With a size for --grid, what that covers.",
        ),
    ] = "",
    format: Annotated[
        Literal["netcdf4", "netcdf3", "zarr"],
        typer.Option(help="Compressed files, plain ones, or one compressed store for each input."),
    ] = "netcdf4",
    monthly: Annotated[
        bool, typer.Option("--monthly", help="Also write calendar-month means.")
    ] = False,
    rank: Annotated[
        int | None,
        typer.Option(min=0, help="This process's rank.", show_default="from MPI or Slurm"),
    ] = None,
    component: options.Component = "",
    sources: options.Sources = None,
    fields: options.Fields = "",
    every: Annotated[str, options.guest("The period of the files.", "1d")] = "",
    reduce: Annotated[str, options.guest("mean, instant, sum, min or max.", "mean")] = "",
    lag: Annotated[str, options.guest("One put's period, for fluxes stamped early.", "0")] = "",
    strays: options.Strays = "",
    ranks: Annotated[
        int | None, options.guest("How many processes share the work.", "1", min=1)
    ] = None,
    name: options.Name = "",
) -> None:
    """Write a run's fields as CF NetCDF: by default, daily means of them all."""
    from gridlink import RunHandle
    from gridlink.apps.archive.archiver import archive
    from gridlink.apps.archive.region import refuse_global_reads
    from gridlink.apps.choices import box_of, chosen_grid, guest_inputs, is_size
    from gridlink.apps.consumer import Consumer
    from gridlink.dates import DAY

    keys = {"every": every, "reduce": reduce, "lag": lag, "strays": strays}
    others = {"from": sources, "fields": fields, "ranks": ranks, "name": name}
    options.refuse_for_component(component, **keys, **others)
    handle = RunHandle(directory)
    inputs, out = None, out or handle.path / "archive"
    if not component:
        keys["reduce"] = reduce or "mean"
        inputs = guest_inputs(handle.spec(), sources or [], options.names(fields), DAY, **keys)
    name = component or name or "guest_archiver"
    box = box_of(region) if region and not is_size(grid) else None
    chosen = chosen_grid(grid, "" if box else region)
    consumer = Consumer(handle, name, rank, chosen, inputs, ranks or 1)
    if region:
        refuse_global_reads(consumer.couplings.values())
    archive(consumer, out, monthly, format=format, region=box)
