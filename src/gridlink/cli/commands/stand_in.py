from pathlib import Path
from typing import Annotated, Any, Literal, get_args

import typer
from typer import Argument, Option

from gridlink.cli.options import Folder, duration, model_time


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
        list[str] | None,
        Option(
            metavar="[VARIABLES=]WHERE",
            help="Where a mean with no time bounds is dated: start, middle or end. A snapshot is "
            "instant.",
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
    from gridlink.forcing import Forcing, parse_cycle
    from gridlink.forcing.records import Stamped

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
    stamps: dict[str, Any] = {}
    for entry in stamped or []:
        variables, _, where = entry.rpartition("=")
        for name in variables.split(","):
            if where not in get_args(Stamped) or stamps.setdefault(name, where) != where:
                raise typer.BadParameter(
                    "Give one of start, middle, end and instant, alone or as in rain,snow=end.",
                    param_hint="--stamped",
                )
    others = stamps.pop("", None)
    handle = RunHandle(folder)
    last = None if until is None else model_time(handle.spec(), until, "--until")
    forcing = Forcing(
        files, names, between, period, last, others, max_gap or 0, keep_mask, stamps, origin
    )
    stand_in(handle, component, forcing)
