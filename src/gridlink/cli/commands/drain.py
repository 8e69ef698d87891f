from typing import Annotated

import typer

from gridlink.cli.options import Folder


def command(
    broker: Annotated[str, typer.Argument(help="Its name.")],
    folder: Folder,
    lost: Annotated[
        bool,
        typer.Option(
            "--lost",
            help="Give up a broker that does not answer or cannot read its disk, and any steps "
            "that only it has.",
        ),
    ] = False,
) -> None:
    """Move a broker's data to the others, so that its machine can be taken away."""
    from gridlink.client import admin
    from gridlink.wire.folder import RunFolder

    admin.drain(RunFolder(folder), broker, lost=lost)
    typer.echo(f"Gave up {broker}." if lost else f"Drained {broker}.")
