"""Arguments that several commands share."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gridlink.cli.dating import speak_of

if TYPE_CHECKING:
    from gridlink.config.spec import RunSpec
    from gridlink.config.times.periods import Interval

RunFile = Annotated[Path, typer.Argument(metavar="RUN.toml", help="The run file.")]
Folder = Annotated[
    Path, typer.Option("--dir", envvar="GRIDLINK_RUN", callback=speak_of, help="The run's folder.")
]
BrokerCount = Annotated[
    int | None,
    typer.Option(
        min=2, max=2000, help="Brokers on this machine.", show_default="3, or as many as before"
    ),
]
SimulateMachines = Annotated[
    bool,
    typer.Option("--simulate-machines", help="Treat each broker as a machine of its own."),
]
Remask = Annotated[
    bool, typer.Option("--remask", help="Resume a stopped run whose grids have other masks.")
]
Redecompose = Annotated[
    bool, typer.Option("--redecompose", help="Resume a stopped run whose ranks have other cells.")
]
KeepOldGrid = Annotated[
    bool,
    typer.Option(
        "--keep-old-grid", help="Make new steps on a grid that an earlier release got wrong."
    ),
]
Restarts = Annotated[
    int, typer.Option(min=0, help="How often one rank may be restarted between checkpoints.")
]
JobLength = Annotated[
    str | None,
    typer.Option(
        "--for",
        metavar="DURATION",
        help="End the job this much model time after the last cut, with status 75.",
        show_default="until run.end",
    ),
]
Cut = Annotated[
    str,
    typer.Option(
        "--to",
        metavar="TIME",
        help="A duration since the start, or a date.",
        show_default="the latest cut",
    ),
]
Quiet = Annotated[
    bool, typer.Option("--quiet", help="Leave the components' output in the folder's logs only.")
]


def duration(text: str) -> int:
    from gridlink.config.quantities import model_duration

    try:
        return model_duration(text)
    except ValueError as error:
        raise typer.BadParameter(str(error)) from None


def period(run: "RunSpec", text: str) -> "Interval":
    from gridlink.config.quantities import interval, origin_of

    try:
        return interval(text, origin_of(run.start, run.calendar))
    except ValueError as error:
        raise typer.BadParameter(str(error)) from None


def model_time(run: "RunSpec", text: str, option: str = "--to") -> int:
    from gridlink.config import quantities

    try:
        return quantities.model_time(text, run.start, run.calendar)
    except ValueError as error:
        raise typer.BadParameter(str(error), param_hint=option) from None
