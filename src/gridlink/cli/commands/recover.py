from typing import Annotated

import typer

from gridlink.cli.options import Folder


def command(
    folder: Folder,
    go_back: Annotated[
        bool, typer.Option("--go-back", help="Give up any steps that only the lost disks knew of.")
    ] = False,
) -> None:
    """Get the coordinator's records back, when two or all of their three disks are lost."""
    from gridlink.launch.recover import recover
    from gridlink.wire.folder import RunFolder

    recover(RunFolder(folder), go_back)
    typer.echo("The run has a coordinator again.")
