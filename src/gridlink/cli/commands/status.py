from typing import Annotated

import typer

from gridlink.cli.options import Folder


def command(
    directory: Folder,
    as_json: Annotated[bool, typer.Option("--json", help="Everything, for programs.")] = False,
    watch: Annotated[bool, typer.Option("--watch", help="Refresh until the run stops.")] = False,
) -> None:
    """Show who holds up the run, each component's progress and lag, and the brokers."""
    from gridlink import RunHandle
    from gridlink.apps.monitor import screen

    (screen.watch if watch else screen.show)(RunHandle(directory), as_json)
