from pathlib import Path
from typing import Annotated, Literal

from typer import Argument, Context, Option

from gridlink.cli.options import Folder, duration


def command(
    context: Context,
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
        list[str] | None,
        Option(
            metavar="[VARIABLES=]WHERE",
            help="Where a mean with no time bounds is dated: start, middle or end. A snapshot is "
            "instant.",
        ),
    ] = None,
    total: Annotated[
        list[str] | None,
        Option(
            metavar="VARIABLES=PERIOD",
            help="What one value is the total of: record, a duration such as 1h, or no.",
        ),
    ] = None,
    origin: Annotated[
        str,
        Option(
            metavar="DATE",
            help="The files' date at time 0, in a run with no start.",
            show_default="their beginning",
        ),
    ] = "",
    cycle: Annotated[
        str,
        Option(metavar="DURATION", help="Repeat the records at this period, such as 1y or 1d."),
    ] = "",
    max_gap: Annotated[
        int | None,
        Option(parser=duration, metavar="DURATION", help="Bridge gaps up to this long."),
    ] = None,
    until: Annotated[
        str | None,
        Option(
            metavar="TIME",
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
    from gridlink.cli.forcing_options import forcing_of
    from gridlink.config.members import own_component

    handle = RunHandle(folder)
    component = own_component(handle.spec().components, component)
    stand_in(handle, component, forcing_of(handle.spec, context.params))
