import typer

from gridlink.cli.options import Folder


def command(folder: Folder) -> None:
    """Get the coordinator's records back, when two or all of their three disks are lost."""
    from gridlink.launch.recover import recover
    from gridlink.wire.folder import RunFolder

    recover(RunFolder(folder))
    typer.echo("The run has a coordinator again.")
