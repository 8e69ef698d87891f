from typing import Annotated

import typer

from gridlink.cli.options import Folder


def command(
    component: Annotated[str, typer.Argument(help="The consumer.")], folder: Folder
) -> None:
    """End a consumer's subscriptions, so that it no longer holds up its producers."""
    from gridlink import RunHandle
    from gridlink.apps.guests import detach

    typer.echo(f"Detached {', '.join(detach(RunHandle(folder), component))}.")
