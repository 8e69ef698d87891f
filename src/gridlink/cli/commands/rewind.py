import typer

from gridlink.cli.dating import dated
from gridlink.cli.options import Cut, Folder, model_time


def command(folder: Folder, to: Cut = "") -> None:
    """Take a stopped run back to a cut: a time at which all its models have a checkpoint."""
    from gridlink import RunHandle
    from gridlink.cli.abandoned_files import prepare, take_back
    from gridlink.cluster.rewinding import time_text
    from gridlink.launch.rewind import rewind
    from gridlink.wire.folder import RunFolder

    place = RunFolder(folder)
    prepare(RunHandle(place))
    cut, lines = rewind(place, model_time(place.manifest().run, to) if to else None)
    for line in f"Rewound to {time_text(cut)}. Later steps are forgotten.", *lines:
        typer.echo(dated(line))
    take_back(RunHandle(place))
