from typing import Annotated

import typer

from gridlink.cli.options import Folder


def command(broker: Annotated[str, typer.Argument(help="Its name.")], folder: Folder) -> None:
    """Move a broker's data to the others, so that its machine can be taken away."""
    from gridlink.client import control
    from gridlink.wire.folder import RunFolder

    control.drain(RunFolder(folder), broker)
    typer.echo(f"Drained {broker}.")
