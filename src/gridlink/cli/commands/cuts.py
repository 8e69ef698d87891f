import typer

from gridlink.cli.options import Folder


def command(folder: Folder) -> None:
    """List the times to which a run can be rewound, whether it is running or stopped."""
    from gridlink.dates import time_label
    from gridlink.launch.rewind import cuts
    from gridlink.wire.folder import RunFolder

    run = (place := RunFolder(folder)).manifest().run
    for cut in cuts(place):
        typer.echo(f"{cut} {time_label(run, cut)}" if run.start else cut)
