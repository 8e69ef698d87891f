from pathlib import Path
from typing import Annotated

import typer

from gridlink.cli.dating import dated
from gridlink.cli.options import Cut, Folder, model_time


def command(
    new_folder: Annotated[Path, typer.Argument(metavar="NEWDIR", help="The new run's folder.")],
    folder: Folder,
    to: Cut = "",
) -> None:
    """Begin a new experiment as a stopped run was at a cut. That run is unchanged."""
    from gridlink.cluster.rewinding import time_text
    from gridlink.launch.rewind import branch
    from gridlink.wire.folder import RunFolder

    parent, child = RunFolder(folder), RunFolder(new_folder)
    cut, lines = branch(parent, child, model_time(parent.manifest().run, to) if to else None)
    typer.echo(f"{child.path} begins as {parent.path} was at {dated(time_text(cut))}.")
    for line in lines:
        typer.echo(dated(line))
