import typer

from gridlink.cli.options import Folder


def command(folder: Folder) -> None:
    """Write everything still needed to disk, and stop the brokers."""
    from gridlink.launch.local import down
    from gridlink.wire.folder import RunFolder

    place = RunFolder(folder)
    place.outwait_outages()
    place.hold()
    down(place)
    typer.echo(f"Stopped the run in {folder}.")
