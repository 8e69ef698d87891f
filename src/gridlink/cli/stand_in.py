from pathlib import Path
from typing import Annotated, Literal

import typer
from typer import Argument, Option

from gridlink.cli.options import Folder, duration


def command(
    component: Annotated[str, Argument(help="The component of the run file to stand in for.")],
    files: Annotated[list[Path], Argument(help="netCDF files, split by time or by variable.")],
    folder: Folder,
    variable: Annotated[
        list[str] | None,
        Option(metavar="FIELD=VARIABLE", help="A field's name in the files, if it differs."),
    ] = None,
    between: Annotated[
        Literal["linear", "hold"], Option(help="The value between two records.")
    ] = "linear",
    stamped: Annotated[
        Literal["start", "middle", "end"] | None,
        Option(help="Where in its interval a mean is dated, if it has no time bounds."),
    ] = None,
    cycle: Annotated[
        str,
        Option(metavar="DURATION", help="Repeat the records at this period, such as 1y or 1d."),
    ] = "",
    max_gap: Annotated[
        int | None,
        Option(parser=duration, metavar="DURATION", help="Bridge gaps up to this long."),
    ] = None,
    until: Annotated[
        int | None,
        Option(
            parser=duration,
            metavar="DURATION",
            help="The last model time to put.",
            show_default="the end of the files",
        ),
    ] = None,
    keep_mask: Annotated[
        bool, Option("--keep-mask", help="Leave out values in cells that the run has masked.")
    ] = False,
) -> None:
    """Put a netCDF time series as a component's outputs, for a forced run."""
    from gridlink import RunHandle
    from gridlink.apps.stand_in import stand_in
    from gridlink.forcing import Forcing, parse_cycle

    pairs = [entry.partition("=") for entry in variable or []]
    if not all(all(pair) for pair in pairs):
        raise typer.BadParameter("Write FIELD=VARIABLE, as in sst=tos.", param_hint="--variable")
    names = {field: name for field, _, name in pairs}
    try:
        period = parse_cycle(cycle) if cycle else 0
    except ValueError as error:
        raise typer.BadParameter(
            f"{error} Whole years are 1y, 2y and so on.", param_hint="--cycle"
        ) from None
    forcing = Forcing(files, names, between, period, until, stamped, max_gap or 0, keep_mask)
    stand_in(RunHandle(folder), component, forcing)
