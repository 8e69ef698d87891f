import gc
import math
import os
import tomllib
from pathlib import Path
from typing import Annotated, Any, Literal

import typer

_OPTION = "An option of the {} file, such as grid=torc or mask=sftof. May be repeated."


def _options(pairs: list[str] | None) -> dict[str, Any]:
    """Values are read as in the run file; text needs no quotes."""
    options = {}
    for pair in pairs or ():
        key, equals, value = pair.partition("=")
        if not equals:
            raise typer.BadParameter(f'"{pair}" must have the form KEY=VALUE.')
        try:
            options[key] = tomllib.loads(f"value = {value}")["value"]
        except tomllib.TOMLDecodeError:
            options[key] = value
    return options


def command(
    source: Annotated[Path, typer.Argument(metavar="SRC", help="The source grid's file.")],
    target: Annotated[Path, typer.Argument(metavar="DST", help="The target grid's file.")],
    output: Annotated[Path, typer.Option("--output", "-o", help="The map file to write.")],
    method: Annotated[str, typer.Option(help="As an input's key of this name.")] = "conservative",
    src: Annotated[
        list[str] | None, typer.Option(metavar="KEY=VALUE", help=_OPTION.format("source"))
    ] = None,
    dst: Annotated[
        list[str] | None, typer.Option(metavar="KEY=VALUE", help=_OPTION.format("target"))
    ] = None,
    strays: Annotated[
        Literal["drop", "nearest"], typer.Option(help="As an input's key of this name.")
    ] = "drop",
    strays_within: Annotated[str, typer.Option(metavar="DISTANCE", help="Likewise.")] = "",
    cores: Annotated[int | None, typer.Option(min=1, help="Default: all that it may use.")] = None,
) -> None:
    """Write the weights between two grid files as an ESMF map file."""
    from gridlink.config.quantities import distance, method_named
    from gridlink.grids.batches import on_cores
    from gridlink.grids.grid import Grid
    from gridlink.regrid.export import write_map

    if output.exists() and any(
        path.exists() and output.samefile(path) for path in (source, target)
    ):
        raise typer.BadParameter(f"{output} is one of the grid files. Give another name.")
    try:
        if (method := method_named(method)) == "conservative2":
            raise ValueError("conservative2 has no map, since its weights depend on the data.")
    except ValueError as error:
        raise typer.BadParameter(str(error), param_hint="--method") from None
    if (strays == "nearest" and method != "conservative") or (strays_within and strays == "drop"):
        raise typer.BadParameter("Strays need --strays nearest, and the conservative method.")
    try:
        reach = distance(strays_within) if strays_within else math.inf if strays != "drop" else 0
    except ValueError as error:
        raise typer.BadParameter(str(error), param_hint="--strays-within") from None
    gc.freeze()  # or a tenth of a second goes on collecting the imported modules at exit
    cores = cores or len(os.sched_getaffinity(0))
    with on_cores(cores):
        first = Grid.from_file(source, **_options(src)).cells()
        second = Grid.from_file(target, **_options(dst)).cells()
    for path, cells in (source, first), (target, second):
        if cells.are_points:
            raise typer.BadParameter(f"{path} has stations, and a map file needs cells.")
    made = write_map(output, method, first, second, cores, reach)

    typer.echo(f"{output}: {made.weights:,} {method} weights, {first.shape} to {second.shape}")
    typer.echo(
        f"target cells: {made.uncovered_targets:,} uncovered, "
        f"{made.partly_covered_targets:,} partly covered"
    )
    if method != "conservative":
        typer.echo(
            f"conservation error: {made.conservation_error:.1e} ({method} does not conserve)"
        )
        return
    typer.echo(
        f"source cells: {made.uncovered_sources:,} uncovered, {made.partly_covered_sources:,} "
        f"partly covered, {made.repeated_sources:,} repeats counted once"
    )
    typer.echo(
        f"conservation error: {made.conservation_error:.1e} of all source area, "
        f"{made.worst_source_error:.1e} in the worst fully covered cell"
    )
