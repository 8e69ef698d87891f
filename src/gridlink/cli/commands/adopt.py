from pathlib import Path
from typing import Annotated

import typer

from gridlink.cli.options import Folder


def command(
    folder: Folder,
    outside: Annotated[
        list[Path] | None,
        typer.Argument(
            metavar="[FOLDER]...",
            help="Archives or recordings of this run.",
            show_default="all that the run knows",
        ),
    ] = None,
    none: Annotated[
        bool, typer.Option("--none", help="Forget those folders, and leave their files alone.")
    ] = False,
    restored: Annotated[
        bool,
        typer.Option(
            "--restored",
            help="Also mark the folder, or a disk in it, as put back from a backup. Give it on "
            "each restored machine, before its first start.",
        ),
    ] = False,
    lag: Annotated[
        str | None,
        typer.Option(metavar="DURATION", help="The --lag of a guest that did not note its own."),
    ] = None,
) -> None:
    """Give a restored or moved run the files of its archives and recordings."""
    from gridlink.cli import adoption
    from gridlink.cli.options import duration
    from gridlink.folder.restoring import mark_restored
    from gridlink.wire.folder import RunFolder

    if none and lag is not None:
        raise typer.BadParameter("it does not go with --none.", param_hint="--lag")
    place, named = RunFolder(folder), [each.absolute() for each in outside or ()]
    if restored:
        mark_restored(place)
        typer.echo(f"Marked {place.path} as restored.")
        if place.is_apart() and not (none or named or lag):
            return  # Only its brokers can tell which files outside are stale.
    if none:
        lines = adoption.forget(place, named)
    else:
        lines = adoption.adopt(place, named, None if lag is None else duration(lag))
    for line in lines:
        typer.echo(line)
