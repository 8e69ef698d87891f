from pathlib import Path
from typing import Annotated

import typer

from gridlink.cli.options import Folder


def command(
    directory: Folder,
    plot: Annotated[
        Path | None, typer.Option(metavar="FILE.svg", help="Draw the timeline in this file.")
    ] = None,
    follow: Annotated[
        bool,
        typer.Option("--follow", help="First sample the timeline until the run stops, or Ctrl-C."),
    ] = False,
    as_json: Annotated[bool, typer.Option("--json", help="For programs.")] = False,
) -> None:
    """Tell where a live or stopped run's time went, and how to balance its ranks."""
    from gridlink import RunHandle
    from gridlink.apps.monitor import history, report

    handle = RunHandle(directory)
    if follow:
        history.follow(handle)
    report.show(handle, as_json, plot)
