import typer

from gridlink.cli.options import Folder


def command(folder: Folder) -> None:
    """Go on from this seed's records, when the other two seeds have lost their disks."""
    from gridlink.launch.recover import recover
    from gridlink.wire.folder import RunFolder

    recover(RunFolder(folder))
    typer.echo("The run has a coordinator again.")
